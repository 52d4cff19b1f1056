//! Edits to the messages between live servers. They are made as if after the frame's checksum had
//! been verified.

use std::sync::OnceLock;

use trellis_store::MemoryDisk;

use crate::Edit;
use crate::cluster::{Cluster, Plane};
use crate::story::{go_on, used_disks};

/// Edits the control threads' messages: Raft, outbox messages, metadata, joining and the transfer
/// of blobs.
pub fn control(script: &[u8]) {
    static MESSAGES: OnceLock<usize> = OnceLock::new();
    play(Plane::Control, script, *MESSAGES.get_or_init(|| play(Plane::Control, &[], 1)));
}

/// Edits the search threads' messages: the batons, and the reports on their progress.
pub fn batons(script: &[u8]) {
    static MESSAGES: OnceLock<usize> = OnceLock::new();
    play(Plane::Search, script, *MESSAGES.get_or_init(|| play(Plane::Search, &[], 1)));
}

/// Runs the cluster, with the script's edits spread over the first `count` messages of one plane.
/// Returns how many messages that plane sent.
fn play(edited: Plane, script: &[u8], count: usize) -> usize {
    let mut disks = used_disks();
    if edited == Plane::Control {
        // This server has to join again and be rebuilt, which exercises the rarer messages.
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
