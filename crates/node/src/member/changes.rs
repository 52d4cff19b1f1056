//! Changes to the metadata: how any server proposes one, and learns what became of it.

use std::collections::BTreeMap;
use std::sync::Weak;
use std::time::Duration;

use bytes::Bytes;
use trellis_cluster::{Command, METADATA_GROUP, Origin, Outcome, Settings, Ticket, planner};
use trellis_store::Manifest;
use trellis_types::timing::CHANGE_TIMEOUT;
use trellis_types::{Moment, PartitionId, ServerId};

use super::drops::{self, Drops, PendingDrop};
use super::{Context, keeper};
use crate::wire::{Message, MetadataMessage};
use crate::{Error, Reply, RequestId};

const REPEAT_AFTER: Duration = Duration::from_millis(300);
const MAX_PROPOSALS: usize = 256;

pub struct Changes {
    next_ticket: Ticket,
    proposals: BTreeMap<Ticket, Proposal>,
    /// The imports that this run of the server began, and whether each is still being driven.
    imports: BTreeMap<Ticket, Weak<()>>,
    drops: Drops,
}

struct Proposal {
    command: Command,
    request: Option<RequestId>,
    /// `None` until it has been sent, after which it may take effect.
    sent_at: Option<Moment>,
    deadline: Moment,
    /// The outcome, and the version that shows it.
    decided: Option<(Outcome, u64)>,
}

impl Changes {
    pub fn new(server: ServerId, seed: u64) -> Self {
        Self {
            next_ticket: Ticket { server, number: seed },
            proposals: BTreeMap::new(),
            imports: BTreeMap::new(),
            drops: Drops::default(),
        }
    }

    pub fn create(&mut self, cx: &mut Context, id: RequestId, settings: Settings) {
        let placement = planner::place_new(&cx.metadata, cx);
        match origin(cx, &placement, Bytes::new()) {
            Ok(origin) => {
                self.propose(cx, Some(id), Command::Create { settings, placement, origin })
            }
            Err(error) => cx.reply(id, Reply::Failed(error)),
        }
    }

    /// Reserves a name for an import, which is aborted once `by` is gone.
    pub fn reserve(&mut self, cx: &mut Context, id: RequestId, settings: Settings, by: Weak<()>) {
        self.imports.insert(self.next_ticket, by);
        self.propose(cx, Some(id), Command::Reserve(settings));
    }

    pub fn attach(&mut self, cx: &mut Context, id: RequestId, to: PartitionId, built: &Manifest) {
        match origin(cx, cx.metadata.placement(to), built.encode().into()) {
            Ok(origin) => self.propose(cx, Some(id), Command::Attach(to, origin)),
            Err(error) => cx.reply(id, Reply::Failed(error)),
        }
    }

    pub fn propose(&mut self, cx: &mut Context, request: Option<RequestId>, command: Command) {
        let ticket = self.next_ticket;
        self.next_ticket.number = ticket.number.wrapping_add(1);
        let deadline = cx.now + CHANGE_TIMEOUT;
        let proposal = Proposal { command, request, sent_at: None, deadline, decided: None };
        if self.proposals.len() >= MAX_PROPOSALS {
            return proposal.end(cx, Reply::Failed(Error::Overloaded));
        }
        self.proposals.insert(ticket, proposal);
        self.send_due(cx);
    }

    /// Proposes something that this server will think of again if it fails.
    pub fn propose_unasked(&mut self, cx: &mut Context, command: Command) {
        if !self.proposals.values().any(|proposal| proposal.command == command) {
            self.propose(cx, None, command);
        }
    }

    /// Tells the cluster if this server's address, zone, size or build is not what it was.
    pub fn describe_self(&mut self, cx: &mut Context) {
        if cx.metadata.servers.get(&cx.me).is_some_and(|me| *me != cx.config.server) {
            self.propose_unasked(cx, Command::Describe(cx.me, cx.config.server.clone()));
        }
    }

    /// A plan is dropped if the last is still undecided, since it was made without regard to that.
    pub fn propose_plan(&mut self, cx: &mut Context, commands: Vec<Command>) {
        if self.is_idle() {
            for command in commands {
                tracing::info!(?command, "planned");
                self.propose(cx, None, command);
            }
        }
    }

    pub fn is_idle(&self) -> bool {
        self.proposals.is_empty()
    }

    /// The leader has applied a change, and `version` of the metadata shows it.
    pub fn handle_decided(&mut self, cx: &mut Context, of: Ticket, outcome: Outcome, version: u64) {
        if let Some(proposal) = self.proposals.get_mut(&of) {
            proposal.decided = Some((outcome, version));
            self.answer_decided(cx);
        }
    }

    pub fn handle_new_version(&mut self, cx: &mut Context) {
        self.answer_decided(cx);
        self.drops.answer(cx);
    }

    /// Ends the imports and drops that are left to this server, and repeats overdue proposals.
    pub fn tick(&mut self, cx: &mut Context) {
        self.abort_abandoned_imports(cx);
        if let Some(closed) = drops::close_partitions(cx) {
            self.propose_unasked(cx, closed);
        }
        self.fail_overdue(cx, cx.now);
        self.send_due(cx);
    }

    /// Fails the requests whose time is up by `now`.
    pub fn fail_overdue(&mut self, cx: &mut Context, now: Moment) {
        for (_, proposal) in self.proposals.extract_if(.., |_, proposal| proposal.deadline <= now) {
            let keepers: Vec<_> = cx.metadata.keepers.iter().map(ServerId::to_string).collect();
            let keepers = keepers.join(", ");
            let advice =
                format!("most of servers {keepers} must be up to change the cluster's metadata");
            let error = match proposal.sent_at {
                Some(_) => Error::TimedOut(format!("the change may yet take effect; {advice}")),
                None => Error::Unavailable(advice),
            };
            proposal.end(cx, Reply::Failed(error));
        }
        self.drops.fail_overdue(cx, now);
    }

    fn send_due(&mut self, cx: &mut Context) {
        let Some(leader) = cx.groups.leader(METADATA_GROUP) else { return };
        for (&ticket, proposal) in &mut self.proposals {
            let is_due = proposal.sent_at.is_none_or(|at| cx.now >= at + REPEAT_AFTER);
            if is_due && proposal.decided.is_none() {
                proposal.sent_at = Some(cx.now);
                let command = proposal.command.clone();
                if leader == cx.me {
                    keeper::append(cx, ticket, command);
                } else {
                    cx.send(leader, Message::Metadata(MetadataMessage::Propose(ticket, command)));
                }
            }
        }
    }

    /// A proposer is answered once its own metadata shows the change, so that it can build on it.
    fn answer_decided(&mut self, cx: &mut Context) {
        let version = cx.metadata.version;
        let is_shown = |_: &Ticket, proposal: &mut Proposal| {
            proposal.decided.is_some_and(|(_, shown_by)| shown_by <= version)
        };
        for (_, proposal) in self.proposals.extract_if(.., is_shown) {
            let reply = match proposal.decided.expect("it was shown").0 {
                Ok(collection) => Reply::Changed { collection, version },
                Err(rejection) => Reply::Failed(rejection.into()),
            };
            match (&proposal.command, proposal.request) {
                (&Command::Drop(collection), Some(request)) => {
                    let drop =
                        PendingDrop { request, collection, reply, deadline: proposal.deadline };
                    self.drops.reply_when_dropped(cx, drop)
                }
                _ => proposal.end(cx, reply),
            }
        }
    }

    /// Aborts this server's imports that nothing drives, those of its earlier runs included.
    fn abort_abandoned_imports(&mut self, cx: &mut Context) {
        self.imports.retain(|_, importer| importer.strong_count() > 0);
        for (&id, collection) in &cx.metadata.clone().collections {
            let own = collection.importer.filter(|ticket| ticket.server == cx.me);
            if own.is_some_and(|ticket| !self.imports.contains_key(&ticket)) {
                self.propose_unasked(cx, Command::Abort(id));
            }
        }
    }
}

impl Proposal {
    fn end(self, cx: &mut Context, reply: Reply) {
        if let Some(request) = self.request {
            cx.reply(request, reply);
        }
    }
}

/// What a new partition's group begins with. A server that has never been heard has no known life,
/// so it cannot be a founder. Without it the group would take writes that the loss of one disk
/// could strand.
pub fn origin(cx: &Context, placement: &[ServerId], manifest: Bytes) -> Result<Origin, Error> {
    if placement.is_empty() {
        return Err(Error::NoSuchCollection);
    }
    let life_of = |server| {
        let own = (server == cx.me).then(|| cx.groups.life());
        own.or_else(|| cx.groups.peer(server).map(|peer| peer.life))
    };
    let founder = |&server| match life_of(server) {
        Some(life) => Ok((server, life)),
        None => Err(Error::Unavailable(format!(
            "server {server} is to hold a replica and is down; start it, or add a server"
        ))),
    };
    let founders = placement.iter().map(founder).collect::<Result<_, _>>()?;
    Ok(Origin { founders, manifest, builder: cx.me })
}
