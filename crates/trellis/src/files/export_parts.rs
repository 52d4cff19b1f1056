//! Checks that the files of `export --part` add up to whole exports.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use trellis_api::ExportRuns;
use trellis_api::proto::ExportRun;
use trellis_client::Part;

use super::parquet::Parquet;

/// Fails if a part is missing that this sender should have, or unless the parts are known to be of one run.
/// `files` come with their names, and `wanted` is the run that the operator says they are of.
pub fn check(files: &[(&str, &Parquet)], sender: Part, wanted: Option<&str>) -> Result<ExportRuns> {
    if let Some(part) = missing_part(files, sender) {
        bail!(
            "part {part} of the export is missing, or is another collection's; add its file, or give --allow-partial"
        );
    }
    let mut runs = ExportRuns::default();
    for (name, file) in files.iter().filter(|(_, file)| file.part.count > 1) {
        let added = run_of(file, wanted).and_then(|run| Ok(runs.add(run)?));
        added.with_context(|| format!("cannot import {name}"))?;
    }
    Ok(runs)
}

fn run_of(part: &Parquet, wanted: Option<&str>) -> Result<ExportRun> {
    let ExportRun { source, name } = part.run.clone().unwrap_or_default();
    let name = Some(name.as_str()).filter(|name| !name.is_empty()).or(wanted).context(
        "it does not say which run of `export` wrote it; if all the parts are of one, give --run with any name",
    )?;
    ensure!(wanted.is_none_or(|wanted| wanted == name), "it is of another run, {name:?}");
    Ok(ExportRun { source, name: name.into() })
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
