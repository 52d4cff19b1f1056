//! Checks that the files of `export --part` add up to whole exports.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use trellis_api::ExportRuns;
use trellis_client::Part;

use super::parquet::Parquet;

/// Fails if a part is missing that this sender should have, or if parts are from different runs.
/// `files` come with their names.
pub fn check(files: &[(&str, &Parquet)], sender: Part) -> Result<ExportRuns> {
    if let Some(part) = missing_part(files, sender) {
        bail!(
            "part {part} of the export is missing, or is another collection's; add its file, or give --allow-partial"
        );
    }
    let mut runs = ExportRuns::default();
    for (name, file) in files {
        let added = file.run.clone().map_or(Ok(()), |run| runs.add(run));
        added.with_context(|| format!("cannot import {name}"))?;
    }
    Ok(runs)
}

/// A part of an export that is not among the files, though another is. Senders take the parts in turn.
fn missing_part(files: &[(&str, &Parquet)], sender: Part) -> Option<Part> {
    let given = BTreeSet::from_iter(
        files.iter().map(|(_, file)| (file.part, file.run.as_ref().map(|run| run.source.as_str()))),
    );
    let is_given = |part: Part, source: Option<&str>| {
        let mut alike = given.range((part, None)..).take_while(|other| other.0 == part);
        alike.any(|other| other.1.zip(source).is_none_or(|(theirs, own)| theirs == own))
    };
    given.iter().find_map(|&(Part { count, .. }, source)| {
        let own = (sender.index..count).step_by(sender.count as usize);
        own.map(|index| Part { index, count }).find(|&part| !is_given(part, source))
    })
}
