//! Reads points for a search from any replicas that have leases, so that it needs no leader and waits for no write.
//!
//! A replica of each id's directory [locates](trellis_replica::Lookups) it, unless the search knows where it was. A
//! replica of that partition then reads the record. If that is still the revision that was expected, no later write
//! has settled, so it is the point as it is now. If not, the id is *unsure*, and the caller asks the leaders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use trellis_api::Result;
use trellis_api::proto::ScanReply;
use trellis_api::proto::scan_step::{Locate, Nearest, Points, Read, Step};
use trellis_replica::WriteLayout;
use trellis_store::directory_share;
use trellis_types::format::FormatVersion;
use trellis_types::payload::PayloadRef;
use trellis_types::{CollectionId, PartitionId, PointKey, ServerId};

use super::attempt::{Attempt, Failure};
use super::hedging::ReadKind;
use super::replica_scan::{pack_address, pack_keys, unpack_address, unpack_keys};
use crate::gateway::call::Call;
use crate::service::Service;

/// Stands for the revision of a record that a scan has found, which may not have taken effect. No real one reaches it.
pub const UNKNOWN_REVISION: u64 = 1 << 62;
/// A read of more ids is spread over all replicas, so many to each in turn. A shorter one stays here if it can.
const IDS_PER_SHARE: usize = 1024;

/// An id, and where its record is expected, if that is known.
pub type Sought = (PointKey, Option<PayloadRef>);

pub struct LeasedReads<'a> {
    pub service: &'a Service,
    pub call: &'a Call,
    pub collection: CollectionId,
    pub ends_at: Instant,
    /// The most that one server may send of points.
    pub most_bytes: usize,
    /// Whether an id that is not where it was expected is looked up. If not, it is unsure.
    pub may_locate: bool,
    /// Present if each server is to send only its nearest matches, with when it must make do with what it has.
    pub nearest: Option<(Nearest, Instant)>,
}

/// The ids that it does not account for are absent, unless it lacks some partition or was cut short.
#[derive(Default)]
pub struct Leased {
    pub points: Vec<LeasedPoint>,
    pub unsure: Vec<PointKey>,
    /// The partitions that were needed, and that no server has.
    pub missing: BTreeSet<PartitionId>,
    pub is_cut_short: bool,
}

pub struct LeasedPoint {
    pub id: PointKey,
    pub partition: PartitionId,
    /// In their stored forms. One of the nearest has a distance in place of its vector.
    pub vector: Bytes,
    pub payload: Bytes,
    pub distance: f64,
}

impl LeasedReads<'_> {
    /// `None` if time runs out.
    pub async fn read(&self, sought: &[Sought]) -> Result<Option<Leased>> {
        let api_view = self.service.handle.api_view()?;
        let is_understood = api_view.metadata.format() >= FormatVersion::WHOLE_WRITES;
        let Some(layout) = api_view.layouts.get(&self.collection).filter(|_| is_understood) else {
            let unsure = sought.iter().map(|&(id, _)| id).collect();
            return Ok(Some(Leased { unsure, ..Leased::default() }));
        };
        let is_long = sought.len() > IDS_PER_SHARE;
        let kind = if is_long { ReadKind::Nearest } else { ReadKind::Points };
        let run = |attempt| self.run(attempt, layout, sought);
        self.service.hedged(self.call, kind, self.ends_at, run).await
    }

    async fn run(
        &self,
        attempt: Attempt<'_>,
        layout: &WriteLayout,
        sought: &[Sought],
    ) -> Result<Leased, Failure> {
        let (known, unknown): (Vec<_>, Vec<_>) = sought.iter().partition(|(_, at)| at.is_some());
        let mut leased = Leased::default();
        self.read_at(&attempt, layout, known, &mut leased).await?;
        leased.unsure.extend(unknown.into_iter().map(|(id, _): Sought| id));
        if !self.may_locate {
            return Ok(leased);
        }
        let mut located = self.locate(&attempt, layout.directory_owners(), &mut leased).await?;
        // While ids are being handed over to new partitions, either directory may have one.
        if layout.partitions_in_use().len() > layout.directory_owners().len() {
            located.extend(self.locate(&attempt, layout.partitions_in_use(), &mut leased).await?);
        }
        self.read_at(&attempt, layout, located, &mut leased).await?;
        Ok(leased)
    }

    /// Looks the unsure ids up in these directories.
    async fn locate(
        &self,
        attempt: &Attempt<'_>,
        directories: &[PartitionId],
        leased: &mut Leased,
    ) -> Result<Vec<Sought>, Failure> {
        let owner = |&(id, _): &Sought| Some(directories[directory_share(id, directories.len())]);
        let ids = leased.unsure.drain(..).map(|id| (id, None)).collect();
        let step = |ids| Step::Locate(Locate { collection: self.collection.0, ids });
        let mut located = Vec::new();
        for reply in self.ask(attempt, (ids, owner), step, leased).await? {
            let places = reply.addresses.into_iter().map(unpack_address).zip(reply.counts);
            let places = places.map(|(address, revision)| Some(PayloadRef { address, revision }));
            located.extend(unpack_keys(&reply.keys).zip(places));
        }
        Ok(located)
    }

    async fn read_at(
        &self,
        attempt: &Attempt<'_>,
        layout: &WriteLayout,
        places: Vec<Sought>,
        leased: &mut Leased,
    ) -> Result<(), Failure> {
        // This server may be a generation behind, and not know the cell.
        let owner = |&(_, at): &Sought| layout.owners.get(at?.address.cell.0 as usize).copied();
        let step = |points| {
            let nearest = self.nearest.clone().map(|(nearest, cutoff)| {
                let time_left = cutoff.saturating_duration_since(Instant::now());
                Nearest { time_left_us: time_left.as_micros() as u64, ..nearest }
            });
            let (collection, most_bytes) = (self.collection.0, self.most_bytes as u64);
            Step::Read(Read { collection, points, most_bytes, nearest })
        };
        for reply in self.ask(attempt, (places, owner), step, leased).await? {
            leased.is_cut_short |= reply.is_cut_short;
            leased.points.extend(reply.points.into_iter().filter_map(|point| {
                Some(LeasedPoint {
                    id: unpack_keys(&point.key).next()?,
                    partition: PartitionId(point.partition),
                    vector: point.vector,
                    payload: point.payload,
                    distance: point.distance,
                })
            }));
        }
        Ok(())
    }

    /// Asks a replica of each id's `owner` about it, and notes the ids of which none could tell.
    async fn ask(
        &self,
        attempt: &Attempt<'_>,
        (sought, owner): (Vec<Sought>, impl Fn(&Sought) -> Option<PartitionId>),
        step: impl Fn(Vec<Points>) -> Step,
        leased: &mut Leased,
    ) -> Result<Vec<ScanReply>, Failure> {
        let (is_long, mut by_owner) = (sought.len() > IDS_PER_SHARE, BTreeMap::<_, Vec<_>>::new());
        sought.into_iter().for_each(|one| by_owner.entry(owner(&one)).or_default().push(one));
        let open = attempt.view.collections.get(&self.collection);
        let mut shares = BTreeMap::<ServerId, (usize, Vec<Points>)>::new();
        for (owner, own) in by_owner {
            let Some((partition, open)) = owner.zip(open) else {
                leased.unsure.extend(own.iter().map(|&(id, _)| id));
                continue;
            };
            let serving = open.layout.servers_of(partition);
            let usable = attempt.usable(partition, serving);
            // Only a voter can show an id to be absent.
            let is_lookup = own[0].1.is_none();
            let non_voters = attempt.api_view.metadata.non_voters(partition);
            for share in own.chunks(IDS_PER_SHARE) {
                let given = |server| shares.get(&server).filter(|_| is_long).map_or(0, |it| it.0);
                let cost = |server| (is_lookup && non_voters.contains(&server), given(server));
                match attempt.choose(&usable, cost) {
                    Some(server) => {
                        let (count, all) = shares.entry(server).or_default();
                        *count += share.len();
                        all.push(pack(partition, share));
                    }
                    None if serving.is_empty() => _ = leased.missing.insert(partition),
                    None => leased.unsure.extend(share.iter().map(|&(id, _)| id)),
                }
            }
        }
        let parts = shares.into_iter().map(|(server, (_, all))| attempt.open(server, step(all)));
        let mut parts = parts.collect::<Result<Vec<_>, _>>()?;
        let replies = attempt.take_step(&mut parts, None, Duration::MAX).await?;
        leased.unsure.extend(replies.iter().flat_map(|reply| unpack_keys(&reply.unsure)));
        Ok(replies)
    }
}

fn pack(partition: PartitionId, share: &[Sought]) -> Points {
    let places = share.iter().filter_map(|&(_, at)| at);
    let (addresses, revisions) = places.map(|at| (pack_address(at.address), at.revision)).unzip();
    let keys = pack_keys(share.iter().map(|&(id, _)| id));
    Points { partition: partition.0, keys, addresses, revisions }
}
