//! Telling vectors apart without reading them, where their points are equal.
//!
//! A search finds the query's own vector by the fingerprint of its point. But a large coordinate can
//! round any number of vectors to one point. A replica with many equal points therefore keeps a
//! *digest* of their vectors: a short hash of the stored bytes. Digests are only in RAM. They are
//! made as a segment is written or loaded.

use trellis_graph::{Graph, Slab};
use xxhash_rust::xxh3::xxh3_64;

use super::cursor::SegmentCursor;
use super::{Records, TAIL, split};

/// Stands for a row whose digest is not known.
const UNKNOWN: u16 = 0;
/// A slab has many equal points if this many fall in one bucket by their fingerprints. A search can
/// read fewer. The buckets are so many that chance fills none.
const MANY_EQUALS: u8 = 32;
const BUCKETS: usize = 1024;

/// A stored vector that is looked for.
pub struct Sought {
    vector: Vec<u8>,
    digest: u16,
}

impl Sought {
    pub fn new(vector: Vec<u8>) -> Self {
        Self { digest: digest(&vector), vector }
    }
}

pub(super) fn digest(vector: &[u8]) -> u16 {
    (xxh3_64(vector) as u16).max(UNKNOWN + 1)
}

pub(crate) fn has_equal_points(slab: &Slab) -> bool {
    let mut counts = [0u8; BUCKETS];
    (0..slab.slots()).any(|index| {
        let count = &mut counts[usize::from(slab.fingerprint(index)) % BUCKETS];
        *count += 1;
        *count == MANY_EQUALS
    })
}

impl Records {
    /// False if the record of a live vertex is known to have another vector. This reads no disk.
    pub fn may_have(&self, place: u32, sought: &Sought) -> bool {
        let (number, row) = split(place);
        if number == TAIL {
            return self.tail.get(row).is_some_and(|record| record.vector == sought.vector);
        }
        self.digest_at(place).is_none_or(|known| known == sought.digest)
    }

    /// The digest of a live vertex's vector, if it is known. This reads no disk.
    pub fn digest_at(&self, place: u32) -> Option<u16> {
        let (number, row) = split(place);
        if number == TAIL {
            return self.tail.get(row).map(|record| digest(record.vector));
        }
        let digests = self.segment(number)?.digests.get()?;
        digests.get(row as usize).copied().filter(|&known| known != UNKNOWN)
    }

    /// Says whether a segment that is written from these records gets digests.
    pub(crate) fn writing_digests(self, writes_digests: bool) -> Self {
        Self { writes_digests, ..self }
    }

    /// Reads the records of the slabs that have many equal points, and keeps their digests. It blocks.
    pub(crate) fn load_digests(&self, graph: &Graph) {
        let slabs = Vec::from_iter(graph.all_slabs().filter(|slab| has_equal_points(slab)));
        for segment in self.segments.iter().filter(|_| !slabs.is_empty()) {
            let mut digests = vec![UNKNOWN; segment.entry.rows as usize];
            let mut cursor = SegmentCursor::new(segment);
            let places = slabs.iter().flat_map(|slab| {
                let live = (0..slab.slots()).filter(|&index| slab.state(index).is_live());
                live.map(|index| split(slab.place(index)))
            });
            for (_, row) in places.filter(|&(number, _)| number == segment.entry.number) {
                // A damaged block is left for the search or the scrub that will report it.
                let Ok(Some(record)) = cursor.seek(row) else { break };
                digests[row as usize] = digest(record.vector);
            }
            segment.digests.get_or_init(|| digests.into());
        }
    }
}
