//! Works out a blob's id from its file, when the manifest that listed it is lost.
//!
//! The name gives only the hash. Each sound block gives the salt, since a CRC can be run backwards, and blocks
//! agree on it only if they are cut at the right size. The length is the one that makes the hash right.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::Xxh3;

use super::correct::{correct_block, one_byte_earlier};
use super::{BlobId, Blobs, CHUNK_BYTES, FORMAT, owner_of};
use crate::{File, Pages, Result};

/// No blob has larger blocks.
const MAX_BLOCK_PAGES: u8 = 8;
/// About so many blocks, spread over the file, are asked for the salt.
const SAMPLED_BLOCKS: u64 = 64;

pub(crate) struct Identified {
    /// Unless the blob is whole, its length here takes in all of the last block.
    pub id: BlobId,
    pub is_whole: bool,
    /// Whether it was written with a label, as only segments are. The salt shows that if it is short and whole.
    pub has_label: Option<bool>,
}

impl Blobs {
    /// The names of this partition's files.
    pub fn file_names(&self) -> Result<Vec<String>> {
        let names = self.disk.list()?.into_iter();
        Ok(names.filter(|name| owner_of(name) == Some(self.owner)).collect())
    }

    /// It corrects flipped bits. It is `None` if the blob is damaged, and no two of its blocks are sound.
    pub(crate) fn identify(&self, name: &str) -> Option<Identified> {
        let hash = u128::from_str_radix(name.rsplit('-').next()?, 16).ok()?;
        let file = self.disk.open(name).ok()?;
        let size = file.size_bytes().ok()?;
        (1..=MAX_BLOCK_PAGES).find_map(|block_pages| {
            let mut id =
                BlobId { owner: self.owner, hash, len: 0, salt: 0, block_pages, format: FORMAT };
            let blocks = size / id.block_bytes() as u64;
            id.len = blocks * id.payload_bytes() as u64;
            let (salt, votes) = likeliest_salt(&id, &*file).unwrap_or_default();
            id.salt = salt;
            let whole = (votes == blocks.min(votes.max(2))).then(|| measure(id, &*file)).flatten();
            let whole =
                whole.filter(|(it, is_flipped)| !is_flipped || self.correct(&it.id).is_ok());
            let whole = whole.map(|(identified, _)| identified);
            whole.or((votes >= 2).then_some(Identified { id, is_whole: false, has_label: None }))
        })
    }
}

/// The salt that most of the sampled blocks give, and how many give it.
fn likeliest_salt(unsalted: &BlobId, file: &dyn File) -> Option<(u32, u64)> {
    let (mut votes, mut bytes) = (BTreeMap::new(), Pages::zeroed(unsalted.block_bytes()));
    let blocks = unsalted.blocks();
    for block in (0..blocks).step_by((blocks / SAMPLED_BLOCKS).max(1) as usize) {
        if file.read_at(&mut bytes, block * unsalted.block_bytes() as u64).is_ok() {
            let (payload, stored) = bytes.split_last_chunk()?;
            let difference =
                u32::from_le_bytes(unsalted.checksum(0, payload)) ^ u32::from_le_bytes(*stored);
            let seed = payload.iter().fold(difference, |register, _| one_byte_earlier(register));
            *votes.entry(seed.wrapping_sub(block as u32)).or_default() += 1;
        }
    }
    votes.into_iter().max_by_key(|&(_, votes)| votes)
}

/// Finds the exact length, unless a block has more than one wrong byte. It also says whether any has one.
fn measure(padded: BlobId, file: &dyn File) -> Option<(Identified, bool)> {
    let (mut hasher, mut chunk, mut is_flipped) = (Xxh3::new(), Pages::default(), false);
    let chunk_blocks = CHUNK_BYTES.div_ceil(padded.block_bytes());
    for first in (0..padded.blocks()).step_by(chunk_blocks) {
        chunk.resize(chunk_blocks.min((padded.blocks() - first) as usize) * padded.block_bytes());
        file.read_at(&mut chunk, first * padded.block_bytes() as u64).ok()?;
        for (block, bytes) in (first..).zip(chunk.chunks_mut(padded.block_bytes())) {
            is_flipped |= padded.verify(block, bytes).is_err();
            correct_block(&padded, block, bytes).ok()?;
        }
        hasher.update(&chunk);
    }
    let lengths = padded.len.saturating_sub(padded.payload_bytes() as u64 - 1)..=padded.len;
    let mut ids = lengths.map(|len| BlobId { len, ..padded });
    let id = ids.find(|id| id.finish_hash(&mut hasher.clone()) == id.hash)?;
    chunk.chunks_mut(id.block_bytes()).for_each(|block| block[id.payload_bytes()..].fill(0));
    let is_short = id.blocks() <= chunk_blocks as u64;
    let has_label = is_short.then(|| id.len > 0 && id.salt != id.salt_of(0, &chunk));
    Some((Identified { id, is_whole: true, has_label }, is_flipped))
}
