//! Turns a line of narrow edges into keys, eight at a time. One by one, that takes four times the instructions.

#![allow(unsafe_code)]

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::{INDEX_BITS, LINE_BYTES, LINE_EDGES, NARROW_BITS, StoredEdges};
use crate::slab::dictionary::CELL_BITS;
use crate::slab::{Edge, Entry, VertexKey};

/// As [`StoredEdges::append_all`]. Returns false, having done nothing, if the CPU lacks the instructions.
#[inline]
pub fn append_all(
    lists: &[StoredEdges],
    targets: &mut Vec<VertexKey>,
    ends: &mut Vec<u32>,
) -> bool {
    // SAFETY: the CPU has the feature.
    is_x86_feature_detected!("avx2").then(|| unsafe { append(lists, targets, ends) }).is_some()
}

#[target_feature(enable = "avx2")]
fn append(lists: &[StoredEdges], targets: &mut Vec<VertexKey>, ends: &mut Vec<u32>) {
    for list in lists {
        match list.line().and_then(|line| keys(line, list.dictionary)) {
            Some(keys) => {
                let known = targets.len();
                targets.extend_from_slice(&keys);
                targets.truncate(known + usize::from(list.list[0]));
            }
            None => list.append_each(targets),
        }
        ends.push(targets.len() as u32);
    }
}

/// A key for each place in the line, and some more. It is `None` unless every entry is narrow.
#[inline]
#[target_feature(enable = "avx2")]
fn keys(line: &[u8; LINE_BYTES], dictionary: &[Entry]) -> Option<[VertexKey; 24]> {
    let bytes = |at: usize| -> __m128i { transmute!(*line[at..].first_chunk::<16>().unwrap()) };
    // The three bytes of each edge follow one that is not its own.
    let four = _mm_setr_epi8(1, 2, 3, -1, 4, 5, 6, -1, 7, 8, 9, -1, 10, 11, 12, -1);
    let last = _mm_setr_epi8(13, 14, 15, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1);
    let eight = |low, high, order| {
        let both = _mm256_set_m128i(bytes(high), bytes(low));
        _mm256_shuffle_epi8(both, _mm256_set_m128i(order, four))
    };
    let edges = [eight(0, 12, four), eight(24, 36, four), eight(48, 48, last)];
    let greatest = _mm256_max_epu32(_mm256_max_epu32(edges[0], edges[1]), edges[2]);
    let limit = _mm256_set1_epi32((dictionary.len().min(1 << INDEX_BITS) << INDEX_BITS) as i32);
    if _mm256_movemask_epi8(_mm256_cmpgt_epi32(limit, greatest)) != -1 {
        return None;
    }
    let entry = |at: usize| {
        if at >= LINE_EDGES {
            return 0;
        }
        // SAFETY: every edge's entry has just been found to be in the dictionary.
        let entry = unsafe { dictionary.get_unchecked(Edge::read(line, NARROW_BITS, at).entry()) };
        entry.0 as i32
    };
    let quad = |at: usize| _mm_setr_epi32(entry(at), entry(at + 1), entry(at + 2), entry(at + 3));
    let entries = [
        _mm256_set_m128i(quad(4), quad(0)),
        _mm256_set_m128i(quad(12), quad(8)),
        _mm256_set_m128i(quad(20), quad(16)),
    ];
    // A wide entry is negative.
    let any = _mm256_or_si256(_mm256_or_si256(entries[0], entries[1]), entries[2]);
    if _mm256_movemask_ps(_mm256_castsi256_ps(any)) != 0 {
        return None;
    }
    let join = |nth: usize| {
        let cells = _mm256_and_si256(entries[nth], _mm256_set1_epi32((1 << CELL_BITS) - 1));
        let numbers = _mm256_srli_epi32::<{ CELL_BITS as i32 }>(entries[nth]);
        let indexes = _mm256_slli_epi32::<{ 32 - INDEX_BITS as i32 }>(edges[nth]);
        let rest = _mm256_or_si256(numbers, indexes);
        let (a, b) = (_mm256_unpacklo_epi32(cells, rest), _mm256_unpackhi_epi32(cells, rest));
        [_mm256_permute2x128_si256::<0x20>(a, b), _mm256_permute2x128_si256::<0x31>(a, b)]
    };
    Some(transmute!([join(0), join(1), join(2)]))
}

#[cfg(test)]
mod tests {
    use trellis_types::CellId;

    use super::*;
    use crate::slab::SlabId;
    use crate::slab::edges::write_list;

    #[test]
    fn every_kernel_gives_the_targets_that_reading_each_edge_does() {
        let mut wide_ids = Vec::new();
        let id = |nth: u32| SlabId { cell: CellId(nth * 0x0f_f00f), number: nth * 37 % 128 };
        let dictionary = Vec::from_iter((0..18).map(|nth| Entry::new(id(nth), &mut wide_ids)));
        assert_eq!(wide_ids.len(), 1);
        let mut lines = [[0; LINE_BYTES]; 5];
        for (line, (degree, entries)) in
            lines.iter_mut().zip([(21, 17), (0, 1), (9, 17), (21, 18), (20, 5)])
        {
            let edge = |at: usize| Edge::new(at * 7 % entries, 4095 - 193 * at);
            write_list(line, NARROW_BITS, &Vec::from_iter((0..degree).map(edge)));
        }
        let (dictionary, wide_ids) = (&dictionary[..], &wide_ids);
        let lists = lines.each_ref().map(|list| StoredEdges {
            list,
            bits: NARROW_BITS,
            dictionary,
            wide_ids,
        });
        let (mut targets, mut ends, mut expected) = (Vec::new(), Vec::new(), Vec::new());
        StoredEdges::append_all(&lists, &mut targets, &mut ends);
        lists.iter().for_each(|list| list.append_each(&mut expected));
        assert_eq!((targets, ends), (expected, vec![21, 21, 30, 51, 71]));
    }
}
