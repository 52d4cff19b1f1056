//! Blobs and small files give back exactly what was written, or an error.

use std::sync::Arc;

use proptest::prelude::*;
use trellis_store::{
    Blobs, Disk, Error, Faults, MemoryDisk, PAGE_BYTES, Pages, RealDisk, read_small_file,
    write_small_file,
};
use trellis_types::PartitionId;

fn in_memory() -> (MemoryDisk, Blobs) {
    let disk = MemoryDisk::new();
    (disk.clone(), Blobs::new(Arc::new(disk), PartitionId(1)))
}

fn contents(len: usize) -> Vec<u8> {
    (0..len).map(|n| (n % 251) as u8).collect()
}

proptest! {
    #[test]
    fn a_blob_copied_in_pieces_has_the_same_name_and_contents(
        len in prop_oneof![0..10usize, 4090..4095usize, 0..600_000usize],
        piece_bytes in 1000..300_000usize,
    ) {
        let ((_, source), (_, target)) = (in_memory(), in_memory());
        let id = source.write(&contents(len)).unwrap();
        let blob = source.open(&id).unwrap();
        let mut copy = target.receiver(&id).unwrap();
        while copy.position() < id.len {
            copy.write(&blob.read_range(copy.position(), piece_bytes).unwrap()).unwrap();
        }
        prop_assert!(target.open(&id).is_err());
        prop_assert_eq!(copy.finish(), Ok(id));
        prop_assert!(target.read(&id).unwrap() == contents(len));
    }

    #[test]
    fn any_flipped_bit_gives_an_error_that_names_the_blob(bit: u64) {
        let (disk, blobs) = in_memory();
        let id = blobs.write(&contents(10_000)).unwrap();
        disk.flip_bit(&id.file_name(), bit);
        let named = matches!(blobs.read(&id), Err(Error::BadBlob { blob, .. }) if blob == id);
        prop_assert!(named);
    }

    #[test]
    fn a_correction_gives_the_very_blob_or_changes_nothing(
        bits in prop::collection::vec(prop_oneof![0..64u64, any::<u64>()], 1..6),
    ) {
        let (disk, blobs) = in_memory();
        let id = blobs.write(&contents(10_000)).unwrap();
        let sound = disk.files();
        bits.iter().for_each(|&bit| disk.flip_bit(&id.file_name(), bit));
        let damaged = disk.files();
        let expected = if blobs.correct(&id).is_ok() { sound } else { damaged };
        prop_assert!(disk.files() == expected);
    }

    #[test]
    fn a_power_cut_leaves_a_small_file_old_or_new(changes_left in 0..7u32, seed: u64) {
        let memory = MemoryDisk::new();
        let disk: Arc<dyn Disk> = Arc::new(memory.clone());
        write_small_file(&disk, "identity", b"old").unwrap();
        memory.set_faults(Faults { changes_left: Some(changes_left), ..Faults::default() });
        let saved = write_small_file(&disk, "identity", &contents(9000)).is_ok();
        memory.cut_power(seed);
        let found = read_small_file(&disk, "identity").unwrap().unwrap();
        prop_assert!(found == contents(9000) || (!saved && found == b"old"));
    }
}

#[test]
fn a_sound_block_in_the_wrong_place_is_noticed() {
    let (disk, blobs) = in_memory();
    let victim = blobs.write(&[1; 9000]).unwrap();
    let other = blobs.write(&[2; 9000]).unwrap();
    for (source, block) in [(victim, 1), (other, 0)] {
        let mut page = Pages::zeroed(PAGE_BYTES);
        let offset = block * PAGE_BYTES as u64;
        disk.open(&source.file_name()).unwrap().read_at(&mut page, offset).unwrap();
        disk.open(&victim.file_name()).unwrap().write_at(&page, 0).unwrap();
        assert!(blobs.open(&victim).unwrap().verify().is_err());
    }
}

#[test]
fn a_wrong_copy_is_rejected_and_leaves_no_file() {
    let id = in_memory().1.write(b"the original").unwrap();
    let (disk, blobs) = in_memory();
    let mut copy = blobs.receiver(&id).unwrap();
    copy.write(b"the 0riginal").unwrap();
    assert!(matches!(copy.finish(), Err(Error::BadBlob { .. })));
    assert_eq!(disk.list(), Ok(vec![]));
}

#[test]
fn a_full_disk_and_a_failed_sync_are_told_apart() {
    let (disk, blobs) = in_memory();
    disk.set_faults(Faults { full: true, ..Faults::default() });
    assert_eq!(blobs.write(b"x"), Err(Error::Full));
    disk.set_faults(Faults { fail_syncs: true, ..Faults::default() });
    assert!(matches!(blobs.write(b"x"), Err(Error::Io { .. })));
}

#[test]
fn retaining_spares_other_partitions_and_open_blobs() {
    let (disk, blobs) = in_memory();
    let neighbour = Blobs::new(Arc::new(disk.clone()), PartitionId(11));
    let theirs = neighbour.write(b"dropped").unwrap();
    let [kept, dropped] = [&b"kept"[..], b"dropped"].map(|bytes| blobs.write(bytes).unwrap());
    let open = blobs.open(&dropped).unwrap();
    blobs.retain([kept]).unwrap();
    assert!(blobs.open(&kept).is_ok() && neighbour.open(&theirs).is_ok());
    assert!(blobs.open(&dropped).is_err());
    assert_eq!(open.read_range(0, 100).unwrap(), b"dropped");
    assert_eq!(Blobs::owners(&disk), Ok(vec![PartitionId(1), PartitionId(11)]));
}

#[test]
fn servers_on_one_host_can_share_a_blob() {
    let root = tempfile::tempdir().unwrap();
    let [first, second] = ["a", "b"].map(|name| {
        Blobs::new(Arc::new(RealDisk::open(&root.path().join(name)).unwrap()), PartitionId(1))
    });
    let id = first.write(&contents(300_000)).unwrap();
    second.link_from(&root.path().join("a"), &id).unwrap();
    first.retain([]).unwrap();
    assert!(second.read(&id).unwrap() == contents(300_000));
}

#[test]
fn a_damaged_small_file_is_not_taken_for_a_missing_one() {
    let memory = MemoryDisk::new();
    let disk: Arc<dyn Disk> = Arc::new(memory.clone());
    assert_eq!(read_small_file(&disk, "identity"), Ok(None));
    write_small_file(&disk, "identity", b"server 3").unwrap();
    memory.flip_bit("identity", 8 * 25);
    assert!(matches!(read_small_file(&disk, "identity"), Err(Error::Damaged { .. })));
}

#[test]
fn a_wrong_byte_in_each_block_is_corrected_wherever_it_is() {
    for (len, step) in [(5000, 1), (300_000, 273)] {
        let (disk, blobs) = in_memory();
        let id = blobs.write(&contents(len)).unwrap();
        let sound = disk.files();
        for byte in (0..PAGE_BYTES as u64).step_by(step) {
            for block in (0..len as u64).step_by(PAGE_BYTES) {
                (byte % 8..8)
                    .for_each(|bit| disk.flip_bit(&id.file_name(), 8 * (block + byte) + bit));
            }
            assert_eq!(blobs.correct(&id), Ok(()), "byte {byte}");
            assert!(disk.files() == sound);
        }
    }
}
