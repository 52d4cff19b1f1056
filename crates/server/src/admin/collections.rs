//! The calls on collections, and how every other call finds the collection that it names.
//!
//! This server's copy of the metadata may be stale, and one rule keeps that harmless: **the copy
//! may accept a request, but never answers one.** An accepted request goes to the collection's
//! partitions, which reject it if the collection has been dropped. Any reply that would rest on the
//! metadata alone, such as a 404 or a complaint about a vector's length, waits for a linearizable
//! lookup. So do most calls through an [alias](super::aliases).

use std::time::Duration;

use trellis_api::{
    Collection, CollectionList, CollectionSettings, CollectionUpdate, Error, ErrorCode, Result,
    validate_name, validate_reference,
};
use trellis_cluster::{CollectionMetadata as Stored, MetadataCommand, Rejection, Settings};
use trellis_node::{PartitionStatus, Status};
use trellis_types::format::FormatVersion;
use trellis_types::timing::LOOKUP_TIMEOUT;
use trellis_types::{CollectionId, IdType};

use crate::gateway::Call;
use crate::gateway::access::{check_meaning, check_scope, listable, no_such_collection};
use crate::gateway::target::note_target;
use crate::handle::from_node;
use crate::service::{Service, about};

impl Service {
    pub async fn create_collection(
        &self,
        name: &str,
        settings: CollectionSettings,
    ) -> Result<Collection> {
        self.create(name, settings, false).await
    }

    /// Of several calls with one name, only one succeeds.
    pub async fn create_new_collection(
        &self,
        name: &str,
        settings: CollectionSettings,
    ) -> Result<Collection> {
        self.create(name, settings, true).await
    }

    async fn create(
        &self,
        name: &str,
        settings: CollectionSettings,
        must_be_new: bool,
    ) -> Result<Collection> {
        validate_name(name)?;
        check_scope(name)?;
        settings.validate()?;
        if !settings.is_plain() {
            self.handle
                .require_format(FormatVersion::EVIDENCE, "vectors can be named or optional")?;
        }
        let (schema, target_recall) = (settings.schema(), settings.target_recall);
        let settings = Settings {
            name: name.to_owned(),
            schema,
            target_recall,
            point_schema: settings.point_schema(),
        };
        let wanted = Stored::new(settings.clone());
        let id = match self.handle.create_collection(settings, must_be_new).await {
            // The command also compares `has_bare`, which a write may have set since, and which no client chose.
            // With string ids that holds even of a collection's only vector.
            Err(error) if error.code == ErrorCode::AlreadyExists && !must_be_new => {
                let metadata = self.handle.look_up(Some(name), LOOKUP_TIMEOUT).await?;
                let existing = metadata.collection_named(name);
                let is_wanted = |(_, it): &(_, &Stored)| {
                    let mut points = wanted.point_schema.clone();
                    points.has_bare |= it.point_schema.has_bare && points.id_type == IdType::String;
                    settings_of(it) == CollectionSettings::of(schema, target_recall, &points)
                };
                existing.filter(is_wanted).ok_or(error)?.0
            }
            created => created.map_err(about(name))?,
        };
        Ok(self.describe_changed(id, wanted).await)
    }

    pub async fn collection(&self, name: &str) -> Result<Collection> {
        let (id, stored) = self.look_up(name, LOOKUP_TIMEOUT).await?;
        let status = self.handle.status().await?;
        Ok(self.describe(id, &stored, Some(&status)))
    }

    pub async fn update_collection(
        &self,
        name: &str,
        update: CollectionUpdate,
    ) -> Result<Collection> {
        update.validate()?;
        let (id, former) = self.look_up_in_service(name, LOOKUP_TIMEOUT).await?;
        let declared = update.fields.iter().filter_map(|(path, &kind)| Some((path.clone(), kind?)));
        self.handle.check_fields(&declared.collect())?;
        let command = match self.handle.metadata()?.format() < FormatVersion::WHOLE_WRITES {
            true => MetadataCommand::Declare(id, update.target_recall, update.fields),
            false => MetadataCommand::Redefine(id, update.target_recall, update.fields),
        };
        self.handle.change_everywhere(command).await.map_err(about(name))?;
        Ok(self.describe_changed(id, former).await)
    }

    /// For each of a collection's fields, how many points have a value of it. Partitions that are still building
    /// their columns are given `patience`, and then left out.
    pub async fn field_counts(&self, of: &Collection, patience: Duration) -> Result<Vec<u64>> {
        let mut sums = vec![0; of.fields.len()];
        if sums.is_empty() || self.handle.metadata()?.format() < FormatVersion::EVIDENCE {
            return Ok(vec![of.count; sums.len()]);
        }
        let columns = of.settings().point_schema().columns().len();
        let add_up = |status: &Status| {
            let own = status.partitions.iter().filter(|partition| partition.collection.0 == of.id);
            let (built, building): (Vec<_>, Vec<_>) =
                own.map(|own| &own.figures.field_counts).partition(|it| it.len() == columns);
            sums = (0..sums.len()).map(|at| built.iter().map(|counts| counts[at]).sum()).collect();
            building.is_empty().then_some(())
        };
        self.handle.poll_status(patience, add_up).await;
        Ok(sums)
    }

    /// A change has succeeded even if the collection has been dropped since, or this server has begun to
    /// stop. It is then described as it is `known`.
    async fn describe_changed(&self, id: CollectionId, known: Stored) -> Collection {
        let metadata = self.handle.metadata().ok();
        let stored = metadata.and_then(|metadata| metadata.collections.get(&id).cloned());
        self.describe(id, &stored.unwrap_or(known), self.handle.status().await.ok().as_ref())
    }

    pub async fn collections(&self) -> Result<CollectionList> {
        let metadata = self.handle.look_up(None, LOOKUP_TIMEOUT).await?;
        let status = self.handle.status().await?;
        let describe = |(id, stored)| self.describe(id, stored, Some(&status));
        let is_listable = listable()?;
        let own = metadata.named_collections().filter(|(_, stored)| is_listable(&stored.name));
        let mut collections: Vec<_> = own.map(describe).collect();
        collections.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(CollectionList { collections })
    }

    /// Fails if an alias stands for the collection.
    pub async fn delete_collection(&self, name: &str, force: bool) -> Result<Collection> {
        let collection = self.collection_to_delete(name).await?;
        let (id, metadata) = (CollectionId(collection.id), self.handle.metadata()?);
        // This copy of the aliases may be stale, so only a lookup can refuse the call.
        let is_checked_by_the_drop = metadata.format() >= FormatVersion::EVIDENCE;
        if (!is_checked_by_the_drop || metadata.lasting_alias_of(id).is_some())
            && let Some(alias) =
                self.handle.look_up(None, LOOKUP_TIMEOUT).await?.lasting_alias_of(id)
        {
            return Err(Error::invalid(format!(
                "the alias `{alias}` stands for `{name}`; first switch it to another collection, or \
                 remove it with DELETE /v1/aliases/{alias}"
            )));
        }
        let command = match is_checked_by_the_drop {
            true => MetadataCommand::DropUnaliased(id),
            false => MetadataCommand::Drop(id),
        };
        self.drop_collection(collection, command, force).await
    }

    /// Deletes its aliases too, as Qdrant does.
    pub async fn delete_collection_with_aliases(&self, name: &str) -> Result<Collection> {
        let collection = self.collection_to_delete(name).await?;
        let command = MetadataCommand::Drop(CollectionId(collection.id));
        self.drop_collection(collection, command, false).await
    }

    async fn collection_to_delete(&self, name: &str) -> Result<Collection> {
        validate_name(name)?;
        let collection = self.collection(name).await?;
        if collection.name != name {
            return Err(Error::invalid(format!(
                "`{name}` is an alias; remove it with DELETE /v1/aliases/{name}, or delete the \
                 collection by its own name, `{}`",
                collection.name
            )));
        }
        Ok(collection)
    }

    /// The command has the collection's id, so that a delayed one cannot drop a later collection of its name.
    async fn drop_collection(
        &self,
        collection: Collection,
        command: MetadataCommand,
        force: bool,
    ) -> Result<Collection> {
        let Collection { name, id, count, .. } = &collection;
        let (client, key) = Call::current().map(|call| call.connection().who()).unzip();
        // This comes first, since the drop goes on even if the call is cut short.
        tracing::warn!(
            collection = name,
            id,
            points = count,
            force,
            client = client.map(tracing::field::display),
            key_number = key.flatten(),
            key = Call::current_key().map(|key| key.name()),
            "a client asks to delete a collection"
        );
        self.handle.drop_collection(command, force).await.map_err(about(name))?;
        Ok(collection)
    }

    fn describe(&self, id: CollectionId, stored: &Stored, status: Option<&Status>) -> Collection {
        let all = status.iter().flat_map(|status| &status.partitions);
        let own: Vec<&PartitionStatus> = all.filter(|p| p.collection == id).collect();
        let partitions = stored.layout.as_ref().map_or(0, |layout| layout.partitions.len());
        // A drop removes partitions one by one, so some may be missing from the status.
        let is_complete = !own.is_empty() && own.len() >= partitions;
        let cells = self.handle.view().collections.get(&id).map(|c| c.layout.router.cells_in_use());
        let is_own = |partition| own.iter().any(|status| status.id == partition);
        let metadata = self.handle.metadata();
        let replicas_move = metadata.is_ok_and(|metadata| metadata.moving_partitions().any(is_own));
        let is_reassigning =
            stored.layout.as_ref().is_some_and(|layout| !layout.version.is_stable());
        let (count, count_is_current) = count_points(&own);
        let measured = self.handle.recall.measured(id);
        Collection {
            count,
            count_is_current: is_complete && count_is_current,
            partitions: partitions as u32,
            cells: cells.unwrap_or(0) as u32,
            rebalancing: replicas_move || is_reassigning,
            measured_recall: measured.map(|measured| measured.recall),
            measured_recall_error: measured.map(|measured| measured.error),
            deleting: stored.is_dropping,
            ..Collection::new(stored.name.clone(), id.0, settings_of(stored))
        }
    }
}

pub fn settings_of(stored: &Stored) -> CollectionSettings {
    CollectionSettings::of(stored.schema, stored.target_recall, &stored.point_schema)
}

/// How many points the partitions have, and whether that is current. The sum of their vectors may have an id
/// that is being overwritten twice or not at all, so the directories' ids are counted where they are known.
fn count_points(partitions: &[&PartitionStatus]) -> (u64, bool) {
    let vectors = partitions.iter().map(|partition| partition.count).sum();
    let is_current = partitions.iter().all(|partition| partition.count_is_current);
    match partitions.iter().map(|partition| partition.figures.ids).sum() {
        Some(ids) if is_current => (
            ids,
            ids == vectors || partitions.iter().all(|partition| partition.leader_has_answered),
        ),
        _ => (vectors, is_current),
    }
}

/// Finding a collection by its name.
impl Service {
    /// Finds the collection `name` for a batch of `items`, and runs `check` on it. The local copy of
    /// the metadata is enough to succeed, but a failure is first confirmed by a lookup. An empty batch
    /// always needs a lookup, because it reaches no partition that could notice a dropped collection.
    pub async fn resolve<T, F: Future<Output = Result<T>>>(
        &self,
        name: &str,
        items: usize,
        check: impl Fn(&Stored) -> F,
    ) -> Result<(CollectionId, T)> {
        let own_copy = self.handle.metadata()?;
        if let Some((id, stored)) = own_copy.collection_named(name).filter(|_| items > 0)
            && check_scope(&stored.name).is_ok()
            && let Ok(checked) = check(stored).await
        {
            note_target(id, stored.point_schema.id_type);
            return Ok((id, checked));
        }
        let (id, stored) = self.look_up_in_service(name, LOOKUP_TIMEOUT).await?;
        Ok((id, check(&stored).await?))
    }

    /// Like [`look_up`](Self::look_up), but a collection that is being dropped is an error.
    pub async fn look_up_in_service(
        &self,
        name: &str,
        patience: Duration,
    ) -> Result<(CollectionId, Stored)> {
        match self.look_up(name, patience).await? {
            (_, stored) if stored.is_dropping => {
                Err(from_node(trellis_node::rejected(Rejection::BeingDropped)))
            }
            found => Ok(found),
        }
    }

    /// Finds the collection `name` by a linearizable lookup: the answer was true at some moment
    /// during this call.
    async fn look_up(&self, name: &str, patience: Duration) -> Result<(CollectionId, Stored)> {
        validate_reference(name)?;
        let metadata = match self.handle.metadata()?.aliases.targets.contains_key(name) {
            true => self.alias_lookups.join(&self.handle, name, patience).await?,
            false => self.handle.look_up(Some(name), patience).await?,
        };
        let found = metadata.meaning_of(name).map(|(id, stored)| (id, stored.clone()));
        let (id, stored) = found.ok_or_else(|| no_such_collection(name))?;
        check_meaning(Call::current_key().as_deref(), name, &stored.name)?;
        note_target(id, stored.point_schema.id_type);
        Ok((id, stored))
    }
}
