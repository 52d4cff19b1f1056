//! Orders a cell's vertices so that those which one search reads tend to share a disk block.
//!
//! Each vertex stands in for a query that reads that vertex and its nearest few. A block is filled
//! greedily: the next vertex is the one that is read by the most queries that already have to fetch
//! the block.

use std::cmp::Reverse;

use crate::codes::code_bytes;
use crate::dense::{Lists, Points, Targets};

/// How many of the cell's vertices each stand-in query reads.
const READ_TOGETHER: usize = 12;

/// Returns the order in which to write the rows of `codes`. The first will be row `first_row` of
/// the segment.
pub fn pack(codes: &[u8], centroid: &[f32], first_row: usize, block_rows: usize) -> Vec<u32> {
    let count = codes.len() / code_bytes(centroid.len());
    let mut seeds: Vec<u32> = (0..count as u32).collect();
    if block_rows == 1 {
        return seeds;
    }
    let mut reads = Lists::new(count, READ_TOGETHER);
    Points { codes, centroid }
        .compare(&seeds, &mut [(&Targets::new(codes, centroid, 0), &mut reads)]);
    let mut readers = vec![Vec::new(); count];
    for query in 0..count {
        reads.of(query).for_each(|vertex| readers[vertex as usize].push(query));
    }
    // Blocks are started from the most-read vertices first, so that those get the best choice of
    // vertices to share a block with.
    seeds.sort_by_key(|&vertex| Reverse(readers[vertex as usize].len()));
    let mut seeds = seeds.into_iter();

    let mut order = Vec::with_capacity(count);
    let mut placed = vec![false; count];
    let mut last_block_fetched = vec![usize::MAX; count];
    let mut savings = vec![0u32; count];
    let mut frontier: Vec<u32> = Vec::new();
    for row in first_row..first_row + count {
        if row % block_rows == 0 {
            frontier.drain(..).for_each(|vertex| savings[vertex as usize] = 0);
        }
        let best = (0..frontier.len()).max_by_key(|&at| savings[frontier[at] as usize]);
        let vertex = match best {
            Some(at) => frontier.swap_remove(at),
            None => seeds.find(|&seed| !placed[seed as usize]).expect("a vertex for each row"),
        };
        placed[vertex as usize] = true;
        order.push(vertex);
        let block = row / block_rows;
        for &query in &readers[vertex as usize] {
            if std::mem::replace(&mut last_block_fetched[query], block) == block {
                continue;
            }
            for other in reads.of(query).filter(|&other| !placed[other as usize]) {
                if savings[other as usize] == 0 {
                    frontier.push(other);
                }
                savings[other as usize] += 1;
            }
        }
    }
    order
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codes::encode;

    #[test]
    fn scattered_members_of_a_clump_end_up_in_one_block() {
        const CLUMPS: u32 = 9;
        let mut codes = Vec::new();
        for row in 0..CLUMPS * READ_TOGETHER as u32 {
            let (clump, member) = (row % CLUMPS, row / CLUMPS);
            let point = [(clump / 3) as f32, (clump % 3) as f32, 0.01 * member as f32];
            encode(&point, &[0.0; 3], &mut codes);
        }
        let order = pack(&codes, &[0.0; 3], 0, READ_TOGETHER);
        for block in order.chunks(READ_TOGETHER) {
            assert!(block.iter().all(|row| row % CLUMPS == block[0] % CLUMPS), "{block:?}");
        }
    }
}
