//! Reads the log back, and tells a torn tail from damage.
//!
//! A batch is written only after the one before it is synced. So an unreadable batch that has a
//! readable one anywhere after it was once whole: that is damage, not a tear.

use std::collections::VecDeque;

use super::batch::{self, BatchPosition};
use super::{FILE_PREFIX, Replay, file_name};
use crate::disk::whole_pages;
use crate::{Disk, Error, PAGE_BYTES, Pages, Result};

pub(super) struct RecoveredLog {
    /// The number of each file and the position that follows it, oldest first.
    pub files: VecDeque<(u64, u64)>,
    /// Where the valid part of the last file ends.
    pub end_offset: usize,
    pub replay: Replay,
}

pub(super) fn read(disk: &dyn Disk) -> Result<RecoveredLog> {
    let names = disk.list()?;
    let numbers = names.iter().filter_map(|name| name.strip_prefix(FILE_PREFIX)?.parse().ok());
    let (mut files, mut end_offset) = (VecDeque::new(), 0);
    let mut contents = Pages::default();
    // The records from `floor` to `next`, less any that lay in a gap.
    let mut records = VecDeque::new();
    let (mut floor, mut next) = (0, 0);
    let mut any_batch = false;

    for file_number in numbers {
        let file = disk.open(&file_name(file_number))?;
        contents.resize(whole_pages(&*file)?);
        file.read_at(&mut contents, 0)?;
        end_offset = 0;
        let mut position = BatchPosition { file_number, offset: 0 };
        while position.offset < contents.len() {
            let Some(batch) = batch::decode(&contents, position) else {
                position.offset += PAGE_BYTES;
                continue;
            };
            if batch.first < next {
                return Err(Error::damaged(&file_name(file_number), "batches are out of order"));
            }
            if batch.first > next {
                // A gap is harmless if a later batch turns out to have released all of it.
                records.clear();
            }
            next = batch.first.saturating_add(batch.records.len() as u64);
            floor = batch.floor.min(next);
            records.extend(batch.records);
            records.drain(..records.len().saturating_sub((next - floor) as usize));
            position.offset += batch.padded_bytes;
            end_offset = position.offset;
            any_batch = true;
        }
        files.push_back((file_number, next));
    }

    if records.len() as u64 != next - floor {
        let lost = next - records.len() as u64 - 1;
        return Err(Error::damaged("the log", format!("record {lost} is unreadable")));
    }
    if !any_batch && files.iter().any(|&(number, _)| number > 0) {
        return Err(Error::damaged("the log", "no batch is readable"));
    }
    let replay = Replay { first_position: floor, records: records.into() };
    Ok(RecoveredLog { files, end_offset, replay })
}
