//! Files in S3. An import reads each several times, so they are downloaded once, to a temporary folder.

use std::future::ready;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use object_store::aws::AmazonS3;
use object_store::path::Path as Key;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use tempfile::NamedTempFile;
pub use trellis_backup::S3_SCHEME as SCHEME;

use super::listing::{ICEBERG_LOG, Listed, TABLE_LOGS, is_data, is_iceberg_log, refuse_log};

const OBJECTS_AT_ONCE: usize = 4;
const PARTS_AT_ONCE: usize = 4;
/// Small enough that a slow link fetches one within the library's time-out for a request.
const PART_BYTES: u64 = 4 << 20;
/// How far a folder is listed to learn whether it is a table's log.
const MOST_LOG_FILES: usize = 10_000;

/// Downloads the object at `bucket/key`, or else those under it, as [`super::list`] lists a folder.
pub async fn download(place: &str, folder: &Path, progress: &ProgressBar) -> Result<Vec<Listed>> {
    let (bucket, key) = place.split_once('/').unwrap_or((place, ""));
    let store = trellis_backup::open_bucket(bucket)?;
    let key = Key::parse(key)?;
    let objects = find(&store, &key).await?;
    ensure!(!objects.is_empty(), "there are no files of data there");
    let mut above = Vec::from_iter(key.parts().map(|name| name.as_ref().to_owned()));
    if objects[0].1.location == key {
        above.pop();
    }
    for depth in 0..=above.len() {
        refuse_table(&store, &above[..depth].join("/")).await?;
    }
    progress.inc_length(objects.iter().map(|(_, object)| object.size).sum());
    let fetch = async |(mut names, object): (Vec<String>, ObjectMeta)| {
        let (mut file, path) = NamedTempFile::new_in(folder)?.keep()?;
        let part = async |start: u64| {
            let range = Some((start..object.size.min(start + PART_BYTES)).into());
            let options =
                GetOptions { range, if_match: object.e_tag.clone(), ..GetOptions::default() };
            store.get_opts(&object.location, options).await?.bytes().await
        };
        let mut parts = stream::iter((0..object.size).step_by(PART_BYTES as usize))
            .map(part)
            .buffered(PARTS_AT_ONCE);
        while let Some(bytes) = parts.try_next().await? {
            file.write_all(&bytes)
                .context("its files must fit in a temporary folder, which TMPDIR sets")?;
            progress.inc(bytes.len() as u64);
        }
        names.pop();
        let folders = [&above[..], &names].concat();
        Ok(Listed::new(format!("{SCHEME}{bucket}/{}", object.location), path, &folders, &names))
    };
    stream::iter(objects).map(fetch).buffered(OBJECTS_AT_ONCE).try_collect().await
}

async fn refuse_table(store: &AmazonS3, folder: &str) -> Result<()> {
    for log in TABLE_LOGS.into_iter().chain([ICEBERG_LOG]) {
        let key = Key::parse(format!("{folder}/{log}"))?;
        let is_log = |it: ObjectMeta| {
            ready(log != ICEBERG_LOG || it.location.filename().is_some_and(is_iceberg_log))
        };
        match store.list(Some(&key)).take(MOST_LOG_FILES).try_any(is_log).await {
            Ok(true) => return refuse_log(key),
            // A key may be allowed to read only what it was asked to import.
            Ok(false) | Err(object_store::Error::PermissionDenied { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// Each object comes with the names that lead to it from `key`.
async fn find(store: &AmazonS3, key: &Key) -> Result<Vec<(Vec<String>, ObjectMeta)>> {
    // Some stores answer for a folder with an error, so that counts only if nothing is under it.
    let mut failure = None;
    if !key.is_root() {
        match store.head(key).await {
            Ok(object) if object.size > 0 => return Ok(vec![(Vec::new(), object)]),
            Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
            Err(error) => failure = Some(error),
        }
    }
    let mut objects = Vec::new();
    for object in store.list(Some(key)).try_collect::<Vec<_>>().await? {
        let names = object.location.prefix_match(key).into_iter().flatten();
        let names = Vec::from_iter(names.map(|name| name.as_ref().to_owned()));
        objects.push((names, object));
    }
    objects.sort_by(|(a, _), (b, _)| a.cmp(b));
    let mut data = Vec::new();
    for (at, (names, object)) in objects.iter().enumerate() {
        let next = objects.get(at + 1).map(|(names, _)| &names[..]);
        let is_folder = object.size == 0 && is_folder(names, next.unwrap_or_default());
        if names.iter().try_fold(!is_folder, |all, name| is_data(name).map(|is| all && is))? {
            data.push((names.clone(), object.clone()));
        }
    }
    failure.filter(|_| data.is_empty()).map_or(Ok(data), |error| Err(error.into()))
}

/// Whether an empty object stands for a folder, given the object after it. Some tools write `NAME/` for
/// each folder, and the library drops the slash.
fn is_folder(names: &[String], next: &[String]) -> bool {
    next.starts_with(names) || names.last().is_none_or(|it| it.contains('=') || !it.contains('.'))
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_empty_object_is_a_folder_whatever_its_name_if_others_are_under_it() {
        let names = |key: &str| Vec::from_iter(key.split_terminator('/').map(String::from));
        let is_folder = |key, next| super::is_folder(&names(key), &names(next));
        assert!(is_folder("", "0.parquet") && is_folder("v1.2", "v1.2/0.parquet"));
        assert!(is_folder("site=shop.example", "") && !is_folder("0.parquet", "1.parquet"));
    }
}
