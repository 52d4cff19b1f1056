//! Deals the rows out to shards, and imports them all at once.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use rayon::prelude::*;
use trellis_build::{Plan, Shape};
use trellis_client::{ImportOptions, RowSource, Rows, SourceError};
use trellis_standin::{DIM, Standin, Stream};
use trellis_types::ServerId;

use super::system::{Map, Sharding, schema};
use super::{Options, SHARDS};
use crate::target::Connection;

struct Shard {
    standin: Arc<Standin>,
    ids: Vec<u64>,
}

impl RowSource for Shard {
    fn dim(&self) -> usize {
        DIM
    }

    fn len(&self) -> u64 {
        self.ids.len() as u64
    }

    fn read(&self, range: Range<u64>) -> Result<Rows, SourceError> {
        let ids = self.ids[range.start as usize..range.end as usize].to_vec();
        let rows: Vec<_> = ids.iter().map(|&id| self.standin.row(Stream::BASE, id)).collect();
        Ok(Rows { ids, vectors: rows.into_flattened() })
    }
}

pub fn run(options: &Options, sharding: Sharding, url: &str) -> Result<()> {
    let standin = Arc::new(Standin::new(options.seed));
    let ids = (0..options.rows).into_par_iter();
    let shard_of: Vec<usize> = match sharding {
        Sharding::None => ids.map(|_| 0).collect(),
        // The stand-in's rows come in random order.
        Sharding::Random => ids.map(|id| id as usize % SHARDS).collect(),
        Sharding::Place => {
            let plan = cut_by_place(&standin, options.rows)?;
            std::fs::write(Map::path(options), postcard::to_stdvec(&plan)?)?;
            let map = Map::new(plan);
            ids.map(|id| map.home(&standin.row(Stream::BASE, id))).collect()
        }
    };
    let Connection { client, runtime } = &Connection::shared(&url.into())?;
    let import = |(shard, name): (usize, String)| {
        let ids = (0..options.rows).filter(|&id| shard_of[id as usize] == shard).collect();
        let source = Arc::new(Shard { standin: standin.clone(), ids });
        async move { client.import(&name, ImportOptions::default(), source, |_| {}).await }
    };
    let imports = sharding.collections().into_iter().enumerate().map(import);
    let imported = runtime.block_on(futures::future::try_join_all(imports))?;
    let sizes: Vec<_> = imported.iter().map(|one| (one.rows, one.beam, one.min_gain)).collect();
    println!("{sharding:?}: rows, beam and least gain {sizes:.2?}");
    Ok(())
}

/// The same k-means cells as the one graph has, and the same balanced cut, into ten.
fn cut_by_place(standin: &Standin, rows: u64) -> Result<Plan> {
    let shape = Shape { partitions: SHARDS, ..Shape::new(rows, SHARDS) };
    let sample = 0..shape.sample_rows(DIM, usize::MAX).min(rows);
    let ids: Vec<u64> = sample.clone().collect();
    // With one server, nothing is moved afterwards for the sake of where replicas are.
    let servers = [(ServerId(1), None)];
    Ok(Plan::new(schema(), shape, &ids, &standin.rows(Stream::BASE, sample), &servers)?)
}
