//! Which files the arguments of an import stand for.

use std::fs;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use uuid::Uuid;

use super::folders::FolderColumn;

/// Folders whose log says which of the files beside them are current.
pub const TABLE_LOGS: [&str; 3] = ["_delta_log", ".hoodie", "_spark_metadata"];
/// Iceberg's log is a folder of this name, if it has [such files](is_iceberg_log).
pub const ICEBERG_LOG: &str = "metadata";

/// Iceberg's writers number them, as `v3` or `00003`, perhaps with `-UUID`. Compressed ones have `.gz`
/// before or after `.metadata.json`. A bare number is left out, since documents are named so too.
pub fn is_iceberg_log(name: &str) -> bool {
    let Some(stem) = name.trim_end_matches(".gz").strip_suffix(".metadata.json") else {
        return false;
    };
    let stem = [".gz", ".gzip"].iter().find_map(|codec| stem.strip_suffix(codec)).unwrap_or(stem);
    let numbered = stem.split_once('-').filter(|(_, rest)| Uuid::try_parse(rest).is_ok());
    let number = numbered.map_or(stem, |(number, _)| number).trim_start_matches('v');
    number != stem && number.parse::<u64>().is_ok()
}

pub struct Listed {
    /// What the user knows the file as.
    pub name: String,
    pub path: PathBuf,
    pub columns: Vec<FolderColumn>,
}

impl Listed {
    /// The file is in all of `folders`, of which `below` are under the one that the user named.
    pub fn new(name: String, path: PathBuf, folders: &[String], below: &[String]) -> Self {
        let mut columns = Vec::<FolderColumn>::new();
        for column in folders.iter().filter_map(|it| FolderColumn::of(it, !below.contains(it))) {
            columns.retain(|outer| outer.name != column.name);
            columns.push(column);
        }
        Self { name, path, columns }
    }
}

/// A file itself, or a folder's files at any depth, in the order of their names.
pub fn list(path: &Path) -> Result<Vec<Listed>> {
    let mut files = Vec::new();
    add(path, &[], &mut files).with_context(|| format!("cannot import {}", path.display()))?;
    ensure!(!files.is_empty(), "cannot import {}: the folder has no files of data", path.display());
    Ok(files)
}

/// The folders that a file is in, outermost first: its real ones, and then those of links that lead to it.
fn folders_of(file: &Path) -> Result<Vec<String>> {
    let folder = |file: &Path| file.parent().map(Path::to_owned).unwrap_or_default();
    let (mut file, mut folders) = (std::path::absolute(file)?, Vec::new());
    while let Some(link) = file.ancestors().filter(|it| it.is_symlink()).last() {
        let home = fs::canonicalize(folder(link))?;
        folders.extend([folder(&file), home.clone()]);
        file =
            home.join(fs::read_link(link)?).join(file.strip_prefix(link)?).components().collect();
    }
    folders.push(fs::canonicalize(folder(&file))?);
    let mut names = Vec::new();
    for path in folders {
        names.extend(path.components().rev().map_while(|name| match name {
            Component::Normal(name) => Some(name.to_string_lossy().into_owned()),
            _ => None,
        }));
    }
    names.reverse();
    Ok(names)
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

fn add(path: &Path, names: &[String], files: &mut Vec<Listed>) -> Result<()> {
    let metadata = fs::metadata(path)?;
    if names.is_empty() || path.is_symlink() {
        // A pipe has no real path, and is refused below.
        fs::canonicalize(path).unwrap_or_default().ancestors().try_for_each(refuse_table)?;
    }
    if !metadata.is_dir() {
        ensure!(metadata.is_file(), "it is not a regular file, and must be read more than once");
        let folders = &names[..names.len().saturating_sub(1)];
        files.push(Listed::new(
            path.display().to_string(),
            path.to_owned(),
            &folders_of(path)?,
            folders,
        ));
        return Ok(());
    }
    let mut entries = fs::read_dir(path)?.collect::<Result<Vec<_>, _>>()?;
    entries.sort_by_key(fs::DirEntry::file_name);
    for entry in entries {
        let name = entry.file_name().to_string_lossy().into_owned();
        if is_data(&name)? {
            add(&entry.path(), &[names, &[name]].concat(), files)?;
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
