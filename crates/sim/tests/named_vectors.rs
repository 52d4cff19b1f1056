//! Writes of named vectors under faults. `SEEDS` may give another number of runs.

#[test]
fn every_graph_has_each_saved_write_and_none_has_half_of_another() {
    let seeds = std::env::var("SEEDS").map_or(8, |count| count.parse().unwrap());
    let run =
        |seed| trellis_sim::write_named_vectors(seed).unwrap_or_else(|it| panic!("{seed}: {it:?}"));
    let runs = Vec::from_iter((0..seeds).map(run));
    println!("{runs:?}");
    assert!(runs.iter().all(|run| run.checked > 100 && run.raced > 50), "{runs:?}");
    assert!(runs.iter().any(|run| run.unknown > 0) && runs.iter().any(|run| run.generations > 0));
}
