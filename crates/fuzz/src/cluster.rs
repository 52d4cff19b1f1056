//! Live nodes and search engines on one thread, with a hook that can alter every message between
//! them. Unlike the simulator it has no randomness and checks no promises, so that a run takes
//! milliseconds.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use trellis_node::{ApiView, Config, Input, Node, Reply, Request, RequestId};
use trellis_search::{Engine, Read, ThreadId, View};
use trellis_store::{MemoryDisk, PAGE_BYTES};
use trellis_types::Moment;
use trellis_types::format;

pub const LOG_FILE_BYTES: usize = 16 * PAGE_BYTES;
const TICK: Duration = Duration::from_millis(50);
/// Servers that still have work after this many turns at one instant are taken to be in a livelock.
const MAX_TURNS_PER_TICK: usize = 2000;

#[derive(Clone, Copy, PartialEq)]
pub enum Plane {
    Control,
    Search,
}

pub struct Cluster<'a> {
    servers: Vec<FuzzedServer>,
    now: Moment,
    in_flight: VecDeque<(Plane, usize, Vec<u8>)>,
    tamper: &'a mut dyn FnMut(Plane, &mut Vec<u8>),
    requests: u64,
    pub replies: Vec<Reply>,
    pub full_answers: usize,
}

struct FuzzedServer {
    /// `None` if the node refused to start.
    node: Option<Node>,
    inputs: Vec<Input>,
    api_view: Option<Arc<ApiView>>,
    view: Arc<View>,
    engine: Option<Engine>,
}

impl<'a> Cluster<'a> {
    /// Starts a server on each disk. A server's endpoint is the position of its disk.
    pub fn start(disks: &[MemoryDisk], tamper: &'a mut dyn FnMut(Plane, &mut Vec<u8>)) -> Self {
        let now = Moment::ZERO + Duration::from_secs(1);
        let start = |(position, disk): (usize, &MemoryDisk)| {
            let mut config = Config::new(position.to_string());
            config.join = vec!["0".into()];
            // A log this short forces checkpoints, and makes a lagging replica get a snapshot in
            // place of entries.
            config.log_file_bytes = LOG_FILE_BYTES;
            config.tail_bytes = 4 << 10;
            config.log_bytes = 16 << 10;
            let seed = disk.used_bytes() + position as u64;
            let node = Node::open(config, Arc::new(disk.clone()), seed, now).ok();
            let (inputs, api_view, view, engine) = Default::default();
            FuzzedServer { node, inputs, api_view, view, engine }
        };
        let servers = disks.iter().enumerate().map(start).collect();
        let (in_flight, requests, replies, full_answers) = Default::default();
        Self { servers, now, in_flight, tamper, requests, replies, full_answers }
    }

    pub fn api_view(&self, server: usize) -> Option<&ApiView> {
        self.servers[server].api_view.as_deref()
    }

    pub fn request(&mut self, server: usize, request: Request) {
        self.requests += 1;
        self.servers[server].inputs.push(Input::Request(RequestId(self.requests), request));
    }

    pub fn search(&mut self, server: usize, request: trellis_search::EngineRequest) {
        if let FuzzedServer { engine: Some(engine), .. } = &mut self.servers[server] {
            engine.search(request, self.now);
        }
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            let is_quiet = (0..MAX_TURNS_PER_TICK).any(|_| !self.take_turns());
            assert!(is_quiet, "the servers are spinning");
            self.now += TICK;
        }
    }

    /// Returns whether anything is left to do at this instant.
    fn take_turns(&mut self) -> bool {
        while let Some((plane, to, mut bytes)) = self.in_flight.pop_front() {
            (self.tamper)(plane, &mut bytes);
            let Some(FuzzedServer { inputs, engine, view, .. }) = self.servers.get_mut(to) else {
                continue;
            };
            if plane == Plane::Control {
                inputs.push(Input::Message(bytes.into()));
            } else if let (Some(engine), Ok(message)) = (engine, format::decode(&bytes)) {
                engine.handle_message(view, message, self.now);
            }
        }
        for server in &mut self.servers {
            server.control_turn(self.now, &mut self.in_flight, &mut self.replies);
            self.full_answers += server.search_turn(self.now, &mut self.in_flight);
        }
        !self.in_flight.is_empty() || self.servers.iter().any(|server| server.is_due(self.now))
    }
}

type InFlightMessages = VecDeque<(Plane, usize, Vec<u8>)>;

impl FuzzedServer {
    fn is_due(&self, now: Moment) -> bool {
        self.node.as_ref().is_some_and(|node| !self.inputs.is_empty() || node.next_timeout() <= now)
    }

    fn control_turn(
        &mut self,
        now: Moment,
        network: &mut InFlightMessages,
        replies: &mut Vec<Reply>,
    ) {
        use trellis_node::Output;
        let (true, Some(node)) = (self.is_due(now), &mut self.node) else { return };
        self.inputs.drain(..).for_each(|input| node.handle(input, now));
        for output in node.poll(now) {
            match output {
                Output::Send { to, message, .. } => {
                    network.extend(to.parse().map(|to| (Plane::Control, to, message.into())));
                }
                Output::Job(job) => self.inputs.push(Input::Done(job.run())),
                Output::Reply(_, reply) => replies.push(reply),
                Output::View(view) => self.view = view,
                Output::ApiView(api_view) => {
                    if let (Some(api_view), None) = (&api_view, &self.engine) {
                        let me = ThreadId { server: api_view.server, thread: 0 };
                        self.engine = Some(Engine::new(me, 0));
                    }
                    self.api_view = api_view;
                }
                Output::Reached(_) | Output::Stopped => {}
            }
        }
    }

    /// Returns how many searches were answered in full.
    fn search_turn(&mut self, now: Moment, network: &mut InFlightMessages) -> usize {
        use trellis_search::Output;
        let (Some(engine), view) = (&mut self.engine, &self.view) else { return 0 };
        // Work takes no time here, and a forged baton may ask for any amount.
        for _ in 0..64 {
            engine.run_next(view, now);
        }
        engine.handle_timeout(view, now);
        let mut full_answers = 0;
        while let Some(output) = engine.poll_output() {
            match output {
                Output::Send { to, message } => {
                    let bytes = format::encode(&message);
                    let peer =
                        self.api_view.as_ref().and_then(|s| s.metadata.servers.get(&to.server));
                    let to = peer.and_then(|peer| peer.endpoint.parse().ok());
                    network.extend(to.map(|to| (Plane::Search, to, bytes)));
                }
                Output::Wake { .. } | Output::Confirming(_) => {}
                Output::Read { id, record } => match record.read() {
                    Ok(read) => {
                        engine.handle_record(view, id, Read::Fetched(read.as_record()), now)
                    }
                    Err(_) => {
                        engine.handle_record(view, id, Read::Failed, now);
                        self.inputs.push(Input::Damaged(*record.blob()));
                    }
                },
                Output::Answer { result, .. } => {
                    full_answers += usize::from(result.is_ok_and(|answer| !answer.partial));
                }
            }
        }
        full_answers
    }
}
