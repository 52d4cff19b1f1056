//! Which files the arguments of an import stand for.

use std::fs;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use uuid::Uuid;

use super::folders::FolderColumn;

/// Folders whose log says which of the files beside them are current.
pub const TABLE_LOGS: [&str; 2] = ["_delta_log", ".hoodie"];
/// Iceberg's log is a folder of this name, if it has [such files](is_iceberg_log).
pub const ICEBERG_LOG: &str = "metadata";

/// Iceberg numbers them, as `v3.metadata.json` or `00003-UUID.metadata.json`, perhaps with `.gz` between.
pub fn is_iceberg_log(name: &str) -> bool {
    let Some(stem) = name.strip_suffix(".metadata.json") else { return false };
    let stem = stem.trim_end_matches(".gz");
    let numbered = stem.split_once('-').filter(|(_, rest)| Uuid::try_parse(rest).is_ok());
    let number = numbered.map(|(number, _)| number).or(stem.strip_prefix('v'));
    number.is_some_and(|number| number.parse::<u64>().is_ok())
}

pub struct Listed {
    /// What the user knows the file as.
    pub name: String,
    pub path: PathBuf,
    pub columns: Vec<FolderColumn>,
}

impl Listed {
    /// `above` leads to the folder that the user named, and `below` from there to the file.
    pub fn new(name: String, path: PathBuf, above: &[String], below: &[String]) -> Self {
        let folders = above.iter().map(|it| (it, true)).chain(below.iter().map(|it| (it, false)));
        let mut columns = Vec::<FolderColumn>::new();
        for column in folders.filter_map(|(folder, is_above)| FolderColumn::of(folder, is_above)) {
            columns.retain(|outer| outer.name != column.name);
            columns.push(column);
        }
        Self { name, path, columns }
    }
}

/// A file itself, or a folder's files at any depth, in the order of their names.
pub fn list(path: &Path) -> Result<Vec<Listed>> {
    let mut files = Vec::new();
    folders_above(path)
        .and_then(|above| add(path, &above, &[], &mut files))
        .with_context(|| format!("cannot import {}", path.display()))?;
    ensure!(!files.is_empty(), "cannot import {}: the folder has no files of data", path.display());
    Ok(files)
}

/// The folders that `path` names, and the partitions that it is directly in, however it is spelt.
fn folders_above(path: &Path) -> Result<Vec<String>> {
    let is_file = !fs::metadata(path)?.is_dir();
    let names = |path: &Path| {
        let names = path.components().rev().skip(is_file.into()).map_while(|name| match name {
            Component::Normal(name) => Some(name.to_string_lossy().into_owned()),
            _ => None,
        });
        Vec::from_iter(names)
    };
    // A pipe has no real path, and is refused later.
    let real = fs::canonicalize(path).unwrap_or_default();
    real.ancestors().try_for_each(refuse_table)?;
    let partitions = names(&real).into_iter().take_while(|name| name.contains('='));
    Ok(Vec::from_iter(names(path).into_iter().chain(partitions)).into_iter().rev().collect())
}

fn refuse_table(folder: &Path) -> Result<()> {
    let mut iceberg = fs::read_dir(folder.join(ICEBERG_LOG)).into_iter().flatten().flatten();
    let is_iceberg = iceberg.any(|it| is_iceberg_log(&it.file_name().to_string_lossy()));
    let log = TABLE_LOGS.into_iter().find(|log| folder.join(log).exists());
    log.or(is_iceberg.then_some(ICEBERG_LOG))
        .map_or(Ok(()), |log| refuse_log(folder.join(log).display()))
}

pub fn refuse_log(log: impl std::fmt::Display) -> Result<()> {
    bail!(
        "`{log}` is a table's log, so its files may hold rows that were deleted; write the table as plain Parquet"
    )
}

fn add(path: &Path, above: &[String], names: &[String], files: &mut Vec<Listed>) -> Result<()> {
    let metadata = fs::metadata(path)?;
    if !names.is_empty() && path.is_symlink() {
        fs::canonicalize(path)?.ancestors().try_for_each(refuse_table)?;
    }
    if !metadata.is_dir() {
        ensure!(metadata.is_file(), "it is not a regular file, and must be read more than once");
        let folders = &names[..names.len().saturating_sub(1)];
        files.push(Listed::new(path.display().to_string(), path.to_owned(), above, folders));
        return Ok(());
    }
    let mut entries = fs::read_dir(path)?.collect::<Result<Vec<_>, _>>()?;
    entries.sort_by_key(fs::DirEntry::file_name);
    for entry in entries {
        let name = entry.file_name().to_string_lossy().into_owned();
        if is_data(&name)? {
            add(&entry.path(), above, &[names, &[name]].concat(), files)?;
        }
    }
    Ok(())
}

/// Whether a folder's entry is data. Spark's markers, checksums and unfinished parts are not.
pub fn is_data(name: &str) -> Result<bool> {
    if TABLE_LOGS.contains(&name) || is_iceberg_log(name) {
        refuse_log(name)?;
    }
    let is_marker = name.starts_with('_') && !name.contains('=');
    Ok(!is_marker && !name.starts_with('.'))
}
