//! The evidence that a collection earns by itself, before any client has searched it.

use std::collections::HashSet;

use rayon::prelude::*;
use trellis_search::EngineRequest;
use trellis_search::recall::{Evidence, SearchKind};

use crate::case::Case;
use crate::rig::{Rig, request};
use crate::trials::{replay, trial_of_blend, truth};
use crate::world::World;

/// A prime, by which rows are drawn from all over a collection.
const STRIDE: usize = 1_000_003;
/// So many trials are added together.
const BATCH: usize = 64;

pub fn earn(world: &World, case: &Case) -> Evidence {
    let deleted = HashSet::<_>::from_iter(&case.deleted);
    let live = Vec::from_iter((0..case.rows()).filter(|&id| !deleted.contains(&(id as u64))));
    let mut evidence = Evidence::default();
    let wanted = |kind| (kind, evidence.trials_lacking(kind, live.len() as u64));
    let (usual, blends) = (SearchKind::USUAL.map(wanted), SearchKind::BLENDS.map(wanted));
    let try_row = |rig: &mut Rig, nth: usize| {
        let id = live[nth * STRIDE % live.len()];
        let hiding =
            |k| EngineRequest { hidden: Some(world.addresses[id]), ..request(case.vector(id), k) };
        let due = |kinds: &[(SearchKind, usize)]| {
            Vec::from_iter(kinds.iter().filter(|it| nth < it.1).map(|it| it.0))
        };
        let nearest =
            truth(rig, &hiding(due(&usual).iter().map(|kind| kind.k()).fold(1, usize::max)));
        let mut trials = Vec::new();
        for kind in due(&usual) {
            let nearest = Vec::from_iter(nearest.iter().copied().take(kind.k()));
            trials.extend(replay(rig, kind, hiding(kind.k()), nearest));
        }
        trials.extend(
            due(&blends)
                .into_iter()
                .filter_map(|kind| trial_of_blend(rig, kind, nth, case.vector(id))),
        );
        trials
    };
    let rows = (0..usual[0].1).into_par_iter().with_min_len(BATCH);
    let trials: Vec<_> = rows.map_init(|| world.rig(), try_row).flatten_iter().collect();
    trials.chunks(BATCH).for_each(|batch| evidence.add(batch));
    evidence
}
