//! The host of a server's search `Engine`: one driver with no cache, whose jobs wait a little and may
//! overtake each other, as they do with workers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_graph::SlotState;
use trellis_node::Input;
use trellis_search::{CollectionView, Engine, Output, Read, ThreadId};
use trellis_types::ServerId;
use trellis_types::format;

use super::event_queue::{SearchEvent, ServerEvent};
use super::machine::SimSearcher;
use super::network::SimConnection;
use super::{World, machine_at};
use crate::history::{Response, Time};

/// About how long a job takes to reach a worker, and to come back.
const JOB_DELAY: Duration = Duration::from_micros(5);

impl World {
    pub(super) fn start_searcher(&mut self, machine: usize, server: ServerId) {
        if self.process(machine).searcher.as_ref().is_none_or(|old| old.server != server) {
            let mut engine =
                Engine::new(ThreadId { server, thread: 0 }, self.rng.seed()).lending(2);
            if let Some(edges) = self.scenario.slice_edges {
                engine = engine.with_slice(edges);
            }
            let searches = BTreeMap::new();
            self.process(machine).searcher = Some(SimSearcher {
                server,
                engine,
                alarm: Time::MAX,
                is_resume_scheduled: false,
                searches,
                copies: BTreeMap::new(),
            });
        }
    }

    pub(super) fn search_turn(&mut self, server: usize, search: SearchEvent) {
        let now = self.now();
        let moment = self.machines[server].clock.read(now);
        let copy = self.copy_for_alias(server, &search);
        let process = self.process(server);
        let (view, Some(searcher)) = (&process.view, &mut process.searcher) else {
            if let SearchEvent::Request { operation, .. } = search {
                self.respond_from(server, operation, Response::Failed("not a member".into()));
            }
            return;
        };
        let (engine, mut finished) = (&mut searcher.engine, None);
        match search {
            SearchEvent::Request { operation, request } => {
                let ticket = engine.search(request, moment);
                searcher.searches.insert(ticket, operation);
                searcher.copies.extend(copy.map(|copy| (ticket, (now, copy))));
            }
            SearchEvent::Message(bytes) => {
                let message = format::decode(&bytes).expect("a peer's message");
                engine.handle_message(view, message, moment);
            }
            SearchEvent::Read(id, handle) => match handle.read_into(&mut Vec::new()) {
                Ok(record) => engine.handle_record(view, id, Read::Fetched(record), moment),
                Err(_) => {
                    engine.handle_record(view, id, Read::Failed, moment);
                    self.give(server, Input::Damaged(*handle.blob()));
                }
            },
            // A server that has taken another id has a new engine.
            SearchEvent::Job(of, ..) | SearchEvent::Finished(of, _) if of != searcher.server => {}
            SearchEvent::Job(_, job, view) => {
                finished = Some(job.run(engine.walker(), &view, moment))
            }
            SearchEvent::Finished(_, job) => engine.finish_job(view, *job, moment),
            SearchEvent::PeerLost(peer) => engine.handle_peer_lost(view, peer, moment),
            SearchEvent::Resume => {
                searcher.is_resume_scheduled = false;
                engine.run_next(view, moment);
            }
            SearchEvent::Alarm if now < searcher.alarm => return,
            SearchEvent::Alarm => {
                searcher.alarm = Time::MAX;
                engine.handle_timeout(view, moment);
            }
        }
        // A client's visit begins at once, since work takes no time here.
        let process = self.process(server);
        let (view, Some(SimSearcher { engine, server: id, .. })) =
            (&process.view, &mut process.searcher)
        else {
            return;
        };
        while engine.waiting_keys() > 0 {
            engine.run_next(view, moment);
        }
        let jobs = std::iter::from_fn(|| engine.poll_job());
        let jobs = jobs.map(|job| SearchEvent::Job(*id, Box::new(job), view.clone()));
        let finished = finished.map(|job| SearchEvent::Finished(*id, Box::new(job)));
        for event in Vec::from_iter(jobs.chain(finished)) {
            let delay = self.rng.delay(JOB_DELAY);
            self.schedule(server, delay, ServerEvent::Search(event));
        }
        while let Some(output) = self.searcher(server).engine.poll_output() {
            self.carry_out_for_searcher(server, output);
        }
        let searcher = self.searcher(server);
        if searcher.engine.has_work() && !searcher.is_resume_scheduled {
            searcher.is_resume_scheduled = true;
            // Pieces of work take microseconds. Some gaps between small slices are far longer, so that
            // writes are applied in the middle of a walk. Long gaps are rare enough that the thread
            // keeps up with its load.
            let is_long = self.scenario.slice_edges.is_some() && self.rng.chance(0.125);
            let gap_us = if is_long { 1000 } else { 10 };
            let delay = self.rng.delay(Duration::from_micros(gap_us));
            self.schedule(server, delay, ServerEvent::Search(SearchEvent::Resume));
        }
        let timeout = self.searcher(server).engine.poll_timeout();
        let delay = self.machines[server].clock.until(timeout, now);
        if now + delay < self.searcher(server).alarm {
            self.searcher(server).alarm = now + delay;
            self.schedule(server, delay, ServerEvent::Search(SearchEvent::Alarm));
        }
    }

    /// `Some` if every server's view lists each partition's longest vector, whenever that is far
    /// longer than the mean, and lists no vertex that has been deleted.
    pub fn long_vectors_are_known(&self) -> Option<()> {
        let views =
            self.machines.iter().filter_map(|machine| Some(&machine.process.as_ref()?.view));
        let collections = Vec::from_iter(
            views.filter_map(|view| view.collections.get(&self.workload.collection)),
        );
        let (mut live, mut longest) = (BTreeSet::new(), BTreeSet::new());
        for replica in collections.iter().flat_map(|collection| collection.local.values()) {
            let graph = &replica.read().graph;
            let addresses =
                graph.addresses(SlotState::Linked).chain(graph.addresses(SlotState::Fresh));
            let squared_length = |at| Some((graph.point(at)?.iter().map(|x| x * x).sum(), at));
            let lengths: Vec<(f32, _)> = addresses.filter_map(squared_length).collect();
            let mean = lengths.iter().map(|length| length.0).sum::<f32>() / lengths.len() as f32;
            let greatest = lengths.iter().max_by(|a, b| a.0.total_cmp(&b.0));
            longest.extend(greatest.filter(|length| length.0 > 4.0 * mean).map(|length| length.1));
            live.extend(lengths.into_iter().map(|(_, address)| address));
        }
        let origin = vec![0.0; self.scenario.schema.dim];
        let is_informed = |collection: &&CollectionView| {
            let listed = collection.long.iter().flat_map(|list| list.scores(&origin));
            let listed = BTreeSet::from_iter(listed.map(|(address, _)| address));
            listed.is_superset(&longest) && listed.is_subset(&live)
        };
        collections.iter().all(is_informed).then_some(())
    }

    fn searcher(&mut self, server: usize) -> &mut SimSearcher {
        self.process(server).searcher.as_mut().expect("the search thread is running")
    }

    fn carry_out_for_searcher(&mut self, server: usize, output: Output) {
        match output {
            Output::Send { to, message } => {
                let peer = self.api_view(server).and_then(|s| s.metadata.servers.get(&to.server));
                let Some(to) = peer.map(|peer| machine_at(&peer.endpoint)) else { return };
                tracing::trace!(to, "{message:?}");
                let bytes = format::encode(&message).into();
                self.transmit(server, to, SimConnection::Batons, bytes);
            }
            Output::Read { id, record } => {
                // A read is far quicker than a sync.
                let delay = self.rng.delay(self.machines[server].disk_delay / 8);
                tracing::trace!(?delay, "a record is read");
                self.schedule(server, delay, ServerEvent::Search(SearchEvent::Read(id, record)));
            }
            Output::Answer { ticket, result } => {
                if let (Some(presumed), Ok(answer)) =
                    (self.searcher(server).copies.remove(&ticket), &result)
                {
                    self.record_search_by_alias(server, presumed, answer.fence);
                }
                // The ticket is kept, so that a second answer would be recorded too.
                let operation = self.searcher(server).searches[&ticket];
                let failed =
                    |error: trellis_search::SearchError| Response::Failed(error.to_string());
                self.respond_from(server, operation, result.map_or_else(failed, Response::Hits));
            }
            Output::Wake { .. } | Output::Confirming(_) => {}
        }
    }
}
