//! Correcting flipped bits in a blob of which there is no other copy.
//!
//! A CRC is linear, so the difference between a block's checksum and the stored one, the *syndrome*,
//! depends only on the error. That locates an error within one byte. Worse damage may pass for such an
//! error, so the result replaces the file only if it has the blob's hash.

use super::{BlobId, Blobs, CHUNK_BYTES};
use crate::{Error, Pages, Result};

/// That of CRC-32, with its bits reflected.
const POLYNOMIAL: u32 = 0xedb8_8320;

impl Blobs {
    /// Restores a blob that has at most one wrong byte in each block. Otherwise it fails, and leaves
    /// the file as it is.
    pub fn correct(&self, id: &BlobId) -> Result<()> {
        // Attempts are repeated, so one that cannot succeed should write nothing.
        self.visit_corrected(id, |_| Ok(()))?;
        let mut copy = self.receiver(id)?;
        self.visit_corrected(id, |contents| copy.write(contents))?;
        copy.finish().map(drop)
    }

    fn visit_corrected(
        &self,
        id: &BlobId,
        mut each: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let (blob, mut chunk) = (self.open(id)?, Pages::default());
        let chunk_blocks = CHUNK_BYTES.div_ceil(id.block_bytes());
        for first in (0..id.blocks()).step_by(chunk_blocks) {
            chunk.resize(chunk_blocks.min((id.blocks() - first) as usize) * id.block_bytes());
            blob.file().read_at(&mut chunk, first * id.block_bytes() as u64)?;
            for (block, bytes) in (first..).zip(chunk.chunks_mut(id.block_bytes())) {
                correct_block(id, block, bytes)?;
                let left = id.len - block * id.payload_bytes() as u64;
                each(&bytes[..id.payload_bytes().min(left as usize)])?;
            }
        }
        Ok(())
    }
}

pub(super) fn correct_block(id: &BlobId, block: u64, bytes: &mut [u8]) -> Result<()> {
    let (payload, stored) = bytes.split_last_chunk_mut().expect("a block ends in its checksum");
    let syndrome = u32::from_le_bytes(id.checksum(block, payload)) ^ u32::from_le_bytes(*stored);
    if syndrome == 0 {
        return Ok(());
    }
    // Each step back gives the error in the four bytes from there on that would have this syndrome.
    let errors = std::iter::successors(Some(syndrome), |&error| Some(one_byte_earlier(error)));
    let in_payload = (0..=payload.len()).rev().zip(errors);
    let in_checksum = (1..4).map(|at| (payload.len() + at, syndrome.rotate_right(8 * at as u32)));
    let (at, error) = (in_payload.chain(in_checksum))
        .filter_map(|(at, error)| Some((at, u8::try_from(error).ok()?)))
        .min_by_key(|(_, error)| error.count_ones())
        .ok_or_else(|| Error::bad_blob(id, format!("block {block} cannot be corrected")))?;
    bytes[at] ^= error;
    Ok(())
}

/// Runs the CRC's shift register backwards over a zero byte.
pub(super) fn one_byte_earlier(register: u32) -> u32 {
    (0..8).fold(register, |it, _| if it >> 31 == 1 { (it ^ POLYNOMIAL) << 1 | 1 } else { it << 1 })
}
