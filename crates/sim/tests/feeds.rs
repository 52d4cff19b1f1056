//! Shuffled, repeated feeds of versioned writes under faults.

#[test]
fn every_point_ends_at_its_newest_version() {
    let replay =
        |seed| trellis_sim::replay_feed(seed).unwrap_or_else(|it| panic!("{seed}: {it:?}"));
    let runs = Vec::from_iter((0..8).map(replay));
    println!("{runs:?}");
    assert!(runs.iter().all(|run| run.stale > 100), "{runs:?}");
    assert!(runs.iter().any(|run| run.unknown > 0) && runs.iter().any(|run| run.generations > 0));
}
