//! Reads the records at the places where a [search](super::leased_reads) expects them, from the cache or from the disk.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use trellis_api::Result;
use trellis_api::proto::scan_reply;
use trellis_filter::Filter;
use trellis_store::{
    BlockCache, HeldRecord, Located, PayloadWish, Reader, Record, SharedIndex, Verdict,
};
use trellis_types::{Address, Moment, PointKey};

use super::field_scan::ScanMemory;
use super::leased_reads::UNKNOWN_REVISION;
use super::replica_scan::{failure, pack_keys};

/// A replica takes no write while so many of its vertices are looked at.
pub const RECORDS_AT_ONCE: usize = 512;
/// The same where payloads are copied.
pub const PAYLOADS_AT_ONCE: usize = 32;
/// How many reads of the disk one call keeps in flight.
const READ_DEPTH: usize = 32;

/// Where a point is expected.
#[derive(Clone, Copy)]
pub struct Place {
    /// Its replica's position among those of the [`Records`].
    pub replica: usize,
    pub partition: u32,
    pub id: PointKey,
    pub address: Address,
    pub revision: u64,
}

pub struct Records {
    replicas: Vec<Arc<SharedIndex>>,
    cache: Arc<BlockCache>,
    reader: Option<Reader<(usize, bool)>>,
}

/// What has become of a place.
pub enum Seen<'a> {
    /// It has the point, and the columns do not rule that out.
    Point(Record<'a>),
    RuledOut,
    Changed,
    Uncached,
}

impl Records {
    pub fn new(replicas: Vec<Arc<SharedIndex>>, cache: Arc<BlockCache>) -> Self {
        Self { replicas, cache, reader: None }
    }

    /// Tells `visit` of each place, by its position and in any order. The disk is read only if it `may_block`.
    pub fn visit(
        &mut self,
        places: &[Place],
        (wish, filter): (PayloadWish, Option<&Filter>),
        may_block: bool,
        mut visit: impl FnMut(usize, Seen),
    ) -> Result<()> {
        let Self { replicas, cache, reader } = self;
        let (mut on_disk, mut at) = (Vec::new(), 0);
        for together in places.chunk_by(|a, b| a.replica == b.replica) {
            let replica = &replicas[together[0].replica];
            let index = replica.read();
            let matcher = filter.map(|filter| index.columns.matcher(filter));
            for place in together {
                let may_match =
                    || matcher.as_ref().is_none_or(|it| it.verdict(place.address) != Verdict::No);
                match index.locate(place.address) {
                    Some(Located::Memory(record)) => {
                        visit(at, judge(replica, place, record, may_match()))
                    }
                    Some(Located::Disk(handle)) => {
                        on_disk.push((at, may_match(), handle.with_payload(wish)))
                    }
                    None => visit(at, Seen::Changed),
                }
                at += 1;
            }
        }
        let mut buffer = Vec::new();
        for run in on_disk.chunks(READ_DEPTH) {
            cache.prefetch(run.iter().map(|(.., handle)| handle));
            for &(at, may_match, ref handle) in run {
                match cache.get(handle, &mut buffer) {
                    Some(record) => visit(
                        at,
                        judge(&replicas[places[at].replica], &places[at], record, may_match),
                    ),
                    None if !may_block => visit(at, Seen::Uncached),
                    None => {
                        if reader.is_none() {
                            *reader =
                                Some(Reader::new(cache.clone(), READ_DEPTH).map_err(failure)?);
                        }
                        reader.iter_mut().for_each(|it| {
                            it.request(handle.clone(), Moment::ZERO, (at, may_match))
                        });
                    }
                }
            }
        }
        if let Some(reader) = reader {
            reader.complete_all(|(at, may_match), read| match read {
                Ok(record) => {
                    visit(at, judge(&replicas[places[at].replica], &places[at], record, may_match))
                }
                // The leader's copy may be sound. If not, it reports the damage.
                Err(_) => visit(at, Seen::Changed),
            });
        }
        Ok(())
    }
}

/// A record may be shown if its revision is known to have taken effect. If that is unknown, it may only if its
/// writes have replaced nothing that another replica could still show.
fn judge<'a>(
    replica: &SharedIndex,
    place: &Place,
    record: Record<'a>,
    may_match: bool,
) -> Seen<'a> {
    let is_in_effect = match place.revision {
        UNKNOWN_REVISION => {
            (record.revision == record.version || replica.have_amendments_settled(place.id))
                && replica.provisional(place.id, record.version).is_none()
        }
        revision => record.revision == revision,
    };
    match (record.id == place.id && is_in_effect, may_match) {
        (false, _) => Seen::Changed,
        (true, false) => Seen::RuledOut,
        (true, true) => Seen::Point(record),
    }
}

/// A read that is under way, and its reply so far.
pub struct Reading {
    pub records: Records,
    /// Those that have yet to be read.
    pub places: VecDeque<Place>,
    pub points: Vec<scan_reply::Point>,
    pub unsure: Vec<PointKey>,
    pub bytes_left: usize,
    pub memory: ScanMemory,
}

impl Reading {
    /// The whole record of each place, in order, or `None` if it is not to be shown now.
    pub fn whole(&mut self, places: &[Place], may_block: bool) -> Result<Vec<Option<HeldRecord>>> {
        let mut records = Vec::from_iter(places.iter().map(|_| None));
        let wanted = (PayloadWish::ANY_SIZE, None);
        self.records.visit(places, wanted, may_block, |at, seen| match seen {
            Seen::Point(record) => records[at] = HeldRecord::of(record),
            Seen::Uncached => self.places.push_back(places[at]),
            Seen::Changed | Seen::RuledOut => self.unsure.push(places[at].id),
        })?;
        Ok(records)
    }

    /// Adds a point to the reply, or returns false if there is no room for it.
    pub fn add(
        &mut self,
        place: &Place,
        (vector, payload): (&[u8], &[u8]),
        distance: f64,
    ) -> Result<bool> {
        let bytes = vector.len() + payload.len();
        let Some(bytes_left) = self.bytes_left.checked_sub(bytes) else { return Ok(false) };
        self.bytes_left = bytes_left;
        self.memory.grow(2 * bytes)?;
        let [vector, payload] = [vector, payload].map(Bytes::copy_from_slice);
        let (key, partition) = (pack_keys([place.id]), place.partition);
        self.points.push(scan_reply::Point { key, partition, vector, payload, distance });
        Ok(true)
    }

    /// Reads the next few points whole, and returns whether they were the last.
    pub fn read_next(&mut self, may_block: bool) -> Result<bool> {
        let places = Vec::from_iter(self.places.drain(..self.places.len().min(PAYLOADS_AT_ONCE)));
        for (place, held) in places.iter().zip(self.whole(&places, may_block)?) {
            let Some(record) = held.as_ref().map(HeldRecord::record) else { continue };
            if !self.add(place, (record.vector, record.payload().unwrap_or_default()), 0.0)? {
                self.unsure.push(place.id);
            }
        }
        Ok(self.places.is_empty())
    }
}
