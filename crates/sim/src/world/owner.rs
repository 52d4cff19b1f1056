//! The *owner*: the simulated user who manages collections. It makes one collection that lasts for
//! the whole run. In some runs it also creates, imports and drops others under a second name, again
//! and again, amid the faults.
//!
//! Clients use the second name too. Like the real API, they resolve it from their server's own copy
//! of the metadata if that has the name, however stale the copy is, and otherwise look the name up.

use std::time::Duration;

use trellis_cluster::{Metadata, MetadataCommand, REPLICAS, Settings};
use trellis_node::{Error, Reply, Request, RequestId};
use trellis_types::CollectionId;

use super::World;
use super::event_queue::WorldEvent;
use crate::checks::{Breach, Rule};
use crate::history::{ClientCall, NameCall, NameOperation, NameResponse, Time};
use crate::import::{Import, Next};
use crate::workload::Workload;

const LASTING_NAME: &str = "c";
pub const SECOND_NAME: &str = "recycled";
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(4);
/// When the owner gives up on an operation. It is longer than a server takes over any request, so
/// only a crash or a stall outlasts it.
const GIVE_UP_AFTER: Duration = Duration::from_secs(13);
/// How soon an import that cannot go on tries again.
const PAUSE: Duration = Duration::from_millis(30);

/// Counts of the changes under the second name, to show that runs really exercise them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LifeCycles {
    pub creates: u64,
    pub imports: u64,
    pub failed_imports: u64,
    pub drops: u64,
    /// Drops of a collection that was between generations, or had a replica on the move.
    pub drops_amid_moves: u64,
    /// Switches of the alias.
    pub switches: u64,
}

pub struct Owner {
    /// Whether the owner begins new changes.
    pub is_active: bool,
    pub counts: LifeCycles,
    /// What clients ask for under the second name.
    workload: Workload,
    tasks: Vec<OwnerTask>,
}

/// An operation on the second name that has yet to end.
struct OwnerTask {
    /// The operation's position in the history.
    operation: usize,
    /// The request whose reply the task is waiting for, or `None` while an import pauses.
    awaited: Option<RequestId>,
    /// When the task gives up on the reply, or ends its pause.
    wake_at: Time,
    import: Option<Import>,
}

impl Owner {
    pub fn new(workload: Workload) -> Self {
        Self { is_active: false, counts: LifeCycles::default(), workload, tasks: Vec::new() }
    }

    /// Whether no change is under way. Lookups do not count, because they go on for as long as
    /// clients do.
    pub fn has_finished(&self, operations: &[NameOperation]) -> bool {
        self.tasks.iter().all(|task| operations[task.operation].call == NameCall::Lookup)
    }
}

impl World {
    pub fn create_lasting_collection(&mut self) -> Result<(), Breach> {
        let settings = self.settings(LASTING_NAME);
        let reply = match self.scenario.partitions {
            0 => self.ask(0, Request::Create(settings))?,
            partitions => self.import_now(settings, partitions)?,
        };
        let Reply::Changed { collection: Some(collection), .. } = reply else {
            return Rule::Available.broken(format!("the first collection ended in {reply:?}"));
        };
        self.workload.collection = collection;
        // The layout is read here, because servers that already have it may never publish their API
        // view again.
        let layout_at = |server| self.api_view(server)?.layouts.get(&collection).cloned();
        self.layout = (0..self.machines.len()).find_map(layout_at);
        Ok(())
    }

    fn import_now(&mut self, settings: Settings, partitions: usize) -> Result<Reply, Breach> {
        let mut import = Import::new(0, self.workload.rows(&mut self.rng), partitions);
        let mut next = Next::Ask(0, import.reserve(settings));
        let limit = self.now() + GIVE_UP_AFTER;
        while self.now() < limit {
            let reply = match next {
                Next::Ask(machine, request) => Some(self.ask(machine, request)?),
                Next::Wait => {
                    self.run_for(PAUSE);
                    None
                }
                Next::End(reply) => return Ok(reply),
            };
            next = import.advance(self, reply);
        }
        Rule::Available.broken("the first import does not end".into())
    }

    pub fn settings(&self, name: &str) -> Settings {
        let (schema, target_recall) = (self.scenario.schema, self.scenario.target_recall);
        let fields =
            if self.workload.has_payloads { crate::wanted::fields() } else { Default::default() };
        let point_schema = trellis_types::PointSchema { fields, ..Default::default() };
        Settings { name: name.into(), schema, target_recall, point_schema }
    }
}

/// The clients of the second name.
impl World {
    pub(super) fn act_as_client_of_second_name(&mut self) {
        if self.scenario.life_cycle_gap.is_some() {
            let server = self.rng.below(self.machines.len());
            let call = self.owner.workload.next_call(&mut self.rng);
            match self.rng.chance(0.1) {
                true => self.begin(server, NameCall::Lookup),
                false => self.call_by_name(server, call),
            }
        }
    }

    pub(super) fn follow_up_under_second_name(&mut self, id: u64) {
        for call in self.owner.workload.probes(id, &mut self.rng) {
            let server = self.rng.below(self.machines.len());
            self.call_by_name(server, call);
        }
    }

    /// Sends requests to every server right after a change to the name is acknowledged, which is
    /// when a stale server is most likely to show.
    pub(super) fn follow_up_change(&mut self) {
        for server in 0..self.machines.len() {
            self.begin(server, NameCall::Lookup);
            for _ in 0..3 {
                let call = self.owner.workload.next_call(&mut self.rng);
                self.call_by_name(server, call);
            }
        }
    }

    fn call_by_name(&mut self, server: usize, call: ClientCall) {
        match self.believed_by(server) {
            Some(collection) => _ = self.call(server, collection, call),
            None => self.begin(server, NameCall::Lookup),
        }
    }

    fn believed_by(&self, server: usize) -> Option<CollectionId> {
        Some(self.api_view(server)?.metadata.collection_named(SECOND_NAME)?.0)
    }
}

/// The changes to the second name.
impl World {
    pub(super) fn act_as_owner(&mut self) {
        let Some(gap) = self.scenario.life_cycle_gap.filter(|_| self.workload.is_running) else {
            return;
        };
        if self.owner.is_active {
            let server = self.rng.below(self.machines.len());
            // Usually picks a change that can succeed, according to that server's copy of the
            // metadata.
            let call = match self.believed_by(server).is_some() != self.rng.chance(0.2) {
                true => NameCall::Drop(None),
                false => self.rng.pick(&[NameCall::Create, NameCall::Import]),
            };
            self.begin(server, call);
        }
        self.event_queue.add(self.rng.up_to(2 * gap), WorldEvent::Owner);
    }

    fn begin(&mut self, server: usize, call: NameCall) {
        let Some(process) = &self.machines[server].process else { return };
        let was_closed = process.node.inspect().is_none();
        let (operation, sent) = (self.history.name_operations.len(), self.now());
        let record = NameOperation { server, call, sent, was_closed, response: None };
        self.history.name_operations.push(record);
        let mut task = OwnerTask { operation, awaited: None, wake_at: sent, import: None };
        let request = match call {
            NameCall::Lookup | NameCall::Drop(_) => {
                Request::Lookup { name: Some(SECOND_NAME.into()), timeout: LOOKUP_TIMEOUT }
            }
            NameCall::Create => Request::Create(self.settings(SECOND_NAME)),
            NameCall::Import => {
                let rows = self.owner.workload.rows(&mut self.rng);
                let import = Import::new(server, rows, self.rng.between(1..=4));
                task.import.insert(import).reserve(self.settings(SECOND_NAME))
            }
        };
        self.proceed(task, Next::Ask(server, request));
    }

    /// Has the task that waits for this reply take its next step at once.
    pub(super) fn wake_owner_for(&mut self, request: RequestId) {
        if self.owner.tasks.iter().any(|task| task.awaited == Some(request)) {
            self.event_queue.add(Duration::ZERO, WorldEvent::NameSteps);
        }
    }

    pub(super) fn take_name_steps(&mut self) {
        let now = self.now();
        let is_due = |task: &mut OwnerTask| {
            now >= task.wake_at
                || task.awaited.is_some_and(|request| self.operator_replies.contains_key(&request))
        };
        for mut task in Vec::from_iter(self.owner.tasks.extract_if(.., is_due)) {
            let reply = task.awaited.and_then(|request| self.operator_replies.remove(&request));
            let operation = &self.history.name_operations[task.operation];
            let (server, is_overdue) = (operation.server, now >= operation.sent + GIVE_UP_AFTER);
            let next = match (operation.call, &mut task.import, reply) {
                (.., None) if is_overdue => Next::End(Reply::Failed(Error::TimedOut("".into()))),
                (_, Some(import), reply) => import.advance(self, reply),
                (NameCall::Drop(None), _, Some(Reply::Metadata(metadata)))
                    if let Some((collection, _)) = metadata.published_as(SECOND_NAME) =>
                {
                    self.history.name_operations[task.operation].call =
                        NameCall::Drop(Some(collection));
                    self.owner.counts.drops_amid_moves += u64::from(is_moving(&metadata));
                    Next::Ask(server, Request::Change(MetadataCommand::Drop(collection)))
                }
                (.., reply) => reply.map_or(Next::Wait, Next::End),
            };
            self.proceed(task, next);
        }
    }

    fn proceed(&mut self, mut task: OwnerTask, next: Next) {
        let limit = self.history.name_operations[task.operation].sent + GIVE_UP_AFTER;
        (task.awaited, task.wake_at) = match next {
            Next::Ask(machine, request) => (Some(self.tell(machine, request)), limit),
            Next::Wait => (None, self.now() + PAUSE),
            Next::End(reply) => return self.conclude(task.operation, reply),
        };
        // The reply may have come already.
        let has_reply = task.awaited.is_some_and(|id| self.operator_replies.contains_key(&id));
        let delay =
            if has_reply { Duration::ZERO } else { task.wake_at.saturating_sub(self.now()) };
        self.event_queue.add(delay, WorldEvent::NameSteps);
        self.owner.tasks.push(task);
    }

    fn conclude(&mut self, operation: usize, reply: Reply) {
        let response = match reply {
            Reply::Metadata(metadata) => Some(match metadata.published_as(SECOND_NAME) {
                Some((collection, _)) => NameResponse::Done(collection),
                None => NameResponse::NoSuchCollection,
            }),
            Reply::Changed { collection, .. } => collection.map(NameResponse::Done),
            Reply::Failed(Error::TimedOut(_)) => None,
            // For an import this error is not a read of the name. It means only that the import has
            // been aborted.
            Reply::Failed(Error::NoSuchCollection)
                if self.history.name_operations[operation].call != NameCall::Import =>
            {
                Some(NameResponse::NoSuchCollection)
            }
            _ => Some(NameResponse::Refused),
        };
        let now = self.now();
        let record = &mut self.history.name_operations[operation];
        record.response = response.map(|response| (now, response));
        let (call, counts) = (record.call, &mut self.owner.counts);
        if call == NameCall::Lookup {
            return tracing::debug!(time = ?now, "{record:?}");
        }
        tracing::info!(time = ?now, "{record:?}");
        let Some(NameResponse::Done(_)) = response else {
            counts.failed_imports += u64::from(call == NameCall::Import);
            return;
        };
        counts.creates += u64::from(call == NameCall::Create);
        counts.imports += u64::from(call == NameCall::Import);
        counts.drops += u64::from(matches!(call, NameCall::Drop(_)));
        self.event_queue.add(Duration::from_nanos(1), WorldEvent::NameChanged);
    }
}

fn is_moving(metadata: &Metadata) -> bool {
    let Some((id, collection)) = metadata.collection_named(SECOND_NAME) else { return false };
    collection.layout.as_ref().is_some_and(|layout| !layout.version.is_stable())
        || metadata.partitions_of(id).any(|id| metadata.placement(id).len() > REPLICAS)
}
