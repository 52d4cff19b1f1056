//! The log keeps what it synced, through power cuts, and refuses to open with a hole in it.

use std::sync::Arc;

use proptest::prelude::*;
use trellis_store::{Disk, Error, Faults, Log, MemoryDisk, PAGE_BYTES, RealDisk, Replay, Result};

const FILE_BYTES: usize = 4 * PAGE_BYTES;
const NOTHING: &[&[u8]] = &[];

fn open(disk: &MemoryDisk) -> Result<(Log, Replay)> {
    disk.set_faults(Faults::default());
    disk.reopen();
    Log::open(Arc::new(disk.clone()), FILE_BYTES)
}

/// Ten batches of one record and one page each, in three files.
fn ten_batches() -> MemoryDisk {
    let disk = MemoryDisk::new();
    let (mut log, _) = open(&disk).unwrap();
    for n in 0..10 {
        assert_eq!(log.append(&[[n; 100]]), Ok(u64::from(n) + 1));
    }
    disk
}

#[derive(Clone, Debug)]
enum Step {
    Append(Vec<usize>),
    ReleaseAllBut(usize),
    /// An append during which the server dies, with or without its power.
    Crash {
        sizes: Vec<usize>,
        changes_left: u32,
        power_seed: Option<u64>,
    },
}

fn step() -> impl Strategy<Value = Step> {
    let sizes = || prop::collection::vec(0..6000usize, 0..4);
    prop_oneof![
        3 => sizes().prop_map(Step::Append),
        1 => (0..5usize).prop_map(Step::ReleaseAllBut),
        2 => (sizes(), 0..7u32, any::<Option<u64>>()).prop_map(
            |(sizes, changes_left, power_seed)| Step::Crash { sizes, changes_left, power_seed }
        ),
    ]
}

proptest! {
    #[test]
    fn a_crash_keeps_every_synced_batch_and_all_or_none_of_the_last(
        steps in prop::collection::vec(step(), 1..60),
    ) {
        let disk = MemoryDisk::new();
        let (mut log, _) = open(&disk).unwrap();
        let (mut all, mut released) = (Vec::<Vec<u8>>::new(), 0);
        for (n, step) in steps.into_iter().enumerate() {
            let batch = |sizes: &[usize]| -> Vec<_> {
                sizes.iter().map(|&size| vec![n as u8 + 1; size]).collect()
            };
            match step {
                Step::Append(sizes) => {
                    all.extend(batch(&sizes));
                    prop_assert_eq!(log.append(&batch(&sizes)), Ok(all.len() as u64));
                }
                Step::ReleaseAllBut(kept) => {
                    released = released.max(all.len().saturating_sub(kept));
                    log.release_before(released as u64);
                }
                Step::Crash { sizes, changes_left, power_seed } => {
                    disk.set_faults(Faults { changes_left: Some(changes_left), ..Faults::default() });
                    let synced = log.append(&batch(&sizes)).is_ok();
                    power_seed.into_iter().for_each(|seed| disk.cut_power(seed));
                    let replay;
                    (log, replay) = open(&disk).unwrap();
                    if synced || log.next_position() > all.len() as u64 {
                        all.extend(batch(&sizes));
                    }
                    prop_assert!(replay.first_position <= released as u64);
                    prop_assert!(replay.records == all[replay.first_position as usize..]);
                }
            }
        }
    }
}

#[test]
fn damage_to_any_batch_but_the_last_is_reported() {
    for batch in 0..10 {
        let disk = ten_batches();
        let name = &disk.list().unwrap()[batch / 4];
        disk.flip_bit(name, 8 * (batch % 4 * PAGE_BYTES + 60) as u64);
        match open(&disk) {
            Ok((log, _)) => assert_eq!((batch, log.next_position()), (9, 9)),
            Err(error) => assert!(batch < 9 && matches!(error, Error::Damaged { .. })),
        }
    }
}

#[test]
fn a_missing_file_is_reported_and_erasing_gives_an_empty_log() {
    for file in 0..2 {
        let disk = ten_batches();
        disk.remove(&disk.list().unwrap()[file]).unwrap();
        assert!(matches!(open(&disk), Err(Error::Damaged { .. })));
        Log::erase(&disk).unwrap();
        assert_eq!(open(&disk).unwrap().1, Replay::default());
    }
}

#[test]
fn released_files_are_reused_and_their_old_records_do_not_return() {
    let disk = MemoryDisk::new();
    for round in 0..100u8 {
        let (mut log, replay) = open(&disk).unwrap();
        assert_eq!(replay.records, Vec::from_iter(round.checked_sub(1).map(|last| vec![last])));
        log.release_before(log.next_position());
        log.append(&[[round]]).unwrap();
    }
    assert!(disk.used_bytes() <= 2 * FILE_BYTES as u64);
}

#[test]
fn files_that_are_released_together_are_all_written_over() {
    let disk = ten_batches();
    let (mut log, _) = open(&disk).unwrap();
    log.release_before(10);
    log.append(NOTHING).unwrap();
    log.append(NOTHING).unwrap();
    disk.set_faults(Faults { full: true, ..Faults::default() });
    for n in 0..8 {
        assert_eq!(log.append(&[[n]]), Ok(11 + u64::from(n)));
    }
}

#[test]
fn a_full_disk_refuses_a_batch_and_takes_it_when_there_is_room() {
    let disk = ten_batches();
    let (mut log, _) = open(&disk).unwrap();
    let large = [vec![1; FILE_BYTES]];
    disk.set_faults(Faults { full: true, ..Faults::default() });
    assert_eq!(log.append(&large), Err(Error::Full));
    disk.set_faults(Faults::default());
    assert_eq!(log.append(&large), Ok(11));
    assert_eq!(open(&disk).unwrap().1.records.len(), 11);
}

#[test]
fn a_log_goes_on_in_its_reserve_when_the_disk_is_full() {
    let disk = ten_batches();
    let (mut log, _) = open(&disk).unwrap();
    Log::lay_reserve(&(Arc::new(disk.clone()) as _), 2 * FILE_BYTES).unwrap();
    disk.set_faults(Faults { full: true, ..Faults::default() });
    let large = [vec![1; FILE_BYTES]];
    assert_eq!(log.append(&large), Ok(11));
    assert_eq!(log.append(&large), Err(Error::Full));
    assert_eq!(open(&disk).unwrap().1.records.len(), 11);
}

#[test]
fn after_a_failed_sync_no_append_succeeds() {
    let disk = ten_batches();
    let (mut log, _) = open(&disk).unwrap();
    disk.set_faults(Faults { fail_syncs: true, ..Faults::default() });
    assert!(matches!(log.append(&[b"lost"]), Err(Error::Io { .. })));
    disk.set_faults(Faults::default());
    assert!(log.append(NOTHING).is_err());
}

#[test]
fn a_real_directory_keeps_the_log_and_admits_one_server_at_a_time() {
    let directory = tempfile::tempdir().unwrap();
    let open = || Log::open(Arc::new(RealDisk::open(directory.path())?), FILE_BYTES);
    let (mut log, _) = open().unwrap();
    let records: Vec<_> = (0..20).map(|n| vec![n; 3000]).collect();
    for pair in records.chunks(2) {
        log.append(pair).unwrap();
    }
    assert!(matches!(open(), Err(Error::Locked(_))));
    drop(log);
    assert!(open().unwrap().1.records == records);
}
