//! Runs a few of the simulator's seeds. `cargo run -p trellis-sim -- --count 10000` runs more.

use rayon::prelude::*;
use trellis_sim::{Revived, RunSummary, run};

fn pass(seed: u64) -> RunSummary {
    run(seed).unwrap_or_else(|breach| {
        panic!("{breach}\nreplay: cargo run -p trellis-sim -- {seed} --log info")
    })
}

#[test]
fn every_promise_holds_through_faults_that_really_bite() {
    let runs: Vec<RunSummary> = (0..48).into_par_iter().map(pass).collect();
    assert!(runs.iter().all(|run| run.faults > 0 && run.saved_writes > 0 && run.bound_to_find > 0));
    assert!(runs.iter().any(|run| run.refused_writes > 0 && run.unknown_writes > 0));
    assert!(runs.iter().any(|run| run.handoffs > 0));
    assert!(runs.iter().any(|run| run.generations > 2));
    assert!(runs.iter().any(|run| run.read_replicas_seen > 100));
    assert!(runs.iter().any(|run| run.standing_replicas_seen > 100));
    assert!(runs.iter().any(|run| run.revived == Some(Revived::Writable)));
    let losses = || runs.iter().map(|run| run.losses);
    assert!(losses().any(|run| run.unwitnessed_rollbacks > 0));
    assert!(losses().any(|run| {
        run.rollbacks > run.unwitnessed_rollbacks + run.early_rollbacks + run.rollbacks_into_splits
    }));
    assert!(losses().any(|run| run.early_rollbacks > 0));
    assert!(losses().any(|run| run.rollbacks_into_splits > 0));
    assert!(losses().any(|run| run.unmounted_volumes > 0));
    assert!(losses().any(|run| run.reverted_memories > 0));
    assert!(losses().any(|run| run.blob_writes > 0));
    let life_cycles = || runs.iter().map(|run| run.life_cycles);
    assert!(life_cycles().any(|run| run.creates > 1 && run.imports > 0 && run.drops > 1));
    assert!(life_cycles().any(|run| run.failed_imports > 0));
    assert!(life_cycles().any(|run| run.drops_amid_moves > 0));
    assert!(life_cycles().any(|run| run.switches > 5 && run.drops > 1));
    assert!(runs.iter().any(|run| run.moves_within_zones > 0));
    let reshapings = || runs.iter().map(|run| run.reshaping);
    assert!(reshapings().any(|run| run.splits > 0 && run.merges > 0 && run.reassignments > 0));
    assert!(reshapings().any(|run| run.joins > 0 && run.reassignments > 0));
}

#[test]
fn every_server_learns_the_long_vectors_through_faults_under_the_dot_product() {
    let runs: Vec<RunSummary> = (48..53).into_par_iter().map(pass).collect();
    assert!(runs.iter().all(|run| run.faults > 0 && run.saved_writes > 0 && run.searches > 0));
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 100..104 {
        let (first, again) = rayon::join(|| pass(seed), || pass(seed));
        assert_eq!(first, again);
    }
}
