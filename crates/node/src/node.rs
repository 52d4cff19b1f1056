//! The stages of a server's life cycle: joining, being a member, and starting over.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::planner::ClusterHealth;
use trellis_cluster::{ClusterId, Endpoint};
use trellis_consensus::Groups;
use trellis_store::{Disk, Log};
use trellis_types::{Moment, PartitionId};
use xxhash_rust::xxh3::xxh3_64;

use crate::enrolment::{self, Enrolment, OpenError, Recovered};
use crate::job::JobResult;
use crate::joiner::Joiner;
use crate::member::{Member, MemberEnding};
use crate::migration::Incompatible;
use crate::mover::{Mover, former_address};
use crate::unread_log::UnreadLog;
use crate::{Config, Done, Error, Input, Job, Lane, Output, Reply, founding};

/// The pause before a disk that has failed is tried again.
const RETRY_DISK_AFTER: Duration = Duration::from_secs(1);
/// How long a server that has given up its id stays away. By then its peers have heard the server
/// that it gave way to, and do not hand it the same id again.
const REJOIN_AFTER: Duration = Duration::from_secs(4);

/// Why a node has stopped by itself.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Incompatible(#[from] Incompatible),
    #[error(
        "this server was to found a cluster, but {caller} of cluster {cluster} expects one of its \
         own at this address; use another address, or to join that cluster, remove the file `{}` \
         from the data directory",
        founding::MARK
    )]
    AddressTaken { cluster: ClusterId, caller: Endpoint },
    #[error(
        "this data directory may be a copy, or an old one, of the server at {from}, and starting it \
         at another address could make its cluster give up that server's replicas; if it is meant \
         to replace that server for good, start it once with --moved"
    )]
    Copied { from: Endpoint },
    #[error(
        "the server at {of}, which is still running, has this data directory's id. Either this is a \
         copy of it, or that server began empty at this one's old address and has taken its place. \
         Keep this directory until `trellis status` shows no warning"
    )]
    Duplicate { of: Endpoint },
    #[error(
        "this data directory is from when the cluster had one server, but {caller} has joined since. \
         It may hold saved writes that the others lack, so it is kept. Move it away, and start this \
         server with an empty one; see \"Two histories\" in docs/recovery.md"
    )]
    Outgrown { caller: Endpoint },
    #[error("this server's cluster has other servers; start it without --alone")]
    NotAlone,
    #[error(
        "this data directory has a replica of partition {partition}, which a revival has given up for \
         lost, so it is kept. Move it away, and start this server with an empty one; to get its \
         vectors back, see \"When a lost disk turns up\" in docs/recovery.md"
    )]
    GivenUp { partition: PartitionId },
}

pub struct Node {
    config: Arc<Config>,
    disk: Arc<dyn Disk>,
    seed: u64,
    state: NodeState,
    outputs: Vec<Output>,
    running_jobs: usize,
    /// Whether the server may found a cluster. Its disk must be marked for that, and must never
    /// have been seen to hold data.
    may_found: bool,
    shutting_down: bool,
    failure: Option<Failure>,
    /// Present while the log gives read errors.
    unread_log: Option<UnreadLog>,
    /// How long the log was when it was last read.
    log_position: Option<u64>,
    /// The server that this one has given its id up to, until the disk has lost its enrolment.
    gave_way_to: Option<(ClusterId, Endpoint)>,
    /// Whether the disk's enrolment is one that the cluster has just given it.
    has_just_joined: bool,
    /// Whether this process's last member was known to be its cluster's only server.
    was_only_server: bool,
}

enum NodeState {
    Joining(Box<Joiner>),
    Moving(Box<Mover>),
    Member(Box<Member>),
    /// The member has failed. The disk will be read again at `until`, or after that once the last
    /// job has ended.
    Resting {
        until: Moment,
    },
    Recovering,
    Stopping,
    Stopped,
}

impl Node {
    /// Reads the disk, which blocks. `seed` is all of the node's randomness, and must differ from
    /// one start to the next.
    pub fn open(
        config: Config,
        disk: Arc<dyn Disk>,
        seed: u64,
        now: Moment,
    ) -> Result<Self, OpenError> {
        let mut node = Self {
            config: Arc::new(config),
            disk,
            seed,
            state: NodeState::Recovering,
            outputs: Vec::new(),
            running_jobs: 0,
            may_found: false,
            shutting_down: false,
            failure: None,
            unread_log: None,
            log_position: None,
            gave_way_to: None,
            has_just_joined: false,
            was_only_server: false,
        };
        let seed = node.next_seed();
        let recovered = match read_disk(&node.config, &node.disk, false, seed, now) {
            Err(error @ OpenError::UnreadLog(..)) => {
                node.rest(error, now);
                return Ok(node);
            }
            recovered => recovered?,
        };
        node.may_found = node.config.may_found() && founding::is_permitted(&node.disk)?;
        node.start(recovered, now);
        Ok(node)
    }

    pub fn handle(&mut self, input: Input, now: Moment) {
        if matches!(input, Input::Done(_)) {
            self.running_jobs -= 1;
        }
        self.shutting_down |= matches!(input, Input::Shutdown);
        match (&mut self.state, input) {
            (NodeState::Member(member), input) => member.handle(input, now),
            (NodeState::Joining(joiner), Input::Message(bytes)) => {
                joiner.handle_message(&bytes, now)
            }
            (NodeState::Moving(mover), Input::Message(bytes)) => {
                mover.handle_message(&self.config, &bytes)
            }
            (NodeState::Recovering, Input::Done(Done(job_result))) => match *job_result {
                JobResult::Recovered(Ok(recovered)) => self.start(recovered, now),
                JobResult::Recovered(Err(error)) => self.rest(error, now),
                _ => {}
            },
            (_, Input::Message(bytes)) => {
                self.unread_log.iter_mut().for_each(|log| log.handle_message(&bytes, now));
            }
            (_, Input::Request(id, _)) => {
                self.outputs.push(Output::Reply(id, Reply::Failed(Error::not_a_member())));
            }
            _ => {}
        }
    }

    /// Counts an even sample of the cluster's writes. The count starts again when the node rereads
    /// its disk.
    pub fn writes_seen(&self) -> u64 {
        if let NodeState::Member(member) = &self.state { member.writes_seen() } else { 0 }
    }

    /// Ends a turn: runs the timers that are due, and returns all that the inputs so far call for.
    pub fn poll(&mut self, now: Moment) -> Vec<Output> {
        if self.shutting_down && !matches!(self.state, NodeState::Member(_) | NodeState::Stopped) {
            self.state = NodeState::Stopping;
        }
        let is_idle = self.running_jobs == 0;
        match &mut self.state {
            NodeState::Joining(joiner) => {
                if let Some(failure) = joiner.failure.take() {
                    self.state = self.fail(failure);
                } else if let Some(enrolment) = joiner.poll(self.seed, now, &mut self.outputs) {
                    self.recover(Some(enrolment), now);
                }
            }
            NodeState::Moving(mover) => {
                if let Some(failure) = mover.failure.take() {
                    self.state = self.fail(failure);
                } else if mover.poll(&self.config, now, &mut self.outputs)
                    && let NodeState::Moving(mover) =
                        std::mem::replace(&mut self.state, NodeState::Recovering)
                {
                    self.state = self.member(mover.recovered, now);
                }
            }
            NodeState::Member(member) => {
                if let Some(ending) = member.poll(now, &mut self.outputs) {
                    self.was_only_server = member.is_only_server();
                    if ending.keeps_disk() {
                        // The disk must stay as it is, and no peer may learn of it.
                        self.outputs.retain(|output| matches!(output, Output::Reply(..)));
                    }
                    self.outputs.extend([Output::ApiView(None), Output::View(Arc::default())]);
                    self.outputs.push(Output::Reached(Default::default()));
                    self.state = match ending {
                        MemberEnding::Left => NodeState::Stopping,
                        MemberEnding::Incompatible(format) => self
                            .fail(Incompatible::new("the cluster is", &self.config, format).into()),
                        MemberEnding::OldCopy(from) => self.fail(Failure::Copied { from }),
                        MemberEnding::Outgrown(caller) => self.fail(Failure::Outgrown { caller }),
                        MemberEnding::NotAlone => self.fail(Failure::NotAlone),
                        MemberEnding::GivenUp(partition) => {
                            self.fail(Failure::GivenUp { partition })
                        }
                        MemberEnding::GaveWay(cluster, to) => {
                            self.gave_way_to = Some((cluster, to));
                            NodeState::Resting { until: now + REJOIN_AFTER }
                        }
                        MemberEnding::LogFailed => {
                            NodeState::Resting { until: now + RETRY_DISK_AFTER }
                        }
                    };
                }
            }
            NodeState::Resting { until } if is_idle && now >= *until => self.recover(None, now),
            NodeState::Stopping if is_idle => {
                self.state = NodeState::Stopped;
                self.outputs.push(Output::Stopped);
            }
            _ => {}
        }
        self.running_jobs += self.outputs.iter().filter(|o| matches!(o, Output::Job(_))).count();
        std::mem::take(&mut self.outputs)
    }

    /// When to poll again if no input comes.
    pub fn next_timeout(&self) -> Moment {
        match &self.state {
            NodeState::Joining(joiner) => joiner.next_timeout(),
            NodeState::Moving(mover) => mover.next_timeout(),
            NodeState::Member(member) => member.next_timeout(),
            NodeState::Resting { until } if self.running_jobs == 0 => *until,
            NodeState::Stopping if self.running_jobs == 0 => Moment::ZERO,
            _ => Moment::NEVER,
        }
    }

    /// Why the node has given [`Output::Stopped`], if it was neither asked to nor removed.
    pub fn failure(&self) -> Option<&Failure> {
        self.failure.as_ref()
    }

    fn fail(&mut self, failure: Failure) -> NodeState {
        tracing::error!("stopping: {failure}");
        self.failure = Some(failure);
        NodeState::Stopping
    }

    /// A member's Raft groups, and what its planner would be told of its peers. The simulator checks
    /// invariants against these.
    pub fn inspect(&self) -> Option<(&Groups, &impl ClusterHealth)> {
        let NodeState::Member(member) = &self.state else { return None };
        Some(member.inspect())
    }

    fn rest(&mut self, error: OpenError, now: Moment) {
        tracing::error!("cannot use the data directory: {error}");
        self.unread_log = match error {
            OpenError::UnreadLog(_, fresh) => self.unread_log.take().or(Some(*fresh)),
            _ => None,
        };
        self.state = NodeState::Resting { until: now + RETRY_DISK_AFTER };
    }

    fn start(&mut self, recovered: Option<Recovered>, now: Moment) {
        self.unread_log = None;
        self.log_position = recovered.as_ref().map(|recovered| recovered.log.next_position());
        self.may_found &= recovered.is_none();
        let config = self.config.clone();
        let has_just_joined = std::mem::take(&mut self.has_just_joined);
        self.state = match recovered {
            Some(recovered) => match former_address(&config, &recovered.enrolment) {
                Some(from) if !has_just_joined => {
                    NodeState::Moving(Box::new(Mover::new(&config, recovered, from, now)))
                }
                _ => self.member(recovered, now),
            },
            None => {
                let joiner = Joiner::new(config, self.may_found, now);
                NodeState::Joining(Box::new(joiner.with_caller(self.gave_way_to.take())))
            }
        };
    }

    fn member(&self, recovered: Recovered, now: Moment) -> NodeState {
        NodeState::Member(Box::new(Member::new(
            self.config.clone(),
            self.disk.clone(),
            recovered,
            self.was_only_server,
            now,
        )))
    }

    /// Reads the disk again, after giving it a new enrolment if there is one.
    fn recover(&mut self, enrolment: Option<Enrolment>, now: Moment) {
        if self.running_jobs > 0 {
            // The jobs of a member that has just ended may still touch the disk. The enrolment can
            // be dropped, since the cluster will welcome this server again.
            return;
        }
        let config = self.config.clone();
        let disk = self.disk.clone();
        let seed = self.next_seed();
        let may_give_up_log = self.unread_log.as_ref().is_some_and(|log| log.may_give_up(now));
        let log_position = self.log_position;
        let has_given_way = self.gave_way_to.is_some();
        self.has_just_joined |= enrolment.is_some();
        self.state = NodeState::Recovering;
        self.outputs.push(Output::Job(Job::new(Lane::Log, move || {
            let begun = match enrolment {
                Some(enrolment) => enrolment.begin(&disk),
                None if has_given_way => Enrolment::remove(&*disk),
                None => Ok(()),
            };
            let recover = |()| read_disk(&config, &disk, may_give_up_log, seed, now);
            let recovered = begun.map_err(OpenError::from).and_then(recover);
            JobResult::Recovered(recovered.and_then(|found| avoid_bad_sector(found, log_position)))
        })));
    }

    fn next_seed(&mut self) -> u64 {
        self.seed = xxh3_64(&self.seed.to_le_bytes());
        self.seed
    }
}

/// Moves a log to a new file if it has failed again without getting any further. If that fails too
/// the server stays silent, so that its peers replace it.
fn avoid_bad_sector(
    mut recovered: Option<Recovered>,
    last_position: Option<u64>,
) -> Result<Option<Recovered>, OpenError> {
    let log = recovered.as_mut().map(|recovered| &mut recovered.log);
    match log.filter(|log| Some(log.next_position()) == last_position).map(Log::leave_file) {
        None | Some(Ok(()) | Err(trellis_store::Error::Full)) => Ok(recovered),
        Some(Err(error)) => Err(error.into()),
    }
}

fn read_disk(
    config: &Config,
    disk: &Arc<dyn Disk>,
    may_give_up_log: bool,
    seed: u64,
    now: Moment,
) -> Result<Option<Recovered>, OpenError> {
    let recovered = enrolment::recover(config, disk, may_give_up_log, seed, now)?;
    if recovered.is_some() {
        founding::use_up(&**disk)?;
    }
    Ok(recovered)
}
