//! Whether parts of exports belong together. The command line asks that of its files, and a server of an
//! import's senders.

use std::collections::BTreeMap;

use crate::proto::ExportRun;
use crate::{Error, Result};

/// Parts with no name are of one run if all were begun within this time.
const UNNAMED_RUN_S: u64 = 600;

/// The one run of each collection that has been seen.
#[derive(Clone, Default)]
pub struct ExportRuns(BTreeMap<String, ExportRun>);

impl ExportRuns {
    /// Fails if another run of the same collection has been added.
    pub fn add(&mut self, run: ExportRun) -> Result<()> {
        let known = self.0.entry(run.source.clone()).or_insert_with(|| run.clone());
        let (first_s, last_s) = (known.first_s.min(run.first_s), known.last_s.max(run.last_s));
        let apart_s = last_s.saturating_sub(first_s);
        let why = if known.name != run.name {
            format!("their names are {:?} and {:?}", known.name, run.name)
        } else if run.name.is_empty() && apart_s > UNNAMED_RUN_S {
            format!("they have no --run, and were begun {} minutes apart", apart_s / 60)
        } else {
            *known = ExportRun { first_s, last_s, ..run };
            return Ok(());
        };
        Err(Error::invalid(format!(
            "the parts are from different runs of `export`: {why}; use those of one run, or give --allow-partial"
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

#[cfg(test)]
mod tests {
    use super::*;

    fn are_one_run(parts: &[(&str, u64)]) -> bool {
        let mut runs = ExportRuns::default();
        parts.iter().all(|&(name, at)| {
            let run = ExportRun { source: "c".into(), name: name.into(), first_s: at, last_s: at };
            runs.add(run).is_ok()
        })
    }

    #[test]
    fn a_name_decides_and_without_one_the_span_of_all_parts_does() {
        assert!(are_one_run(&[("monday", 0), ("monday", 86_400)]));
        assert!(!are_one_run(&[("monday", 0), ("tuesday", 0)]));
        assert!(!are_one_run(&[("monday", 0), ("", 0)]));
        assert!(are_one_run(&[("", 400), ("", 0), ("", 600)]));
        assert!(!are_one_run(&[("", 400), ("", 0), ("", 800)]));
    }
}
