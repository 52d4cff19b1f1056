//! What the whole cluster agrees on: its servers, its collections, and where their partitions go.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_consensus::Incarnation;
use trellis_store::BlobId;
use trellis_types::format::{FormatVersion, Since};
use trellis_types::{CollectionId, LayoutVersion, PartitionId, PointSchema, Schema, ServerId};
use trellis_vector::LateFrame;

use crate::balance::TargetPlacement;
use crate::{Aliases, Build, ProposalTicket, Rejection};

/// How many servers keep each partition, if the cluster has that many.
pub const REPLICAS: usize = 3;

/// Every server has a copy of them. It is enough for a week of nightly exports from 64 machines.
const MAX_EXPORTED_PARTS: usize = 512;

/// The Raft group that orders changes to the metadata. No partition has this id.
pub const METADATA_GROUP: PartitionId = PartitionId(0);

/// The bootstrap server, and so the only one that can ever be alone.
pub const FIRST_SERVER: ServerId = ServerId(0);

/// Identifies a cluster. The bootstrap server draws it at random, so that two clusters never accept
/// each other's messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl std::str::FromStr for ClusterId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// Drawn at random when a cluster admits its second server, and never changed. A disk from before then can grow
/// into a second cluster with the same [`ClusterId`], but not with the same mark. It is zero if the cluster
/// grew before format 5.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryMark(pub u64);

/// The `host:port` at which others reach a server.
pub type Endpoint = Arc<str>;

/// One version of the cluster's metadata.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Metadata {
    pub cluster: ClusterId,
    /// Rises with every change, so of two copies the one with the higher version is newer.
    pub version: u64,
    /// The version that the log has reached. Servers go by [`Self::format`].
    pub(crate) format: FormatVersion,
    /// An operator has asked that `format` stay as it is.
    pub is_format_held: bool,
    pub settings: ClusterSettings,
    pub servers: BTreeMap<ServerId, ServerMetadata>,
    /// The servers that are being emptied, and will then be removed.
    pub draining: BTreeSet<ServerId>,
    /// The servers that should vote in [`METADATA_GROUP`]. The others hear of changes by gossip.
    pub voters: Vec<ServerId>,
    pub collections: BTreeMap<CollectionId, CollectionMetadata>,
    pub partitions: BTreeMap<PartitionId, PartitionMetadata>,
    /// Present while replicas are moving.
    pub target_placement: Option<Arc<TargetPlacement>>,
    /// The id of the next server to join. No id is used twice, so a removed server is never
    /// mistaken for a new one.
    pub(crate) next_server: ServerId,
    /// The id of the next collection or partition. They share one counter because both own blobs,
    /// which are named by their owner's number.
    pub(crate) next_id: u32,
    #[serde(with = "Since::<5>")]
    pub history: HistoryMark,
    #[serde(with = "Since::<7>")]
    pub aliases: Aliases,
    /// The removed servers that had certificates.
    #[serde(with = "Since::<8>")]
    pub removed: Vec<ServerMetadata>,
    /// Every server's disk is known to list the servers with lower ids than this.
    #[serde(with = "Since::<8>")]
    pub(crate) introduced_below: ServerId,
}

/// What an operator chooses for the whole cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSettings {
    /// A restarted server neither votes nor answers until every other server has confirmed that
    /// its disk is not an old one. By default it waits for them only for a while.
    pub require_witness: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServerMetadata {
    pub endpoint: Endpoint,
    pub zone: Option<String>,
    pub memory_bytes: u64,
    /// The number of its search threads.
    pub threads: u32,
    pub build: Build,
    /// Its TLS certificate, in DER.
    #[serde(with = "Since::<8>")]
    pub certificate: Option<Arc<[u8]>>,
    /// The last few that it had before, oldest first. Its machine may still have their keys.
    #[serde(with = "Since::<10>")]
    pub former_certificates: Vec<Arc<[u8]>>,
}

impl ServerMetadata {
    /// This description, with the certificates that the server has had by its `former` one.
    pub fn succeeding(self, former: &Self) -> Self {
        const MOST: usize = 8;
        let had = former.former_certificates.iter().chain(&former.certificate);
        let mut had =
            Vec::from_iter(had.filter(|&it| self.certificate.as_ref() != Some(it)).cloned());
        Self { former_certificates: had.split_off(had.len().saturating_sub(MOST)), ..self }
    }
}

/// What a collection's owner chooses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub name: String,
    pub schema: Schema,
    pub target_recall: f32,
    #[serde(with = "Since::<7>")]
    pub point_schema: PointSchema,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CollectionMetadata {
    pub name: String,
    pub schema: Schema,
    pub target_recall: f32,
    /// The request that began the collection's import. While this is set the name is reserved, but
    /// clients cannot see the collection.
    pub importer: Option<ProposalTicket>,
    /// Set once a drop has been requested. The collection keeps its name until the last of its
    /// partitions has been closed, because until then some server may still answer from it.
    pub is_dropping: bool,
    /// Absent until an import has divided the collection into partitions.
    pub layout: Option<Arc<StoredLayout>>,
    #[serde(with = "Since::<7>")]
    pub point_schema: PointSchema,
    /// Whether a field has been declared since the collection was created, so that a server may not know of it.
    #[serde(with = "Since::<8>")]
    pub has_later_fields: bool,
    /// Set if it is a sibling, which holds one vector of this other collection.
    #[serde(with = "Since::<9>")]
    pub head: Option<CollectionId>,
    /// When its last finished backup began, in seconds since 1970.
    #[serde(with = "Since::<9>")]
    pub last_backup_s: Option<u64>,
    /// The request that created it for an import by upserts. While this is set the collection is in service,
    /// so that it takes writes and grows, but its name stands for nothing. The import calls it `NAME@ID`.
    #[serde(with = "Since::<10>")]
    pub filler: Option<ProposalTicket>,
    /// The hashes of the latest parts of exports, oldest first, each with the attempt that wrote it.
    #[serde(with = "Since::<10>")]
    pub(crate) exported_parts: Vec<(u64, u64)>,
    /// Set if its first partition has given up choosing the frame.
    #[serde(with = "Since::<10>")]
    pub late_frame: Option<LateFrame>,
}

impl CollectionMetadata {
    /// A collection that has no partitions yet.
    pub fn new(Settings { name, schema, target_recall, point_schema }: Settings) -> Self {
        Self {
            name,
            schema,
            target_recall,
            point_schema,
            importer: None,
            is_dropping: false,
            layout: None,
            has_later_fields: false,
            head: None,
            last_backup_s: None,
            filler: None,
            exported_parts: Vec::new(),
            late_frame: None,
        }
    }

    /// Whether `next` is the next step in choosing a late frame. The choice is opened once, and made once.
    pub fn may_frame(&self, next: &LateFrame) -> bool {
        match (&self.late_frame, next) {
            (None, LateFrame::Open) => true,
            (Some(LateFrame::Open), LateFrame::Chosen(frame)) => {
                frame.is_well_formed(self.schema.dim)
            }
            _ => false,
        }
    }

    pub(crate) fn note_export(&mut self, part: u64, attempt: u64) -> Result<(), Rejection> {
        if let Some(&(_, first)) = self.exported_parts.iter().find(|&&(known, _)| known == part) {
            return if first == attempt { Ok(()) } else { Err(Rejection::NameTaken) };
        }
        if self.exported_parts.len() == MAX_EXPORTED_PARTS {
            self.exported_parts.remove(0);
        }
        self.exported_parts.push((part, attempt));
        Ok(())
    }

    /// The request of the import, in bulk or by upserts, that has yet to publish the collection.
    pub fn reserved_by(&self) -> Option<ProposalTicket> {
        self.importer.or(self.filler)
    }

    /// Whether the collection is in service: neither being imported nor being dropped.
    pub fn is_visible(&self) -> bool {
        self.importer.is_none() && !self.is_dropping
    }
}

/// How a collection is divided into cells and partitions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredLayout {
    /// The blob that holds the router. It is absent if the collection has a single cell.
    pub router: Option<BlobId>,
    /// The partition of every cell, if the router does not give that: if there is none, or it is from
    /// before format 7.
    pub owners: Vec<PartitionId>,
    /// Every partition, oldest first.
    pub partitions: Vec<PartitionId>,
    /// How many partitions the first generation had.
    pub first_partitions: usize,
    pub version: LayoutVersion,
    /// The previous generation. It is present unless the phase is stable.
    pub former: Option<StoredFormerLayout>,
}

/// The generation that a collection is leaving.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredFormerLayout {
    pub router: Option<BlobId>,
    /// How many partitions that generation had. They are the first so many of the current layout's.
    pub partitions: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartitionMetadata {
    pub collection: CollectionId,
    /// The servers that should hold the replicas, with the preferred leader first. The partition's
    /// Raft group changes its membership to match. While a replica moves there is a fourth server,
    /// the receiver, which is last and has no vote yet.
    pub placement: Vec<ServerId>,
    /// Servers with an extra replica that only answers searches, oldest first.
    pub read_replicas: Vec<ServerId>,
    /// Absent until an import has built the partition.
    pub origin: Option<Arc<PartitionOrigin>>,
    /// The memory that an import expects each replica to take. It stands for the partition's size
    /// until a server reports that.
    #[serde(with = "Since::<4>")]
    pub expected_bytes: u64,
    /// The servers that are to have [standing](crate::standing) read replicas. Each joins `read_replicas` in its turn.
    #[serde(with = "Since::<9>")]
    pub standing: Vec<ServerId>,
}

impl PartitionMetadata {
    pub(crate) fn voters(&self) -> &[ServerId] {
        &self.placement[..self.placement.len().min(REPLICAS)]
    }

    /// Every server that should have a replica, with a vote or without.
    pub fn holders(&self) -> impl Iterator<Item = ServerId> {
        self.placement.iter().chain(&self.read_replicas).copied()
    }
}

/// How a partition's Raft group begins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartitionOrigin {
    /// The group's first voters. A server that has since lost its disk has another incarnation, and
    /// so cannot create the group a second time from its initial state.
    pub initial_members: Vec<(ServerId, Incarnation)>,
    /// The manifest of the group's first checkpoint. It is empty for a partition with no vectors.
    pub manifest: Bytes,
    /// The server that wrote the checkpoint's blobs.
    pub builder: ServerId,
    /// How often the partition has lost all of its replicas, and been founded again with no vectors.
    #[serde(with = "Since::<4>")]
    pub losses: u32,
}

impl Metadata {
    /// The metadata of a new cluster, and the id of its bootstrap server.
    pub fn found(cluster: ClusterId, bootstrap_server: ServerMetadata) -> (Self, ServerId) {
        let id = FIRST_SERVER;
        let metadata = Self {
            cluster,
            version: 0,
            format: bootstrap_server.build.newest_format(),
            is_format_held: false,
            settings: ClusterSettings::default(),
            servers: BTreeMap::from([(id, bootstrap_server)]),
            draining: BTreeSet::new(),
            voters: vec![id],
            collections: BTreeMap::new(),
            partitions: BTreeMap::new(),
            target_placement: None,
            next_server: ServerId(id.0 + 1),
            next_id: METADATA_GROUP.0 + 1,
            history: HistoryMark::default(),
            aliases: Aliases::default(),
            removed: Vec::new(),
            introduced_below: ServerId::default(),
        };
        (metadata, id)
    }

    /// The collection that is in service under this name.
    pub fn collection_named(&self, name: &str) -> Option<(CollectionId, &CollectionMetadata)> {
        self.published_as(name).filter(|(_, collection)| collection.is_visible())
    }

    pub fn visible_collections(&self) -> impl Iterator<Item = (CollectionId, &CollectionMetadata)> {
        self.published_collections().filter(|(_, collection)| collection.is_visible())
    }

    /// The collection that this name stands for, even if it is being dropped.
    pub fn published_as(&self, name: &str) -> Option<(CollectionId, &CollectionMetadata)> {
        let pinned = CollectionId::pinned_by(name);
        let mut heads = self.published_collections().filter(|(_, it)| it.head.is_none());
        heads.find(|&(id, collection)| match pinned {
            Some(("", wanted)) => id == wanted && collection.filler.is_none(),
            Some((name, wanted)) => id == wanted && name == collection.name,
            None => collection.name == name && collection.filler.is_none(),
        })
    }

    /// The published collections that are neither siblings nor being filled by an import.
    pub fn named_collections(&self) -> impl Iterator<Item = (CollectionId, &CollectionMetadata)> {
        self.published_collections().filter(|(_, it)| it.head.is_none() && it.filler.is_none())
    }

    /// The collections that exist as far as clients are concerned, even those being dropped.
    pub fn published_collections(
        &self,
    ) -> impl Iterator<Item = (CollectionId, &CollectionMetadata)> {
        self.collections.iter().filter(|(_, c)| c.importer.is_none()).map(|(&id, c)| (id, c))
    }

    /// A collection's partitions. If it is being dropped, these are only the ones not yet closed.
    pub fn partitions_of(&self, collection: CollectionId) -> impl Iterator<Item = PartitionId> {
        let own = self.partitions.iter().filter(move |(_, p)| p.collection == collection);
        own.map(|(&id, _)| id)
    }

    pub fn dropping_collections(
        &self,
    ) -> impl Iterator<Item = (CollectionId, &CollectionMetadata)> {
        self.published_collections().filter(|(_, collection)| collection.is_dropping)
    }

    pub fn server_at(&self, endpoint: &str) -> Option<ServerId> {
        self.servers.iter().find(|(_, server)| *server.endpoint == *endpoint).map(|(&id, _)| id)
    }

    pub fn staying_servers(&self) -> impl Iterator<Item = ServerId> {
        self.servers.keys().copied().filter(|server| !self.draining.contains(server))
    }

    /// Whether a server has been removed for good. It is `false` for a server that joined after
    /// this version of the metadata.
    pub fn has_removed(&self, server: ServerId) -> bool {
        server < self.next_server && !self.servers.contains_key(&server)
    }

    /// Whether a server is in any placement, is a read replica, or is driving an import.
    pub(crate) fn needs(&self, server: ServerId) -> bool {
        let mut importers = self.collections.values().filter_map(CollectionMetadata::reserved_by);
        self.groups().any(|group| {
            self.placement(group).contains(&server) || self.read_replicas(group).contains(&server)
        }) || importers.any(|ticket| ticket.server == server)
    }

    /// How many replicas of partitions are placed on a server.
    pub fn replicas_on(&self, server: ServerId) -> usize {
        self.partitions.values().filter(|partition| partition.placement.contains(&server)).count()
    }

    /// The partitions that have one replica on its way from one server to another.
    pub fn moving_partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.partitions.iter().filter(|(_, p)| p.placement.len() > REPLICAS).map(|(&id, _)| id)
    }

    /// How many replicas are still on servers where the target placement does not want them.
    pub fn moves_left(&self) -> usize {
        let misplaced = |(&id, wanted): (&PartitionId, &Vec<ServerId>)| {
            self.placement(id).iter().filter(|server| !wanted.contains(server)).count()
        };
        self.target_placement.iter().flat_map(|target| &target.placements).map(misplaced).sum()
    }

    /// Where the replicas of a partition, or of the metadata itself, should be.
    pub fn placement(&self, group: PartitionId) -> &[ServerId] {
        match self.partitions.get(&group) {
            Some(partition) => &partition.placement,
            None if group == METADATA_GROUP => &self.voters,
            None => &[],
        }
    }

    /// The servers that should vote in a group: its placement, without a replica that is arriving.
    pub fn voters(&self, group: PartitionId) -> &[ServerId] {
        self.partitions.get(&group).map_or_else(|| self.placement(group), PartitionMetadata::voters)
    }

    /// The servers that should hold a replica without a vote: one that is arriving, and the read
    /// replicas.
    pub fn non_voters(&self, group: PartitionId) -> Vec<ServerId> {
        let holders = self.partitions.get(&group).into_iter().flat_map(PartitionMetadata::holders);
        holders.skip(self.voters(group).len()).collect()
    }

    pub fn read_replicas(&self, group: PartitionId) -> &[ServerId] {
        self.partitions.get(&group).map_or(&[], |partition| &partition.read_replicas)
    }

    /// Every Raft group: the metadata's, then the partitions'.
    pub fn groups(&self) -> impl Iterator<Item = PartitionId> {
        std::iter::once(METADATA_GROUP).chain(self.partitions.keys().copied())
    }

    /// The owner of the blob that holds a collection's router.
    pub fn router_owner(collection: CollectionId) -> PartitionId {
        PartitionId(collection.0)
    }

    /// Whether a partition, or a collection that owns blobs, has been dropped for good. It is
    /// `false` for one that was created after this version of the metadata.
    pub fn is_dropped(&self, owner: PartitionId) -> bool {
        (METADATA_GROUP.0 + 1..self.next_id).contains(&owner.0)
            && !self.partitions.contains_key(&owner)
            && !self.collections.contains_key(&CollectionId(owner.0))
    }
}
