//! Plans an import with no cluster: of the stand-in here, and of files for `trellis plan`.

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Error, Result, ensure};
use bytesize::ByteSize;
use trellis_client::{RowSource, Rows};
use trellis_import::{AdvancePlan, Shape};
use trellis_standin::Standin;
use trellis_types::Schema;

use crate::args::{DataArgs, PlanArgs};
use crate::data::{LiveRows, Population};

#[derive(Debug, clap::Args)]
pub struct Planning {
    /// How many servers will share the collection
    #[arg(long, value_name = "N")]
    servers: NonZero<u16>,
    /// How many zones they are evenly spread over, if they have zones
    #[arg(long, value_name = "N")]
    zones: Option<NonZero<u16>>,
    /// About how much memory the sample may take; a larger one makes better cells
    #[arg(long, value_name = "SIZE", default_value = "8GiB")]
    memory: ByteSize,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Planning {
    pub fn run(&self, schema: Schema, rows: u64, source: &dyn RowSource) -> Result<()> {
        let (began, servers) = (Instant::now(), self.servers.get());
        let shape = Shape::new(rows, servers.into());
        let count = shape.sample_rows(schema.dim, self.memory.as_u64() as usize);
        let Rows { ids, vectors } = source.sample(count).map_err(Error::from_boxed)?;
        let needed = rows.min(4 * shape.cells as u64);
        ensure!(source.len() >= needed, "to plan for {rows} rows, give at least {needed} of them");
        let zones = self.zones.map_or(servers, NonZero::get);
        let plan = AdvancePlan::new(schema, rows, servers, zones, &ids, &vectors)?;
        std::fs::write(&self.out, plan.to_bytes())
            .with_context(|| format!("cannot write {}", self.out.display()))?;
        let (Shape { cells, partitions }, seconds) = (shape, began.elapsed().as_secs_f64());
        eprintln!("Planned {cells} cells in {partitions} partitions, in {seconds:.1} s.");
        Ok(())
    }
}

pub fn run(PlanArgs { data, seed, planning }: &PlanArgs) -> Result<()> {
    let DataArgs { rows, dim, metric, datatype } = *data;
    let (standin, population) =
        (Arc::new(Standin::with_dim(*seed, dim)), Population::new(*seed, rows));
    let source = LiveRows { standin, population, range: 0..rows };
    planning.run(Schema { dim, metric, datatype }, rows, &source)
}
