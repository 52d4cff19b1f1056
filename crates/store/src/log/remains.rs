//! Reads whatever is sound in a log that recovery would refuse.

use std::collections::{BTreeMap, BTreeSet};

use super::batch::{self, BatchPosition};
use super::{Log, Signature, files};
use crate::disk::whole_pages;
use crate::{Disk, PAGE_BYTES, Pages, Result};

#[derive(Default)]
pub struct LogRemains {
    /// The records that are sound and not obsolete, by position.
    pub records: BTreeMap<u64, Vec<u8>>,
    /// Whether the log has had others, or has lost what would show its end. A last batch that a crash has torn counts as one.
    pub has_losses: bool,
}

impl Log {
    /// Reads the disk's log, and each log that has been set aside. `file_bytes` is as they were opened with.
    pub fn remains(
        disk: &dyn Disk,
        file_bytes: usize,
        signature: Signature,
    ) -> Result<Vec<LogRemains>> {
        let mut logs = BTreeMap::<_, Vec<_>>::new();
        for name in disk.list()? {
            let (prefix, own_name) = files::split_aside(&name);
            if files::is_of_log(own_name) {
                logs.entry(prefix.to_owned()).or_default().push(own_name.to_owned());
            }
        }
        Ok(logs
            .iter()
            .map(|(prefix, names)| read(disk, prefix, names, file_bytes, signature))
            .collect())
    }
}

fn read(
    disk: &dyn Disk,
    prefix: &str,
    names: &[String],
    file_bytes: usize,
    signature: Signature,
) -> LogRemains {
    let (mut records, mut signatures) = (BTreeMap::new(), BTreeSet::new());
    let (mut floor, mut end) = (0, files::reached(names).unwrap_or(0));
    let (mut claimed_firsts, mut is_cut) = (BTreeSet::new(), false);
    for (name, file_number) in names.iter().filter_map(|it| Some((it, files::number_of(it)?))) {
        let contents = readable_pages(disk, &format!("{prefix}{name}")).unwrap_or_default();
        let (mut offset, mut follows_damage) = (0, false);
        while offset < contents.len() {
            // After damage a page may be a decoy, which is not signed like the batches before it.
            let is_trusted = |record: &&[u8]| {
                !follows_damage || signatures.is_empty() || signatures.contains(&signature(record))
            };
            let found = batch::decode(&contents, BatchPosition { file_number, offset });
            let Some(batch) = found.filter(|batch| batch.records.iter().all(is_trusted)) else {
                claimed_firsts.extend(batch::claimed_first(&contents[offset..]));
                (offset, follows_damage) = (offset + PAGE_BYTES, true);
                continue;
            };
            signatures.extend(batch.records.iter().map(|record| signature(record)));
            records
                .extend((batch.first..=u64::MAX).zip(batch.records.iter().map(|it| it.to_vec())));
            (floor, offset) = (floor.max(batch.floor), offset + batch.padded_bytes);
            is_cut = offset == contents.len() && offset < file_bytes;
        }
    }
    let records = records.split_off(&floor);
    end = end.max(records.last_key_value().map_or(0, |(last, _)| last.saturating_add(1)));
    // Only the marker shows that the newest file is not missing.
    let is_end_lost = is_cut || files::reached(names).is_none() || claimed_firsts.contains(&end);
    let has_losses = (records.len() as u64) < end.saturating_sub(floor) || is_end_lost;
    LogRemains { records, has_losses }
}

/// A file's contents, with zeroes for each page that gives a read error.
fn readable_pages(disk: &dyn Disk, name: &str) -> Result<Pages> {
    let file = disk.open(name)?;
    let mut contents = Pages::zeroed(whole_pages(&*file)?);
    for (number, page) in contents.chunks_mut(PAGE_BYTES).enumerate() {
        file.read_at(page, (number * PAGE_BYTES) as u64).unwrap_or_else(|_| page.fill(0));
    }
    Ok(contents)
}
