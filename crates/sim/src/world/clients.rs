//! Carries the workload's requests to servers, and records what comes back.
//!
//! A client is never cut off from its server, so a server that is cut off from its peers keeps
//! getting requests. Clients do not retry.

use std::time::Duration;

use trellis_cluster::MetadataCommand;
use trellis_node::{Input, Reply, Request, RequestId, Write, WriteOutcome, WritePathReply};
use trellis_store::directory_share;
use trellis_types::FieldType::{Float, Integer, Keyword};
use trellis_types::{CollectionId, PartitionId, Phase};
use trellis_vector::Scoring;

use super::World;
use super::event_queue::{ControlEvent, SearchEvent, ServerEvent, WorldEvent};
use super::machine::Stall;
use crate::history::{ClientCall, Operation, Response};

const SEARCH_DEADLINE: Duration = Duration::from_millis(50);
/// This share of searches are shadow searches, like those of the recall monitor. They are checked
/// like the others.
const SHADOW_SHARE: f64 = 0.05;
/// This share of the others are exact, and so may miss no vector, however it moves.
const EXACT_SHARE: f64 = 0.1;
/// How many disk delays such a search that must succeed is allowed. It reads every record, in up to
/// eight batches in a row, and the slowest read of a batch takes about one. A real one has 2 s.
const SHADOW_STEPS: u32 = 10;
/// How many network and disk delays a filtered search is allowed. It may go to every server several times.
const FILTERED_STEPS: u32 = 40;
const REDECLARED_SHARE: f64 = 0.01;
/// How many searches a machine has just begun when it is paused with its clock.
const PAUSED_SEARCHES: usize = 100;
/// Deadlines for writes and gets: one shorter than an election, and one longer.
const WRITE_DEADLINES: [Duration; 2] = [Duration::from_millis(400), Duration::from_secs(3)];
/// How many network and disk delays a write that must succeed is allowed. A write is some twenty
/// messages and syncs in a row, and may queue behind other writes of its id.
const WRITE_STEPS: u32 = 100;
/// The longest delay of a disk or a network with which a dead server earns no request more time.
const QUICK: Duration = Duration::from_millis(2);

impl World {
    pub fn start_clients(&mut self) {
        self.workload.is_running = true;
        self.inspect();
        self.act_as_client();
        self.act_as_owner();
    }

    pub(super) fn act_as_client(&mut self) {
        if self.workload.is_running {
            let call = self.workload.next_call(&mut self.rng);
            if let Some(rival) = self.workload.rival_of(&call, &mut self.rng) {
                self.call_any_server(rival);
            }
            self.call_any_server(call);
            if let Some(change) = self.workload.next_change_of_payload(&mut self.rng) {
                self.call_any_server(change);
                self.redeclare_now_and_then();
            }
            self.act_as_client_of_second_name();
            self.act_as_client_of_alias();
            self.event_queue.add(self.rng.up_to(2 * self.scenario.request_gap), WorldEvent::Client);
        }
    }

    /// Declares a field anew, no longer, or with a type that its values lack. No reply may depend on that.
    fn redeclare_now_and_then(&mut self) {
        if self.rng.chance(REDECLARED_SHARE) {
            let kind =
                self.rng.pick(&[None, Some(Float), Some(Integer), Some(Integer), Some(Keyword)]);
            let alter = MetadataCommand::Alter(
                self.workload.collection,
                None,
                [("size".into(), kind)].into(),
            );
            let server = self.rng.below(self.machines.len());
            self.tell(server, Request::Change(alter));
        }
    }

    /// Reads an id right after a write to it is acknowledged, which is when a stale replica is most
    /// likely to show.
    pub(super) fn follow_up(&mut self, operation: usize) {
        let id = match &self.history.operations[operation].call {
            ClientCall::Write(writes) => writes[self.rng.below(writes.len())].id(),
            &ClientCall::SetPayload(id, _) => {
                let search = self.workload.search_for(id.to_integer(), &mut self.rng);
                self.call_with_filter(&search);
                return self.call_any_server(ClientCall::Get(id));
            }
            _ => return,
        };
        if self.history.operations[operation].collection != self.workload.collection {
            return self.follow_up_under_second_name(id.to_integer());
        }
        for call in self.workload.probes(id.to_integer(), &mut self.rng) {
            self.call_any_server(call);
        }
    }

    /// Begins searches, and lets them get part of the way. If their coordinator is then paused with
    /// its clock, they outlast forwarding pointers, which few searches would by chance.
    pub fn begin_searches_at(&mut self, server: usize) {
        for _ in 0..PAUSED_SEARCHES {
            let search = self.workload.next_search(&mut self.rng);
            if let Some(filtered) = self.workload.filtered(&search, &mut self.rng) {
                self.call(server, self.workload.collection, filtered);
            }
            self.call(server, self.workload.collection, search);
        }
        let head_start = self.rng.up_to(self.scenario.network_delay);
        self.run_for(head_start);
    }

    fn call_with_filter(&mut self, search: &ClientCall) {
        if let Some(filtered) = self.workload.filtered(search, &mut self.rng) {
            self.call_about(self.workload.collection, filtered);
        }
    }

    fn call_any_server(&mut self, call: ClientCall) {
        self.call_with_filter(&call);
        self.call_about(self.workload.collection, call);
    }

    pub fn call_about(&mut self, collection: CollectionId, call: ClientCall) -> Option<usize> {
        let server = self.rng.below(self.machines.len());
        self.call(server, collection, call)
    }

    pub(super) fn call(
        &mut self,
        server: usize,
        collection: CollectionId,
        call: ClientCall,
    ) -> Option<usize> {
        let operation = self.history.operations.len();
        let sent = self.now();
        let process = self.machines[server].process.as_mut()?;
        process.operations.insert(operation);
        let stalled = process.stall.is_some_and(|stall| stall != Stall::Disk);
        let stalled = stalled || self.machines[server].starvation.is_some();

        let step = self.scenario.network_delay + self.scenario.disk_delay;
        let is_any_down = self.machines.iter().any(|machine| machine.process.is_none());
        // Where every step waits for slow notaries, each write of a queue needs a turn of its own.
        let mut ahead = 0;
        if is_any_down && self.scenario.network_delay.max(self.scenario.disk_delay) > QUICK {
            ahead = self.writes_ahead_of(collection, &call);
        }
        let (steps, turn) = (WRITE_STEPS * (1 + ahead), (ahead > 0).then_some(WRITE_STEPS * step));
        // Only a write that is required to succeed needs a long enough deadline. It is useful for
        // the others to time out half done.
        let least = if self.history.calm.is_empty() { Duration::ZERO } else { steps * step };
        let timeout = self.rng.pick(&WRITE_DEADLINES).max(least);
        let to_node = |request| {
            let input = Input::Request(RequestId(operation as u64), request);
            (timeout, ServerEvent::Control(ControlEvent::Input(input)))
        };
        let mut is_exact = false;
        let (deadline, server_event) = match call.clone() {
            ClientCall::Write(writes) => to_node(Request::Operate(
                collection,
                trellis_node::Operation::Write(writes),
                timeout,
            )),
            ClientCall::SetPayload(id, number) => {
                let change = format!(r#"{{"{number}":1,{}}}"#, crate::wanted::members(number));
                let write = Write::SetPayload { id, change: change.into() };
                to_node(Request::Operate(
                    collection,
                    trellis_node::Operation::Write(vec![write]),
                    timeout,
                ))
            }
            ClientCall::Get(id) => to_node(Request::Operate(
                collection,
                trellis_node::Operation::Get(vec![id]),
                timeout,
            )),
            ClientCall::Filtered { vector, k, wanted } => {
                let deadline = SEARCH_DEADLINE + FILTERED_STEPS * step;
                let mut request =
                    trellis_search::EngineRequest::new(collection, vector, k, deadline);
                is_exact = self.rng.chance(EXACT_SHARE);
                (request.is_exact, request.filter) = (is_exact, Some(wanted.filter().into()));
                request.beam = self.rng.chance(0.2).then_some(self.scenario.beam);
                if self.rng.chance(0.3) {
                    request.carry_payloads(true);
                }
                (deadline, ServerEvent::Search(SearchEvent::Request { operation, request }))
            }
            ClientCall::Search { vector, k } => {
                let is_shadow = self.rng.chance(SHADOW_SHARE);
                is_exact = !is_shadow && self.rng.chance(EXACT_SHARE);
                let mut deadline = SEARCH_DEADLINE + 20 * self.scenario.network_delay;
                if (is_shadow || is_exact) && !self.history.calm.is_empty() {
                    deadline = deadline.max(SHADOW_STEPS * self.scenario.disk_delay);
                }
                let mut request =
                    trellis_search::EngineRequest::new(collection, vector, k, deadline);
                (request.is_shadow, request.is_exact) = (is_shadow, is_exact);
                if !is_shadow && !is_exact && self.rng.chance(0.5) {
                    request.beam = Some(self.scenario.beam);
                }
                (deadline, ServerEvent::Search(SearchEvent::Request { operation, request }))
            }
        };
        tracing::debug!(time = ?sent, operation, server, "{call:?}");
        let responses = Vec::new();
        let involves = self.partitions_involved(collection, &call);
        self.history.operations.push(Operation {
            server,
            collection,
            call,
            sent,
            deadline,
            turn,
            responses,
            stalled,
            is_exact,
            involves,
        });
        self.schedule(server, Duration::ZERO, server_event);
        Some(operation)
    }

    /// The most writes that are under way for any one id that `call` writes or gets.
    fn writes_ahead_of(&self, collection: CollectionId, call: &ClientCall) -> u32 {
        let open = self
            .machines
            .iter()
            .flat_map(|machine| &machine.process)
            .flat_map(|process| &process.operations);
        let open = open.filter_map(|&number| self.history.operations.get(number));
        let open = open.filter(|operation| operation.collection == collection);
        let ids = Vec::from_iter(open.flat_map(Operation::written_ids));
        let ahead = |id| ids.iter().filter(|&&other| other == id).count() as u32;
        call.ids().into_iter().map(ahead).max().unwrap_or(0)
    }

    /// The partitions that each item of a call may need. During a change of generation, a vector
    /// may be in either of two homes, and an id's directory entry in either of two partitions.
    fn partitions_involved(
        &self,
        collection: CollectionId,
        call: &ClientCall,
    ) -> Vec<Vec<PartitionId>> {
        let layout = self.layout.as_ref().expect("clients start after the import");
        let former = layout.former.as_ref().map(|former| &former.router);
        let latest = (layout.version.phase >= Phase::Switched).then_some(&layout.router);
        // The partition of the vector's best cell under each router in use. Writes go to the last.
        let best_cells = |scoring, vector: &[f32]| {
            let point = layout.space.point(vector);
            let routers = former.into_iter().chain(latest);
            routers.map(move |router| layout.owner(router.nearest(scoring, &point, 1)[0].0))
        };
        let homes = |vector: &[f32]| best_cells(Scoring::L2, vector);
        let of_id = |id| {
            let recipient = layout.partitions[directory_share(id, layout.partitions.len())];
            let recipient = (layout.version.phase == Phase::Switched).then_some(recipient);
            let stored_in =
                self.history.possible_vectors(collection, id).into_iter().flat_map(homes);
            stored_in.chain([layout.directory_owner(id)]).chain(recipient)
        };
        let of_write = |write: &Write| match write {
            Write::Upsert { id, vector, .. }
            | Write::Merge { id, vector, .. }
            | Write::Guarded { id, vector, .. } => {
                of_id(*id).chain(homes(vector).next_back()).collect()
            }
            Write::Delete { id }
            | Write::Sync { id }
            | Write::Doubt { id }
            | Write::SetPayload { id, .. }
            | Write::Edit { id, .. }
            | Write::Versioned { id, .. } => of_id(*id).collect(),
        };
        match call {
            // Only a gentle run has a calm period in which a partition is lost.
            _ if !self.scenario.gentle => Vec::new(),
            _ if collection != self.workload.collection => Vec::new(),
            ClientCall::Write(writes) => writes.iter().map(of_write).collect(),
            ClientCall::Get(id) | ClientCall::SetPayload(id, _) => vec![of_id(*id).collect()],
            // Under the dot product a search begins in the cell that scores best, which need not
            // be the one that would store its query.
            ClientCall::Search { vector, .. } | ClientCall::Filtered { vector, .. } => {
                vec![best_cells(layout.space.scoring(), vector).collect()]
            }
        }
    }

    pub(super) fn respond(&mut self, operation: usize, response: Response) {
        tracing::debug!(operation, "{response:?}");
        if matches!(&response, Response::Written(outcomes) if outcomes.contains(&WriteOutcome::Saved))
        {
            self.event_queue.add(Duration::from_nanos(1), WorldEvent::FollowUp { operation });
        }
        let now = self.now();
        let record = &mut self.history.operations[operation];
        record.responses.push((now, response));
        if let Some(process) = &mut self.machines[record.server].process {
            process.operations.remove(&operation);
        }
    }
}

impl From<Reply> for Response {
    fn from(reply: Reply) -> Self {
        match reply {
            Reply::Operated(WritePathReply::Written(items)) => {
                Self::Written(items.iter().map(|item| item.outcome).collect())
            }
            Reply::Operated(WritePathReply::Found(mut found)) => {
                let (vector, payload) =
                    found.pop().map(|found| (found.vector, found.payload)).unzip();
                Self::Got(vector, payload.unwrap_or_default())
            }
            Reply::Failed(trellis_node::Error::TimedOut(_)) => Self::Lost,
            Reply::Failed(error) => Self::Failed(error.to_string()),
            other => panic!("no client asked for {other:?}"),
        }
    }
}
