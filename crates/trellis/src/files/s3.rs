//! Files in S3. An import reads each several times, so they are downloaded once, to a temporary folder.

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

use super::listing::{Listed, is_data};

const OBJECTS_AT_ONCE: usize = 4;
const PARTS_AT_ONCE: usize = 4;
/// Small enough that a slow link fetches one within the library's time-out for a request.
const PART_BYTES: u64 = 4 << 20;

/// Downloads the object at `bucket/key`, or else those under it, as [`super::list`] lists a folder.
pub async fn download(place: &str, folder: &Path, progress: &ProgressBar) -> Result<Vec<Listed>> {
    let (bucket, key) = place.split_once('/').unwrap_or((place, ""));
    let store = trellis_backup::open_bucket(bucket)?;
    let objects = find(&store, &Key::parse(key)?).await?;
    ensure!(!objects.is_empty(), "there are no files of data there");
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
        Ok(Listed::new(format!("{SCHEME}{bucket}/{}", object.location), path, &names))
    };
    stream::iter(objects).map(fetch).buffered(OBJECTS_AT_ONCE).try_collect().await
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
    let (mut listing, mut objects) = (store.list(Some(key)), Vec::new());
    while let Some(object) = listing.try_next().await? {
        let names = object.location.prefix_match(key).into_iter().flatten();
        let names = Vec::from_iter(names.map(|name| name.as_ref().to_owned()));
        let is_folder = object.size == 0 && object.location.extension().is_none();
        if names.iter().try_fold(!is_folder, |all, name| is_data(name).map(|is| all && is))? {
            objects.push((names, object));
        }
    }
    objects.sort_by(|(a, _), (b, _)| a.cmp(b));
    failure.filter(|_| objects.is_empty()).map_or(Ok(objects), |error| Err(error.into()))
}
