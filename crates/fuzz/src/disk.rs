//! Edits to a stopped server's files, after which it restarts among its peers and serves requests.
//! All targets but [`files`] recompute the checksums, so that the edits reach the decoders behind
//! them.

use std::sync::Arc;

use trellis_store::{
    BLOCK_PAYLOAD_BYTES, Disk, Log, PAGE_BYTES, Pages, Replay, read_small_file, write_small_file,
};

use crate::Edit;
use crate::cluster::{Cluster, LOG_FILE_BYTES};
use crate::story::{go_on, ignore, used_disks};

/// Edits any bytes of any file, as a failing disk would.
pub fn files(script: &[u8]) {
    restart_after(|disk| rewrite(disk, "", |nth, count, file| edit_used(script, nth, count, file)));
}

/// Edits Raft's log records, with the commands and manifests in them.
pub fn log(script: &[u8]) {
    restart_after(|disk| {
        let Replay { first_position, records } = Log::open(disk.clone(), LOG_FILE_BYTES)?.1;
        let mut records: Vec<Vec<u8>> = records.into_iter().map(Vec::from).collect();
        let count = records.len();
        (0..count).for_each(|nth| Edit::run_script(script, nth, count, &mut records[nth]));
        Log::erase(&**disk)?;
        let (mut log, _) = Log::open(disk.clone(), LOG_FILE_BYTES)?;
        log.append(&vec![b""; first_position as usize])?;
        log.release_before(first_position);
        log.append(&records).map(drop)
    });
}

/// Edits blobs: graphs, segments, directories, protocol states and routers.
pub fn blobs(script: &[u8]) {
    restart_after(|disk| {
        rewrite(disk, "blob-", |nth, count, file| {
            let payloads = file.chunks(PAGE_BYTES).flat_map(|page| &page[..BLOCK_PAYLOAD_BYTES]);
            let mut contents: Vec<u8> = payloads.copied().collect();
            edit_used(script, nth, count, &mut contents);
            for (page, new) in file.chunks_mut(PAGE_BYTES).zip(contents.chunks(BLOCK_PAYLOAD_BYTES))
            {
                // A CRC is linear, so it can be updated without knowing its seed.
                let (old, checksum) = page.split_at_mut(BLOCK_PAYLOAD_BYTES);
                let change = (crc32fast::hash(old) ^ crc32fast::hash(new)).to_le_bytes();
                checksum.iter_mut().zip(change).for_each(|(byte, change)| *byte ^= change);
                old.copy_from_slice(new);
            }
        })
    });
}

/// Edits the file that holds the server's id and its copy of the metadata.
pub fn enrolment(script: &[u8]) {
    restart_after(|disk| {
        let mut contents = read_small_file(disk, "enrolment-a")?.expect("a member's disk");
        Edit::run_script(script, 0, 1, &mut contents);
        write_small_file(disk, "enrolment-a", &contents)
    });
}

fn restart_after(damage: impl FnOnce(&Arc<dyn Disk>) -> trellis_store::Result<()>) {
    let disks = used_disks();
    damage(&(Arc::new(disks[0].clone()) as _)).expect("a sound disk");
    go_on(&mut Cluster::start(&disks, &mut ignore));
}

fn rewrite(
    disk: &Arc<dyn Disk>,
    prefix: &str,
    change: impl Fn(usize, usize, &mut [u8]),
) -> trellis_store::Result<()> {
    let mut names = disk.list()?;
    names.retain(|name| name.starts_with(prefix));
    for (nth, name) in names.iter().enumerate() {
        let file = disk.open(name)?;
        let mut pages = Pages::zeroed(file.size_bytes()? as usize);
        file.read_at(&mut pages, 0)?;
        change(nth, names.len(), &mut pages);
        file.write_at(&pages, 0)?;
    }
    Ok(())
}

/// Edits the bytes before the trailing zero padding, and keeps the total length.
fn edit_used(script: &[u8], nth: usize, count: usize, bytes: &mut [u8]) {
    let used = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
    let mut edited = bytes[..used].to_vec();
    Edit::run_script(script, nth, count, &mut edited);
    edited.resize(bytes.len(), 0);
    bytes.copy_from_slice(&edited);
}
