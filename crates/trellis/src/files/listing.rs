//! Which files the arguments of an import stand for.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use percent_encoding::percent_decode_str;

/// Folders whose log says which of the files beside them are current.
const TABLE_LOGS: [&str; 2] = ["_delta_log", ".hoodie"];
const NULL_VALUE: &str = "__HIVE_DEFAULT_PARTITION__";

pub struct Listed {
    /// What the user knows the file as.
    pub name: String,
    pub path: PathBuf,
    /// The columns that folders named `column=value` give to all of its rows.
    pub columns: Vec<(String, Option<String>)>,
}

impl Listed {
    /// `folders` leads from the folder that the user named to the file.
    pub fn new(name: String, path: PathBuf, folders: &[String]) -> Self {
        let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
        let column = |(name, value)| (decode(name), (value != NULL_VALUE).then(|| decode(value)));
        let columns = folders.iter().filter_map(|folder| folder.split_once('=')).map(column);
        Self { name, path, columns: columns.collect() }
    }
}

/// A file itself, or a folder's files at any depth, in the order of their names.
pub fn list(path: &Path) -> Result<Vec<Listed>> {
    let mut files = Vec::new();
    add(path, &[], &mut files).with_context(|| format!("cannot import {}", path.display()))?;
    ensure!(!files.is_empty(), "cannot import {}: the folder has no files of data", path.display());
    Ok(files)
}

fn add(path: &Path, names: &[String], files: &mut Vec<Listed>) -> Result<()> {
    let metadata = fs::metadata(path)?;
    if !metadata.is_dir() {
        ensure!(metadata.is_file(), "it is not a regular file, and must be read more than once");
        let folders = &names[..names.len().saturating_sub(1)];
        files.push(Listed::new(path.display().to_string(), path.to_owned(), folders));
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
    ensure!(
        !TABLE_LOGS.contains(&name),
        "it has `{name}`, so its files may hold rows that were deleted; write the table as plain Parquet"
    );
    Ok(!name.starts_with(['_', '.']))
}
