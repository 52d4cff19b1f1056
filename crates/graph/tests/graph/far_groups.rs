//! Finding the groups that lie far from their cells' centroids, while the graph changes.

use rand::SeedableRng;
use rand::rngs::StdRng;
use trellis_graph::{FarGroups, Graph, GroupSurvey, Router};
use trellis_types::CellId;
use trellis_vector::Scoring;

use crate::{CELL, near};

const DIM: usize = 32;

#[test]
fn each_far_group_is_listed_once_from_its_first_vertex_until_its_last_is_deleted() {
    let (mut rng, router) = (StdRng::seed_from_u64(1), Router::single(DIM));
    let (mut graph, mut survey) = (Graph::new(DIM, 8), GroupSurvey::default());
    graph.open_cell(CELL, vec![0.0; DIM]);
    (0..5000).for_each(|_| _ = graph.insert(CELL, &near(&[0.0; DIM], 1.0, &mut rng), 0));
    let pass = |survey: &mut GroupSurvey, graph: &Graph| {
        std::iter::repeat_with(|| survey.advance(graph, &router, 1)).flatten().next().unwrap()
    };
    assert!(pass(&mut survey, &graph).without_strays().is_empty());

    for size in [1, 5, 40] {
        let centre = near(&[0.0; DIM], 6.0, &mut rng);
        let insert = |_| graph.insert(CELL, &near(&centre, 0.1, &mut rng), 0);
        let group = Vec::from_iter((0..size).map(insert));
        group.iter().for_each(|&vertex| survey.look_at_vertex(&graph, &router, vertex));
        let listed = pass(&mut survey, &graph);
        assert_eq!(listed, FarGroups::of(&graph, &router));
        assert_eq!(listed.better_than(Scoring::L2, &centre, (100.0, 0.0)).len(), 1, "{size}");
        group.into_iter().for_each(|vertex| _ = graph.tombstone(vertex));
        assert!(pass(&mut survey, &graph).without_strays().is_empty());
    }
}

#[test]
fn a_cell_that_is_tight_beside_the_spacing_of_centroids_is_listed_with_its_radius() {
    let (mut rng, mut graph) = (StdRng::seed_from_u64(1), Graph::new(DIM, 8));
    let router = Router::of_cells(DIM, [[0.0; DIM], [1.0; DIM]].concat(), |_| false);
    for (cell, spread) in [(CellId(0), 0.8), (CellId(1), 0.15)] {
        let centroid = router.centroid(cell);
        graph.open_cell(cell, centroid.to_vec());
        (0..500).for_each(|_| _ = graph.insert(cell, &near(centroid, spread, &mut rng), 0));
    }
    let listed = FarGroups::of(&graph, &router);
    assert_eq!([0, 1].map(|cell| listed.tight_radius(CellId(cell))), [None, Some(0.5)]);
}

/// In many dimensions, the cells of one cluster are far wider than their centroids are apart.
#[test]
fn a_cell_that_is_tight_beside_its_partitions_others_is_listed_however_close_their_centroids() {
    let (mut rng, mut graph) = (StdRng::seed_from_u64(1), Graph::new(DIM, 8));
    let centroids = [[0.0; DIM], [0.1; DIM], [-0.1; DIM], [0.5; DIM]].concat();
    let router = Router::of_cells(DIM, centroids, |_| false);
    for (cell, spread) in (0..).map(CellId).zip([0.8, 0.8, 0.8, 0.15]) {
        let centroid = router.centroid(cell);
        graph.open_cell(cell, centroid.to_vec());
        (0..500).for_each(|_| _ = graph.insert(cell, &near(centroid, spread, &mut rng), 0));
    }
    let listed = FarGroups::of(&graph, &router);
    assert_eq!([0, 3].map(|cell| listed.tight_radius(CellId(cell))), [None, Some(0.5)]);
}

/// A graph of one cell with groups of so many at these distances, after some `ordinary` vertices.
fn with_groups(groups: &[(f32, usize)], ordinary: usize) -> (FarGroups, Vec<Vec<f32>>) {
    let (mut rng, mut graph) = (StdRng::seed_from_u64(1), Graph::new(DIM, 8));
    graph.open_cell(CELL, vec![0.0; DIM]);
    (0..ordinary).for_each(|_| _ = graph.insert(CELL, &near(&[0.0; DIM], 1.0, &mut rng), 0));
    let add = |&(distance, size): &(f32, usize)| {
        let centre = near(&[0.0; DIM], distance, &mut rng);
        (0..size).for_each(|_| _ = graph.insert(CELL, &near(&centre, 0.1, &mut rng), 0));
        centre
    };
    let centres = groups.iter().map(add).collect();
    (FarGroups::of(&graph, &Router::single(DIM)), centres)
}

fn is_listed(groups: &FarGroups, centre: &[f32]) -> bool {
    !groups.better_than(Scoring::L2, centre, (100.0, 0.0)).is_empty()
}

#[test]
fn huge_vectors_hide_no_far_group() {
    for huge in [1, 100] {
        let (groups, centres) = with_groups(&[(8.0, 5), (1e4, huge)], 1000);
        assert!(is_listed(&groups, &centres[0]), "beside {huge}");
    }
}

#[test]
fn a_group_is_listed_though_it_has_most_of_its_partitions_vertices() {
    let (mut rng, mut graph) = (StdRng::seed_from_u64(1), Graph::new(DIM, 8));
    let router = Router::of_cells(DIM, [[0.0; DIM], [1.0; DIM]].concat(), |_| false);
    graph.open_cell(CELL, vec![0.0; DIM]);
    (0..300).for_each(|_| _ = graph.insert(CELL, &near(&[0.0; DIM], 1.0, &mut rng), 0));
    let centre = near(&[0.0; DIM], 4.0, &mut rng);
    (0..3000).for_each(|_| _ = graph.insert(CELL, &near(&centre, 0.1, &mut rng), 0));
    assert!(is_listed(&FarGroups::of(&graph, &router), &centre));
}

#[test]
fn the_many_vertices_of_small_groups_hide_no_later_one() {
    let (groups, centres) = with_groups(&[(20.0, 7); 42], 1000);
    assert_eq!(groups.better_than(Scoring::L2, &centres[0], (f32::INFINITY, 0.0)).len(), 42);
    assert_eq!(groups.cell_if_full(), None);
}

#[test]
fn a_few_twins_are_listed_where_one_vertex_could_be_of_the_ordinary_tail() {
    let (groups, centres) = with_groups(&[(1.7, 2), (1.7, 8), (1.7, 1), (2.8, 1)], 1000);
    let is_listed = |centre| !groups.better_than(Scoring::L2, centre, (15.0, 0.0)).is_empty();
    let listed = Vec::from_iter(centres.iter().map(|centre| is_listed(centre)));
    assert_eq!(listed, [true, true, false, true]);
}

#[test]
fn a_twin_that_comes_after_a_pass_is_listed_by_the_next() {
    let (mut rng, router) = (StdRng::seed_from_u64(1), Router::single(DIM));
    let (mut graph, mut survey) = (Graph::new(DIM, 8), GroupSurvey::default());
    graph.open_cell(CELL, vec![0.0; DIM]);
    (0..1000).for_each(|_| _ = graph.insert(CELL, &near(&[0.0; DIM], 1.0, &mut rng), 0));
    let centre = near(&[0.0; DIM], 1.7, &mut rng);
    for is_empty in [true, false] {
        let vertex = graph.insert(CELL, &near(&centre, 0.01, &mut rng), 0);
        survey.look_at_vertex(&graph, &router, vertex);
        let listed = survey.advance(&graph, &router, usize::MAX).unwrap();
        let strays = listed.strays_better_than(Scoring::L2, &centre, (15.0, 0.0));
        assert_eq!(strays.len(), usize::from(is_empty));
        assert_eq!(listed.without_strays().is_empty(), is_empty);
    }
}

#[test]
fn lone_vertices_and_groups_do_not_crowd_each_other_out_of_a_full_list() {
    for (crowd, other) in [((20.0, 1), (8.0, 5)), ((20.0, 2), (8.0, 1))] {
        let mut saved = vec![crowd; 300];
        saved.push(other);
        let (groups, centres) = with_groups(&saved, 6000);
        assert!(groups.cell_if_full().is_some() && is_listed(&groups, &centres[300]), "{other:?}");
    }
}

/// The graph is so large that most passes look only at the slabs that have changed.
#[test]
fn a_survey_after_each_write_agrees_with_a_whole_one_as_the_list_overflows_and_empties() {
    let mut rng = StdRng::seed_from_u64(1);
    let router = Router::of_cells(DIM, near(&[0.0; 50 * DIM], 1.0, &mut rng), |_| false);
    let (mut graph, mut survey, mut far) = (Graph::new(DIM, 8), GroupSurvey::default(), Vec::new());
    for cell in (0..50).map(CellId) {
        graph.open_cell(cell, router.centroid(cell).to_vec());
        (0..1000)
            .for_each(|_| _ = graph.insert(cell, &near(router.centroid(cell), 1.0, &mut rng), 0));
    }
    for step in 0..1200 {
        let cell = CellId(step % 50);
        if step < 600 {
            far.push(graph.insert(cell, &near(router.centroid(cell), 8.0, &mut rng), 0));
            survey.look_at_vertex(&graph, &router, far[step as usize]);
        } else {
            graph.tombstone(far.pop().unwrap());
        }
        let listed = survey.advance(&graph, &router, usize::MAX).unwrap().without_strays();
        assert!(listed.has_same_groups(&FarGroups::of(&graph, &router)), "step {step}");
        assert_eq!(listed.is_empty(), far.is_empty());
    }
}
