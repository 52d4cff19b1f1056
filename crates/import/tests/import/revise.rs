//! Revising the plan of a collection that has grown, drifted or shrunk.

use std::sync::Arc;

use trellis_graph::Router;
use trellis_import::{Plan, Shape, Tolerance};
use trellis_standin::{DIM, RowStream, Standin};
use trellis_types::{CellId, ServerId};

const SERVERS: usize = 6;

struct Collection {
    plan: Plan,
    points: Vec<f32>,
}

impl Collection {
    fn grown_from_empty(regions: usize) -> Self {
        let placement = vec![(0..3).map(ServerId).collect()];
        let plan = Plan { router: Arc::new(Router::single(DIM)), owners: vec![0], placement };
        let mut collection = Self { plan, points: Vec::new() };
        (0..regions).for_each(|region| collection.add(region, 1000));
        collection.revise();
        collection
    }

    fn add(&mut self, region: usize, rows: u64) {
        let standin = Standin::new(1);
        self.points
            .extend((0..rows).flat_map(|row| standin.row_in_region(RowStream::BASE, row, region)));
    }

    fn homes(&self) -> Vec<CellId> {
        self.points.chunks(DIM).map(|point| self.plan.router.home(point)).collect()
    }

    fn census(&self) -> (Shape, Vec<u64>) {
        let mut sizes = vec![0; self.plan.owners.len()];
        self.homes().iter().for_each(|cell| sizes[cell.0 as usize] += 1);
        (Shape::new(sizes.iter().sum(), SERVERS), sizes)
    }

    fn has_drifted(&self) -> bool {
        let (shape, sizes) = self.census();
        self.plan.has_drifted(shape, &sizes, Tolerance::BUSY)
    }

    /// Returns the share of the rows that must move.
    fn revise(&mut self) -> f64 {
        let servers: Vec<_> = (0..SERVERS as u32).map(|server| (ServerId(server), None)).collect();
        let ((shape, sizes), before) = (self.census(), self.homes());
        let revised = self.plan.revise(shape, &sizes, &self.points, &servers, Tolerance::BUSY);
        assert!(revised.owners.starts_with(&self.plan.owners), "a cell has changed its partition");
        assert!(revised.placement.starts_with(&self.plan.placement), "a partition has moved");
        let all = (0..self.plan.owners.len() as u32).map(CellId);
        assert!(
            all.filter(|&c| self.plan.router.is_retired(c)).all(|c| revised.router.is_retired(c))
        );
        self.plan = revised;
        before.iter().zip(self.homes()).filter(|&(&a, b)| a != b).count() as f64
            / before.len() as f64
    }
}

#[test]
fn one_cell_becomes_as_many_as_an_import_would_make_spread_over_all_servers() {
    let collection = Collection::grown_from_empty(4);
    let (shape, sizes) = collection.census();
    assert_eq!(sizes[0], 0, "the first cell is retired");
    assert_eq!((sizes.len() - 1, collection.plan.placement.len()), (shape.cells, shape.partitions));
    assert!(!collection.has_drifted());
}

#[test]
fn a_new_region_gets_cells_of_its_own_while_most_rows_stay_where_they_are() {
    // Region 11 falls into a few cells. Region 6 spreads over many, and may wait until writes pause.
    for (region, tolerance) in [(11, Tolerance::BUSY), (6, Tolerance::IDLE)] {
        let mut collection = Collection::grown_from_empty(6);
        collection.add(region, 2000);
        let (shape, sizes) = collection.census();
        assert!(collection.plan.has_drifted(shape, &sizes, tolerance));
        let moved = collection.revise();
        assert!(moved < 0.45, "{moved} of the rows moved");
        assert!(!collection.has_drifted());
    }
}

#[test]
fn the_cells_of_a_region_that_has_been_deleted_are_retired() {
    let mut collection = Collection::grown_from_empty(4);
    collection.points.truncate(1000 * DIM);
    assert!(collection.has_drifted());
    collection.revise();
    let (router, (shape, _)) = (&collection.plan.router, collection.census());
    let in_use = (0..router.cell_count() as u32).filter(|&cell| !router.is_retired(CellId(cell)));
    assert!(in_use.count() <= 2 * shape.cells);
}

#[test]
fn cells_that_have_all_swollen_together_are_split_a_share_at_a_time() {
    let mut collection = Collection::grown_from_empty(4);
    let ((shape, sizes), before) = (collection.census(), collection.homes());
    let twice = Shape { cells: 2 * shape.cells, ..shape };
    let servers: Vec<_> = (0..SERVERS as u32).map(|server| (ServerId(server), None)).collect();
    let revised =
        collection.plan.revise(twice, &sizes, &collection.points, &servers, Tolerance::BUSY);
    assert!(revised.owners.len() > collection.plan.owners.len());
    collection.plan = revised;
    let moved = before.iter().zip(collection.homes()).filter(|&(&a, b)| a != b).count();
    assert!(moved < before.len() / 2, "{moved} of {} rows moved", before.len());
}
