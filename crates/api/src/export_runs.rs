//! Whether parts of exports belong together. The command line asks that of its files, and a server of an
//! import's senders.

use std::collections::BTreeMap;

use crate::proto::ExportRun;
use crate::{Error, Result};

/// The one run of each collection that has been seen.
#[derive(Clone, Default)]
pub struct ExportRuns(BTreeMap<String, ExportRun>);

impl ExportRuns {
    /// Fails if another run of the same collection has been added.
    pub fn add(&mut self, run: ExportRun) -> Result<()> {
        let known = self.0.entry(run.source.clone()).or_insert_with(|| run.clone());
        if known.name == run.name {
            return Ok(());
        }
        Err(Error::invalid(format!(
            "the parts are from different runs of `export`, {:?} and {:?}; use those of one run, or give --allow-partial",
            known.name, run.name
        )))
    }

    /// Adds another sender's runs, or else changes nothing. Senders take an export's parts in turn, so any
    /// two that have parts share a collection.
    pub fn add_sender(&mut self, runs: &[ExportRun]) -> Result<()> {
        let is_shared = |run: &ExportRun| self.0.contains_key(&run.source);
        if !self.0.is_empty() && !runs.is_empty() && !runs.iter().any(is_shared) {
            return Err(Error::invalid("the senders have parts of different collections' exports"));
        }
        let mut all = self.clone();
        runs.iter().try_for_each(|run| all.add(run.clone()))?;
        *self = all;
        Ok(())
    }

    pub fn into_vec(self) -> Vec<ExportRun> {
        self.0.into_values().collect()
    }
}
