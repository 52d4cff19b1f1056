//! The changes that can be made to the metadata, and what each does to it.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_store::BlobId;
use trellis_types::format::FormatVersion;
use trellis_types::{CollectionId, FieldChanges, LayoutVersion, MAX_FIELDS, PartitionId, ServerId};
use trellis_vector::LateFrame;

use crate::aliases::MAX_ALIASES;
use crate::balance::TargetPlacement;
use crate::planner::{MAX_METADATA_VOTERS, spread_leaders};
use crate::standing::Choice;
use crate::{
    AliasChanges, AliasSwitch, ClusterSettings, CollectionMetadata, Generation, HistoryMark,
    METADATA_GROUP, Metadata, PartitionMetadata, PartitionOrigin, REPLICAS, Resumption,
    ServerMetadata, Settings, StoredLayout,
};

/// Identifies one request for a change. A retry carries the same ticket, so it is applied only
/// once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProposalTicket {
    pub server: ServerId,
    /// Counts up from a number drawn at random each time the server starts.
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MetadataCommand {
    /// Adds a new server, unless one is already registered at its endpoint.
    Admit(ServerMetadata),
    /// Replaces a known server's description, after it has restarted with other settings or another
    /// build.
    Describe(ServerId, ServerMetadata),
    /// Creates an empty collection of one partition.
    Create { settings: Settings, placement: Vec<ServerId>, origin: PartitionOrigin },
    /// Begins to delete a collection. Its partitions' leaders then close them.
    Drop(CollectionId),
    /// Removes partitions that have been closed. Removing a collection's last partition also
    /// removes the collection, and frees its name.
    Closed(Vec<PartitionId>),
    /// Ends a drop without waiting for the remaining partitions to close. An operator asks for
    /// this, and thereby asserts that they will never serve again.
    Forget(CollectionId),
    /// Begins an import by reserving the collection's name.
    Reserve(Settings),
    /// Divides a collection that is being imported into partitions. For each cell, the router gives
    /// the index in `placements` of that cell's partition. Before format 7, `owners` did.
    LayOut {
        collection: CollectionId,
        router: BlobId,
        owners: Vec<u32>,
        placements: Vec<Vec<ServerId>>,
    },
    /// Records an imported partition's first checkpoint and initial members.
    Attach(PartitionId, PartitionOrigin),
    /// Ends an import by making its collection visible to clients.
    Publish(CollectionId),
    /// Ends an import by deleting its collection, unless it has been published.
    Abort(CollectionId),
    /// Begins a collection's next generation, if the collection is still at the given layout
    /// version, from which the generation was planned.
    Prepare(CollectionId, LayoutVersion, Generation),
    /// Moves a collection on to its next layout version, if it is still at the given one.
    Advance(CollectionId, LayoutVersion),
    /// Changes a group's placement to `to`, if it is still `from`, for which the change was
    /// planned.
    Place { group: PartitionId, from: Vec<ServerId>, to: Vec<ServerId> },
    /// Gives a partition a replica that answers searches, but has no vote.
    AddReadReplica(PartitionId, ServerId),
    /// Takes such a replica away again.
    RetireReadReplica(PartitionId, ServerId),
    /// Sets the target placement that replicas move towards, or clears it with `None`.
    Aim(Option<TargetPlacement>),
    /// Marks a server to be emptied and removed. This succeeds too if the server is already
    /// draining, or has been removed.
    Drain(ServerId),
    /// Removes a drained server from the cluster.
    Remove(ServerId),
    /// Replaces the cluster's settings.
    Configure(ClusterSettings),
    /// Raises the cluster's format version, if the given one is the newest that every member can
    /// read.
    Finalize(FormatVersion),
    /// With `true`, forbids raising the format version. With `false`, allows it again.
    HoldFormat(bool),
    /// The first command after the metadata's group has been revived. Since format 4.
    Resume(Resumption),
    /// Sets memory aside for the replicas of partitions that are being imported. Since format 4.
    Expect(Vec<(PartitionId, u64)>),
    /// Gives a new origin to a partition that has lost all of its replicas. Since format 4.
    Refound(PartitionId, PartitionOrigin),
    /// Changes a collection's target recall, if one is given, and its fields. Since format 7.
    Alter(CollectionId, Option<f32>, FieldChanges),
    /// Begins to create, switch or remove aliases, all at once. Since format 7.
    SwitchAliases(AliasChanges),
    /// Records that these partitions have raised their fences to this version. Since format 7.
    Fenced(u64, Vec<PartitionId>),
    /// As `Create`, but fails if the name is taken, whatever the settings. Since format 8.
    CreateNew { settings: Settings, placement: Vec<ServerId>, origin: PartitionOrigin },
    /// As `SwitchAliases`, if each `assumed` alias stands for that collection. Since format 8.
    SwitchAliasesIf { assumed: AliasChanges, changes: AliasChanges },
    /// As `Alter`, and has every partition raise its fence if a field is declared. Since format 8.
    Declare(CollectionId, Option<f32>, FieldChanges),
    /// Records that every server's disk lists the servers with lower ids than this. Since format 8.
    Introduced(ServerId),
    /// As `Drop`, but fails if an alias stands for the collection, or is about to. Since format 9.
    DropUnaliased(CollectionId),
    /// Chooses a collection's standing read replicas. Since format 9.
    Stand(CollectionId, Choice),
    /// Lets a collection have points that lack the vector of its own graph. Since format 9.
    AllowBare(CollectionId),
    /// Records that a backup has finished, which began so many seconds after 1970. Since format 9.
    BackedUp(CollectionId, u64),
    /// As `CreateNew`, for an import by upserts. The name is only reserved until `Publish`. Since format 10.
    CreateHidden { settings: Settings, placement: Vec<ServerId>, origin: PartitionOrigin },
    /// Records the hash of an export's `part`, and fails if another `attempt` has. Since format 10.
    Exported { collection: CollectionId, part: u64, attempt: u64 },
    /// As `Declare`, but any change raises the fences, since a stale copy would describe the collection wrongly
    /// and read filters by a field that is gone. Since format 10.
    Redefine(CollectionId, Option<f32>, FieldChanges),
    /// Opens the choice of a collection's frame, or makes it. Since format 10.
    FrameLate(CollectionId, LateFrame),
}

impl MetadataCommand {
    /// The collection that it begins to delete, if any.
    pub fn dropped(&self) -> Option<CollectionId> {
        if let Self::Drop(id) | Self::DropUnaliased(id) = *self { Some(id) } else { None }
    }
}

/// The result of a command. On success it names the collection that the command concerned, if any.
pub type CommandOutcome = Result<Option<CollectionId>>;

pub(crate) type Result<T> = std::result::Result<T, Rejection>;

/// Why a command changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("there is no such collection")]
    NoSuchCollection,
    #[error("the name is taken")]
    NameTaken,
    #[error("the collection of that name is being deleted; try again when it is gone")]
    BeingDropped,
    #[error("the step does not follow from those before it")]
    OutOfOrder,
    #[error("a placement is empty, or names a server twice or one that is unknown")]
    BadPlacement,
    #[error("the cluster has no server with that id; `trellis status` lists them")]
    NoSuchServer,
    #[error("fewer than three servers would be left to keep three copies; add a server first")]
    TooFewServers,
    #[error(
        "its replicas could not leave without weakening their spread over zones; add a server to \
         its zone, or to a new one, first"
    )]
    TooFewZones,
    #[error("a collection may declare at most {MAX_FIELDS} `fields`; remove one with null")]
    TooManyFields,
    #[error("the alias is still being switched; try again, and see `trellis status` if that lasts")]
    BeingSwitched,
    #[error("a cluster may have at most {MAX_ALIASES} aliases; delete some")]
    TooManyAliases,
    #[error("an alias stands for the collection; first switch the alias, or remove it")]
    HasAlias,
}

impl Metadata {
    pub(crate) fn apply(
        &mut self,
        ticket: ProposalTicket,
        command: MetadataCommand,
    ) -> CommandOutcome {
        use MetadataCommand::*;
        let mut collection = match command {
            Drop(id)
            | DropUnaliased(id)
            | Forget(id)
            | Publish(id)
            | Abort(id)
            | Prepare(id, ..)
            | Advance(id, _) => Some(id),
            LayOut { collection, .. }
            | Alter(collection, ..)
            | Declare(collection, ..)
            | Redefine(collection, ..) => Some(collection),
            _ => None,
        };
        match command {
            Admit(server) if server.build.reads(self.format_with(&server.build)) => {
                self.format = self.format_with(&server.build);
                self.admit(ticket, server)
            }
            Admit(_) => return Err(Rejection::OutOfOrder),
            Describe(id, server) => {
                let format = self.format_with(&server.build);
                *self.servers.get_mut(&id).ok_or(Rejection::OutOfOrder)? = server;
                self.format = format;
            }
            CreateNew { settings, .. } if self.collection_named(&settings.name).is_some() => {
                return Err(Rejection::NameTaken);
            }
            Create { settings, placement, origin } | CreateNew { settings, placement, origin } => {
                collection = Some(self.create(settings, placement, origin)?)
            }
            CreateHidden { settings, placement, origin } => {
                let id = self.create_family(settings, placement, origin)?;
                self.collection_mut(id)?.filler = Some(ticket);
                collection = Some(id)
            }
            DropUnaliased(id) if self.lasting_alias_of(id).is_some() => {
                return Err(Rejection::HasAlias);
            }
            Drop(id) | DropUnaliased(id) => self.begin_drop(id)?,
            AllowBare(id) => self.visible_collection_mut(id)?.point_schema.has_bare = true,
            BackedUp(id, began_s) => self.visible_collection_mut(id)?.last_backup_s = Some(began_s),
            Exported { collection, part, attempt } => {
                self.visible_collection_mut(collection)?.note_export(part, attempt)?
            }
            FrameLate(id, next) => {
                let collection = self.visible_collection_mut(id)?;
                if !collection.may_frame(&next) {
                    return Err(Rejection::OutOfOrder);
                }
                collection.late_frame = Some(next);
            }
            Closed(partitions) => partitions.into_iter().for_each(|id| self.remove_closed(id)),
            Forget(id) => self.remove(id, |collection| collection.is_dropping)?,
            Reserve(settings) => collection = Some(self.add(settings, Some(ticket))?),
            LayOut { collection, router, owners, placements } => {
                self.lay_out(collection, Some(router), &owners, placements)?;
            }
            Attach(partition, origin) => collection = Some(self.attach(partition, origin)?),
            Publish(id) => self.publish(id)?,
            Abort(id) => self.remove(id, |collection| collection.reserved_by().is_some())?,
            Prepare(id, from, generation) => self.prepare(id, from, generation)?,
            Advance(id, from) => self.advance(id, from)?,
            Place { group, from, to } => self.place(group, &from, to)?,
            AddReadReplica(partition, server) => {
                let holders = self.partition_mut(partition)?.holders();
                let holders: Vec<_> = holders.chain([server]).collect();
                self.check_placement(&holders)?;
                self.partition_mut(partition)?.read_replicas.push(server);
            }
            RetireReadReplica(partition, server) => {
                self.partition_mut(partition)?.read_replicas.retain(|&other| other != server)
            }
            Stand(id, choice) => self.stand(id, &choice)?,
            Aim(target) => {
                let mut placements = target.iter().flat_map(|target| target.placements.values());
                placements.try_for_each(|placement| self.check_placement(placement))?;
                self.target_placement = target.map(Arc::new);
            }
            Drain(server) => self.drain(server)?,
            Remove(server) => {
                if self.needs(server) || !self.draining.remove(&server) {
                    return Err(Rejection::OutOfOrder);
                }
                let removed = self.servers.remove(&server);
                self.removed.extend(removed.filter(|server| server.certificate.is_some()));
            }
            Introduced(below) => self.introduced_below = self.introduced_below.max(below),
            Expect(sizes) => {
                sizes.iter().try_for_each(|&(id, _)| self.partition_mut(id).map(drop))?;
                for (id, bytes) in sizes {
                    self.partition_mut(id)?.expected_bytes = bytes;
                }
            }
            Finalize(format) => self.finalize(format)?,
            HoldFormat(is_held) => self.is_format_held = is_held,
            Configure(settings) => self.settings = settings,
            Resume(resumption) => self.resume(resumption)?,
            Refound(id, origin) => self.refound(id, origin)?,
            Alter(id, target_recall, changes) => self.alter(id, target_recall, changes)?,
            Declare(id, target_recall, changes) => {
                self.declare(ticket, id, (target_recall, changes), false)?
            }
            Redefine(id, target_recall, changes) => {
                self.declare(ticket, id, (target_recall, changes), true)?
            }
            SwitchAliases(changes) => self.begin_switch(ticket, changes)?,
            SwitchAliasesIf { assumed, changes } => {
                self.aliases.check(&assumed)?;
                self.begin_switch(ticket, changes)?
            }
            Fenced(version, partitions) => self.note_fenced(version, &partitions),
        }
        self.end_switches();
        self.version += 1;
        Ok(collection)
    }

    fn admit(&mut self, ticket: ProposalTicket, server: ServerMetadata) {
        if self.server_at(&server.endpoint).is_some() {
            return;
        }
        // The format is part of the replicated state here, so all voters agree on it.
        if self.servers.len() == 1 && self.format >= FormatVersion::FURTHER_SAFEGUARDS {
            self.history = HistoryMark(ticket.number.max(1));
        }
        let id = self.next_server;
        self.next_server.0 += 1;
        self.servers.insert(id, server);
        if self.voters.len() < MAX_METADATA_VOTERS {
            self.voters.push(id);
        }
    }

    fn drain(&mut self, server: ServerId) -> Result<()> {
        if self.has_removed(server) {
            return Ok(());
        }
        if !self.servers.contains_key(&server) {
            return Err(Rejection::NoSuchServer);
        }
        let staying: Vec<_> = self.staying_servers().filter(|&other| other != server).collect();
        if staying.len() < REPLICAS {
            return Err(Rejection::TooFewServers);
        }
        if !self.draining.contains(&server) && !self.can_keep_spread_on(&staying) {
            return Err(Rejection::TooFewZones);
        }
        self.draining.insert(server);
        Ok(())
    }

    fn create(
        &mut self,
        settings: Settings,
        placement: Vec<ServerId>,
        origin: PartitionOrigin,
    ) -> Result<CollectionId> {
        if let Some((id, existing)) = self.collection_named(&settings.name)
            && (existing.schema, existing.target_recall, &existing.point_schema)
                == (settings.schema, settings.target_recall, &settings.point_schema)
        {
            return Ok(id);
        }
        self.create_family(settings, placement, origin)
    }

    fn create_family(
        &mut self,
        settings: Settings,
        placement: Vec<ServerId>,
        origin: PartitionOrigin,
    ) -> Result<CollectionId> {
        self.check_placement(&placement)?;
        let id = self.create_alone(settings, placement.clone(), origin.clone())?;
        self.create_siblings(id, &placement, &origin).map(|()| id)
    }

    pub(crate) fn create_alone(
        &mut self,
        settings: Settings,
        placement: Vec<ServerId>,
        origin: PartitionOrigin,
    ) -> Result<CollectionId> {
        let id = self.add(settings, None)?;
        let partitions = self.lay_out(id, None, &[0], vec![placement])?;
        self.attach(partitions[0], origin)
    }

    fn alter(
        &mut self,
        id: CollectionId,
        target_recall: Option<f32>,
        changes: FieldChanges,
    ) -> Result<()> {
        let collection = self.visible_collection_mut(id)?;
        let mut fields = collection.point_schema.fields.clone();
        fields.retain(|path, _| !changes.contains_key(path));
        fields.extend(changes.into_iter().filter_map(|(path, kind)| Some((path, kind?))));
        if fields.len() > MAX_FIELDS {
            return Err(Rejection::TooManyFields);
        }
        for id in self.family(id) {
            let collection = self.collection_mut(id)?;
            collection.point_schema.fields = fields.clone();
            collection.target_recall = target_recall.unwrap_or(collection.target_recall);
        }
        Ok(())
    }

    /// The partitions are fenced as by a switch of no alias.
    fn declare(
        &mut self,
        ticket: ProposalTicket,
        id: CollectionId,
        (target_recall, changes): (Option<f32>, FieldChanges),
        fences_any: bool,
    ) -> Result<()> {
        let collection = self.visible_collection_mut(id)?;
        let fields = &collection.point_schema.fields;
        let differs = |(path, kind): (_, &Option<_>)| fields.get(path) != kind.as_ref();
        let is_new = changes.iter().filter(|(_, kind)| kind.is_some()).any(differs);
        let is_changed = changes.iter().any(differs)
            || target_recall.is_some_and(|target| target != collection.target_recall);
        let unfenced = BTreeSet::from_iter(self.partitions_of(id));
        let switches = &self.aliases.switches;
        // A call that repeats an unfinished one must wait too.
        let is_unfinished = switches
            .values()
            .any(|one| one.changes.is_empty() && !one.unfenced.is_disjoint(&unfenced));
        let declares = is_new || is_unfinished && changes.values().any(Option::is_some);
        let must_fence = declares || fences_any && (is_changed || is_unfinished);
        if must_fence && switches.len() >= MAX_ALIASES {
            return Err(Rejection::BeingSwitched);
        }
        self.alter(id, target_recall, changes)?;
        if must_fence {
            self.collection_mut(id)?.has_later_fields |= declares;
            let switch = AliasSwitch { ticket, changes: AliasChanges::new(), unfenced };
            self.aliases.switches.insert(self.version + 1, switch);
        }
        Ok(())
    }

    fn add(
        &mut self,
        settings: Settings,
        importer: Option<ProposalTicket>,
    ) -> Result<CollectionId> {
        match self.collections.values().find(|holder| holder.name == settings.name) {
            Some(holder) if holder.is_dropping => return Err(Rejection::BeingDropped),
            Some(_) => return Err(Rejection::NameTaken),
            None if self.aliases.takes(&settings.name) => return Err(Rejection::NameTaken),
            None => {}
        }
        let id = CollectionId(self.take_id());
        let collection = CollectionMetadata { importer, ..CollectionMetadata::new(settings) };
        self.collections.insert(id, collection);
        Ok(id)
    }

    fn lay_out(
        &mut self,
        collection: CollectionId,
        router: Option<BlobId>,
        owners: &[u32],
        placements: Vec<Vec<ServerId>>,
    ) -> Result<Vec<PartitionId>> {
        if self.collection_mut(collection)?.layout.is_some() {
            return Err(Rejection::OutOfOrder);
        }
        if placements.is_empty() || owners.iter().any(|&owner| owner as usize >= placements.len()) {
            return Err(Rejection::BadPlacement);
        }
        placements.iter().try_for_each(|placement| self.check_placement(placement))?;

        let add = |placement| self.add_partition(collection, placement, None);
        let partitions: Vec<_> = placements.into_iter().map(add).collect();
        spread_leaders(&mut self.partitions);
        let owners = owners.iter().map(|&owner| partitions[owner as usize]).collect();
        let layout = StoredLayout {
            router,
            owners,
            partitions: partitions.clone(),
            first_partitions: partitions.len(),
            version: LayoutVersion::default(),
            former: None,
        };
        self.collection_mut(collection)?.layout = Some(Arc::new(layout));
        Ok(partitions)
    }

    fn attach(&mut self, id: PartitionId, origin: PartitionOrigin) -> Result<CollectionId> {
        let partition = self.partitions.get_mut(&id).ok_or(Rejection::NoSuchCollection)?;
        if partition.origin.is_some() {
            return Err(Rejection::OutOfOrder);
        }
        partition.origin = Some(Arc::new(origin));
        Ok(partition.collection)
    }

    fn publish(&mut self, id: CollectionId) -> Result<()> {
        let unbuilt = self.partitions.values().any(|p| p.collection == id && p.origin.is_none());
        let collection = self.collection_mut(id)?;
        if unbuilt || collection.layout.is_none() {
            return Err(Rejection::OutOfOrder);
        }
        (collection.importer, collection.filler) = (None, None);
        Ok(())
    }

    fn place(&mut self, group: PartitionId, from: &[ServerId], to: Vec<ServerId>) -> Result<()> {
        self.check_placement(&to)?;
        // Spreading leaders may have reordered the placement since the plan was made.
        if BTreeSet::from_iter(self.placement(group)) != BTreeSet::from_iter(from) {
            return Err(Rejection::OutOfOrder);
        }
        if group == METADATA_GROUP {
            self.voters = to;
        } else {
            let partition = self.partition_mut(group)?;
            partition.read_replicas.retain(|server| !to.contains(server));
            partition.standing.retain(|server| !to.contains(server));
            partition.placement = to;
            spread_leaders(&mut self.partitions);
        }
        Ok(())
    }

    fn remove_closed(&mut self, id: PartitionId) {
        let owner = self.partitions.get(&id).map(|partition| partition.collection);
        let Some(collection) = owner.filter(|owner| self.collections[owner].is_dropping) else {
            return;
        };
        self.partitions.remove(&id);
        self.remove_if_closed(self.head_of(collection));
    }

    /// Removes a collection and its partitions, provided that it `may_go`.
    fn remove(&mut self, id: CollectionId, may_go: fn(&CollectionMetadata) -> bool) -> Result<()> {
        if !may_go(self.collection_mut(id)?) {
            return Err(Rejection::OutOfOrder);
        }
        for id in self.family(id) {
            self.collections.remove(&id);
            self.partitions.retain(|_, partition| partition.collection != id);
        }
        Ok(())
    }

    pub(crate) fn check_placement(&self, placement: &[ServerId]) -> Result<()> {
        let known: BTreeSet<_> =
            placement.iter().filter(|s| self.servers.contains_key(s)).collect();
        if placement.is_empty() || known.len() < placement.len() {
            return Err(Rejection::BadPlacement);
        }
        Ok(())
    }

    pub(crate) fn visible_collection_mut(
        &mut self,
        id: CollectionId,
    ) -> Result<&mut CollectionMetadata> {
        let visible = self.collections.get_mut(&id).filter(|collection| collection.is_visible());
        visible.ok_or(Rejection::NoSuchCollection)
    }

    pub(crate) fn collection_mut(&mut self, id: CollectionId) -> Result<&mut CollectionMetadata> {
        self.collections.get_mut(&id).ok_or(Rejection::NoSuchCollection)
    }

    pub(crate) fn partition_mut(&mut self, id: PartitionId) -> Result<&mut PartitionMetadata> {
        self.partitions.get_mut(&id).ok_or(Rejection::NoSuchCollection)
    }

    pub(crate) fn add_partition(
        &mut self,
        collection: CollectionId,
        placement: Vec<ServerId>,
        origin: Option<Arc<PartitionOrigin>>,
    ) -> PartitionId {
        let id = PartitionId(self.take_id());
        let (read_replicas, standing) = Default::default();
        self.partitions.insert(
            id,
            PartitionMetadata {
                collection,
                placement,
                read_replicas,
                origin,
                expected_bytes: 0,
                standing,
            },
        );
        id
    }

    fn take_id(&mut self) -> u32 {
        self.next_id += 1;
        self.next_id - 1
    }
}
