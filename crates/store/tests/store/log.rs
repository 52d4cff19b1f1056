//! The log keeps what it synced, through power cuts, and refuses to open with a hole in it.

use std::collections::BTreeMap;
use std::sync::Arc;

use proptest::prelude::*;
use trellis_store::{
    Disk, Error, Faults, Log, MemoryDisk, PAGE_BYTES, Pages, RealDisk, Replay, Result,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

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

/// A batch of one record that is valid at this page of this file, as anyone can work out.
fn forged(file: u64, page: usize, first: u64, record: &[u8]) -> Vec<u8> {
    let words = [4 + record.len() as u64, first, 0].map(u64::to_le_bytes);
    let checked = [words.as_flattened(), &(record.len() as u32).to_le_bytes(), record].concat();
    let place = [file, (page * PAGE_BYTES) as u64].map(u64::to_le_bytes);
    let checksum = xxh3_64_with_seed(&checked, xxh3_64(place.as_flattened()));
    [&b"TRLSLOG1"[..], &checksum.to_le_bytes(), &checked].concat()
}

/// A record that, alone in a batch, puts `decoy` at the start of the batch's second page.
fn carrying(decoy: &[u8]) -> Vec<u8> {
    [&[7; PAGE_BYTES - 44][..], decoy, &[7; PAGE_BYTES]].concat()
}

fn overwrite(disk: &MemoryDisk, name: &str, page: usize, bytes: &[u8]) {
    let mut pages = Pages::zeroed(bytes.len());
    pages[..bytes.len()].copy_from_slice(bytes);
    disk.open(name).unwrap().write_at(&pages, (page * PAGE_BYTES) as u64).unwrap();
}

#[test]
fn a_record_cannot_forge_a_batch_for_the_next_use_of_its_file() {
    for (first, restarts) in (0..12).flat_map(|first| [(first, false), (first, true)]) {
        let disk = MemoryDisk::new();
        let (mut log, _) = open(&disk).unwrap();
        log.append(&[carrying(&forged(2, 1, first, b"forged"))]).unwrap();
        if restarts {
            log = open(&disk).unwrap().0;
        }
        // The last of these is the first batch of file 2.
        for n in 1..7 {
            log.release_before(n);
            log.append(&[[n as u8]]).unwrap();
        }
        assert_eq!(open(&disk).unwrap().1.records, [&[6][..]], "{first}");
    }
}

#[test]
fn a_record_cannot_forge_a_batch_however_its_own_is_torn() {
    for (first, changes_left, seed) in
        (1..4).flat_map(|a| (0..5).flat_map(move |b| (0..40).map(move |c| (a, b, c))))
    {
        let disk = MemoryDisk::new();
        let (mut log, _) = open(&disk).unwrap();
        log.append(&[b"saved"]).unwrap();
        disk.set_faults(Faults { changes_left: Some(changes_left), ..Faults::default() });
        let _ = log.append(&[carrying(&forged(0, 2, first, b"forged"))]);
        disk.cut_power(seed);
        let (mut log, mut replay) = open(&disk).unwrap();
        // This batch would end just where the decoy lies.
        log.append(&[b"later"]).unwrap();
        replay.records.push("later".into());
        assert_eq!(open(&disk).unwrap().1, replay);
        assert!(!replay.records.contains(&"forged".into()));
    }
}

#[test]
fn a_decoy_that_an_older_build_left_is_told_from_damage_by_its_signature() {
    for (first, signer) in [(0, 0), (10, 1), (11, 1), (1 << 40, 1), (11, 9)] {
        let disk = ten_batches();
        overwrite(&disk, "log-000000000002", 3, &forged(2, 3, first, &[signer]));
        let signature = |record: &[u8]| Some(record[0].into());
        let open = || Log::open_with(Arc::new(disk.clone()), FILE_BYTES, signature, |_, _| Ok(()));
        if signer == 9 {
            assert!(matches!(open(), Err(Error::Damaged { .. })));
        } else {
            assert_eq!(open().unwrap().append(&[[1]]), Ok(11));
            assert_eq!(open().unwrap().next_position(), 11);
        }
    }
}

#[test]
fn a_batch_that_lands_although_the_disk_says_that_it_is_full_is_not_damage() {
    for false_fulls in 1..4 {
        let disk = ten_batches();
        let (mut log, _) = open(&disk).unwrap();
        Log::lay_reserve(&(Arc::new(disk.clone()) as _), FILE_BYTES).unwrap();
        disk.set_faults(Faults { false_fulls, ..Faults::default() });
        let mut records = vec![vec![10]];
        while log.append(&records).is_err() {
            records.push(vec![11]);
        }
        assert_eq!(open(&disk).unwrap().1.records[10..], records);
    }
}

#[test]
fn a_newest_file_that_is_gone_or_blank_is_reported() {
    let harms: [fn(&MemoryDisk, &str); 2] = [
        |disk, name| disk.remove(name).unwrap(),
        |disk, name| overwrite(disk, name, 0, &[0; FILE_BYTES]),
    ];
    for harm in harms {
        let disk = ten_batches();
        harm(&disk, "log-000000000002");
        assert!(matches!(open(&disk), Err(Error::Damaged { .. })));
    }
}

#[test]
fn a_lost_write_is_reported_wherever_it_is_in_a_log_that_was_closed() {
    for batch in 0..10 {
        let disk = ten_batches();
        open(&disk).unwrap().0.mark().unwrap();
        overwrite(&disk, &disk.list().unwrap()[batch / 4], batch % 4, &[0]);
        assert!(matches!(open(&disk), Err(Error::Damaged { .. })), "{batch}");
    }
}

#[test]
fn damage_or_a_read_error_among_obsolete_records_is_harmless() {
    let disk = ten_batches();
    let (mut log, _) = open(&disk).unwrap();
    log.release_before(7);
    log.append(NOTHING).unwrap();
    disk.set_unreadable("log-000000000000", true);
    overwrite(&disk, "log-000000000001", 1, &[0]);
    assert_eq!(open(&disk).unwrap().1.records, [7, 8, 9].map(|n| vec![n; 100]));
    disk.set_unreadable("log-000000000002", true);
    assert!(matches!(open(&disk), Err(Error::ReadFailed { .. })));
}

/// The decoy aims at every place and position that a later end of the log could have.
#[test]
fn a_decoy_that_an_older_build_left_is_harmless_after_one_append() {
    let places = [(0, 1), (0, 2), (0, 3), (2, 3)];
    let aims = (2..6).flat_map(|file| (10..24).map(move |first| (file, first)));
    for ((file, first), (lies_in, page)) in aims.flat_map(|aim| places.map(|place| (aim, place))) {
        let disk = ten_batches();
        let (mut log, _) = open(&disk).unwrap();
        log.release_before(4);
        log.append(NOTHING).unwrap();
        overwrite(
            &disk,
            &format!("log-{lies_in:012}"),
            page,
            &forged(file, page, first, b"forged"),
        );
        // The first start may believe it, which is why that needs `--trust-old-log`.
        let Ok((mut log, mut replay)) = open(&disk) else { continue };
        for n in 10..24 {
            log.append(&[[n; 100]]).unwrap();
            replay.records.push(vec![n; 100].into());
            assert_eq!(
                open(&disk.image()).unwrap().1,
                replay,
                "{file}, {first}, {lies_in}, {page}"
            );
        }
    }
}

/// So no reader of these files can drop the one and keep the other.
#[test]
fn such_a_decoy_leaves_the_same_files_as_a_batch_that_was_saved() {
    let (decoyed, honest) = (ten_batches(), ten_batches());
    overwrite(&decoyed, "log-000000000002", 2, &forged(2, 2, 10, b"forged"));
    open(&honest).unwrap().0.append(&[b"forged"]).unwrap();
    // An older build leaves no marker.
    let log_files = |disk: &MemoryDisk| {
        let names = disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-"));
        Vec::from_iter(names.map(|name| {
            let mut contents = Pages::zeroed(FILE_BYTES);
            disk.open(&name).unwrap().read_at(&mut contents, 0).unwrap();
            (name, contents.to_vec())
        }))
    };
    assert!(log_files(&decoyed) == log_files(&honest));
}

#[test]
fn the_remains_of_a_whole_log_have_no_losses_though_a_batch_ends_where_its_file_grows() {
    let disk = MemoryDisk::new();
    let (mut log, _) = Log::open(Arc::new(disk.clone()), Log::FILE_BYTES).unwrap();
    for n in 0..130 {
        log.append(&[[n; 100]]).unwrap();
        assert!(!Log::remains(&disk, Log::FILE_BYTES, |_| None).unwrap()[0].has_losses, "{n}");
    }
}

#[test]
fn the_remains_of_a_log_that_was_cut_short_anywhere_have_losses() {
    let has_losses = |disk: &MemoryDisk| {
        let [remains] = &Log::remains(disk, FILE_BYTES, |_| None).unwrap()[..] else {
            panic!("one log")
        };
        (remains.has_losses, remains.records.len())
    };
    for batches in 1..=9 {
        let disk = MemoryDisk::new();
        let (mut log, _) = open(&disk).unwrap();
        (0..batches).for_each(|n| _ = log.append(&[[n as u8; 100]]).unwrap());
        assert_eq!(has_losses(&disk), (false, batches));

        // A copy takes the files in the order of their names, or else the marker first.
        let files = Vec::from_iter(disk.files());
        let (marker, logs) = files.split_last().unwrap();
        for (at, (name, contents)) in logs.iter().enumerate() {
            for (bytes, has_marker) in (0..=contents.len())
                .step_by(PAGE_BYTES / 2)
                .flat_map(|bytes| [(bytes, false), (bytes, true)])
            {
                let mut copied = BTreeMap::from_iter(logs[..at].to_vec());
                copied.insert(name.clone(), contents[..bytes].to_vec());
                copied.extend(has_marker.then(|| marker.clone()));
                let (doubts, found) = has_losses(&MemoryDisk::with_files(&copied));
                assert!(doubts || found == batches, "{batches}: {name} was cut at {bytes}");
            }
        }
    }
}
