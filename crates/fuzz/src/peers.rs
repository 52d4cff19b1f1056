//! Edits to the messages between live servers, made after any checksum would have passed.

use std::sync::OnceLock;

use trellis_store::MemoryDisk;

use crate::Edit;
use crate::cluster::{Cluster, Plane};
use crate::story::{go_on, used_disks};

/// Raft, outbox messages, metadata, joining and the transfer of blobs.
pub fn control(script: &[u8]) {
    static MESSAGES: OnceLock<usize> = OnceLock::new();
    play(Plane::Control, script, *MESSAGES.get_or_init(|| play(Plane::Control, &[], 1)));
}

/// Searches for hits and for linking, and their news.
pub fn batons(script: &[u8]) {
    static MESSAGES: OnceLock<usize> = OnceLock::new();
    play(Plane::Search, script, *MESSAGES.get_or_init(|| play(Plane::Search, &[], 1)));
}

/// Edits the first `count` messages of a plane, and returns how many there were.
fn play(edited: Plane, script: &[u8], count: usize) -> usize {
    let mut disks = used_disks();
    if edited == Plane::Control {
        // This server has to join again and be rebuilt, which takes the rarer messages.
        disks[3] = MemoryDisk::new();
    }
    let mut sent = 0;
    go_on(&mut Cluster::start(&disks, &mut |plane, bytes| {
        if plane == edited {
            Edit::run_script(script, sent, count, bytes);
            sent += 1;
        }
    }));
    sent
}
