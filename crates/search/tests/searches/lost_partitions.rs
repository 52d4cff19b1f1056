//! How far the loss of a few partitions reaches, in a small collection like the audit's.

use std::collections::BTreeSet;

use trellis_import::{BuildOptions, build_in_process};
use trellis_search::Rung;
use trellis_standin::{DIM, exact_neighbours};
use trellis_types::{Metric, Moment};

use crate::effort::{noise, perturbed};
use crate::rig::request;
use crate::{SCHEMA, home_partition, ids, replicas, rig_of};

/// Rows in 64 overlapping clusters, near a plane of eight dimensions.
fn overlapping(rows: std::ops::Range<u64>) -> Vec<f32> {
    const LATENT: usize = 8;
    // Twelve uniform numbers add up to about a normal one.
    let normal = |row: &[f32], axis: usize| row[12 * axis..][..12].iter().sum::<f32>();
    let (centres, own) = (noise(1_000_000..1_000_064), noise(rows));
    let row = |(own, centre): (&[f32], &[f32])| -> [f32; DIM] {
        std::array::from_fn(|axis| match axis < LATENT {
            true => normal(centre, axis) + 0.6 * normal(own, axis),
            false => 0.05 * own[axis],
        })
    };
    own.chunks(DIM).zip(centres.chunks(DIM).cycle()).flat_map(row).collect()
}

#[test]
fn most_searches_that_are_far_from_three_lost_partitions_of_forty_stay_full() {
    assert_far_searches_stay_full(&overlapping(0..20_000), &overlapping(20_000..20_300));
}

#[test]
fn most_searches_within_a_separate_cluster_stay_full_though_a_next_nearest_cell_is_lost() {
    let all = perturbed(&noise(0..300).repeat(201), 1.13, 1000);
    let (rows, queries) = all.split_at(60_000 * DIM);
    assert_far_searches_stay_full(rows, queries);
}

fn assert_far_searches_stay_full(rows: &[f32], queries: &[f32]) {
    let numbers = Vec::from_iter(0..(rows.len() / DIM) as u64);
    let built = build_in_process(&BuildOptions::new(SCHEMA, 10), &numbers, rows);
    let built = built.unwrap();
    let (healthy, truth) = (rig_of(&built), exact_neighbours(Metric::L2, DIM, rows, queries, 100));
    let stored_in = Vec::from_iter(rows.chunks(DIM).map(|row| home_partition(&healthy, row)));
    // Idle clusters and unmeasured queries take the higher rungs, which visit nearly every server.
    for rung in [healthy.rung, Some(Rung::SCANNING), Some(Rung::FALLBACK)] {
        let (mut far, mut spoilt, mut full, mut found) = (0, 0, 0, 0);
        for three in healthy.layout.partitions.chunks_exact(3).step_by(2) {
            let (mut rig, lost) =
                (rig_of(&built), BTreeSet::from_iter(three.iter().map(|it| it.id)));
            rig.rung = rung;
            let shared = lost.iter().flat_map(|&partition| replicas(&rig, partition));
            shared.for_each(|shared| shared.set_lease_until(Moment::ZERO));
            for (query, truth) in queries.chunks(DIM).zip(&truth) {
                let answer = rig.search(request(query, 10)).unwrap();
                if truth.iter().all(|near| !lost.contains(&stored_in[near.id as usize])) {
                    (far, spoilt) = (far + 1, spoilt + usize::from(answer.partial));
                }
                if !answer.partial {
                    full += 10;
                    found +=
                        truth[..10].iter().filter(|near| ids(&answer).contains(&near.id)).count();
                }
            }
        }
        println!(
            "{spoilt} of {far} far searches are partial, and full ones find {found} of {full}"
        );
        assert!(far >= 500 && 10 * spoilt < far);
        assert!(100 * found >= 95 * full);
    }
}
