//! Changes to the metadata: how any server proposes one, and learns what became of it.

use std::collections::BTreeMap;
use std::sync::Weak;
use std::time::Duration;

use bytes::Bytes;
use trellis_cluster::{Command, METADATA_GROUP, Origin, Outcome, Settings, Ticket, planner};
use trellis_consensus::Urgency;
use trellis_store::Manifest;
use trellis_types::{Moment, PartitionId, ServerId};

use super::{Member, keeper};
use crate::wire::{self, Message, MetadataMessage};
use crate::{Error, Reply, RequestId};

const REPEAT_AFTER: Duration = Duration::from_millis(300);
/// Long enough for several elections.
const GIVE_UP_AFTER: Duration = Duration::from_secs(8);
const MAX_PROPOSALS: usize = 256;

pub struct Changes {
    next_ticket: Ticket,
    proposals: BTreeMap<Ticket, Proposal>,
    /// The imports that this run of the server began, and whether each is still being driven.
    imports: BTreeMap<Ticket, Weak<()>>,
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
        }
    }
}

impl Member {
    pub(super) fn create_collection(&mut self, request: RequestId, settings: Settings) {
        let placement = planner::place_new(&self.cx.metadata, &self.cx);
        match self.origin(&placement, Bytes::new()) {
            Ok(origin) => {
                self.propose(Some(request), Command::Create { settings, placement, origin })
            }
            Err(error) => self.cx.reply(request, Reply::Failed(error)),
        }
    }

    pub(super) fn reserve(&mut self, request: RequestId, settings: Settings, importer: Weak<()>) {
        self.changes.imports.insert(self.changes.next_ticket, importer);
        self.propose(Some(request), Command::Reserve(settings));
    }

    pub(super) fn attach(
        &mut self,
        request: RequestId,
        partition: PartitionId,
        manifest: &Manifest,
    ) {
        match self.origin(self.cx.metadata.placement(partition), manifest.encode().into()) {
            Ok(origin) => self.propose(Some(request), Command::Attach(partition, origin)),
            Err(error) => self.cx.reply(request, Reply::Failed(error)),
        }
    }

    /// A server that has never been heard has no known life, so it cannot be a founder. Without
    /// it the group would take writes that the loss of one disk could strand.
    pub(super) fn origin(&self, placement: &[ServerId], manifest: Bytes) -> Result<Origin, Error> {
        if placement.is_empty() {
            return Err(Error::NoSuchCollection);
        }
        let life_of = |server| {
            let own = (server == self.cx.me).then(|| self.cx.groups.life());
            own.or_else(|| self.cx.groups.peer(server).map(|peer| peer.life))
        };
        let founder = |&server| match life_of(server) {
            Some(life) => Ok((server, life)),
            None => Err(Error::Unavailable(format!(
                "server {server} is to hold a replica and is down; start it, or add a server"
            ))),
        };
        let founders = placement.iter().map(founder).collect::<Result<_, _>>()?;
        Ok(Origin { founders, manifest, builder: self.cx.me })
    }

    /// Proposes something that this server will think of again if it fails.
    pub(super) fn propose_unasked(&mut self, command: Command) {
        if !self.changes.proposals.values().any(|proposal| proposal.command == command) {
            self.propose(None, command);
        }
    }

    pub(super) fn propose(&mut self, request: Option<RequestId>, command: Command) {
        let ticket = self.changes.next_ticket;
        self.changes.next_ticket.number = ticket.number.wrapping_add(1);
        let deadline = self.cx.now + GIVE_UP_AFTER;
        let proposal = Proposal { command, request, sent_at: None, deadline, decided: None };
        if self.changes.proposals.len() >= MAX_PROPOSALS {
            return self.end_proposal(&proposal, Reply::Failed(Error::Overloaded));
        }
        self.changes.proposals.insert(ticket, proposal);
        self.send_proposals();
    }

    /// Repeats the proposals that are overdue, and fails those whose time is up.
    pub(super) fn tend_proposals(&mut self) {
        let now = self.cx.now;
        self.fail_proposals(|proposal| now >= proposal.deadline);
        self.send_proposals();
    }

    pub(super) fn fail_all_proposals(&mut self) {
        self.fail_proposals(|_| true);
    }

    fn fail_proposals(&mut self, is_over: impl Fn(&Proposal) -> bool) {
        let over: Vec<_> =
            self.changes.proposals.extract_if(.., |_, proposal| is_over(proposal)).collect();
        for (_, proposal) in over {
            let keepers = &self.cx.metadata.keepers;
            let keepers = keepers.iter().map(ServerId::to_string).collect::<Vec<_>>().join(", ");
            let advice =
                format!("most of servers {keepers} must be up to change the cluster's metadata");
            let error = match proposal.sent_at {
                Some(_) => Error::TimedOut(format!("the change may yet take effect; {advice}")),
                None => Error::Unavailable(advice),
            };
            self.end_proposal(&proposal, Reply::Failed(error));
        }
    }

    fn send_proposals(&mut self) {
        let Some(leader) = self.cx.groups.leader(METADATA_GROUP) else { return };
        let now = self.cx.now;
        let mut due = Vec::new();
        for (&ticket, proposal) in &mut self.changes.proposals {
            if proposal.decided.is_none()
                && proposal.sent_at.is_none_or(|at| now >= at + REPEAT_AFTER)
            {
                proposal.sent_at = Some(now);
                due.push(MetadataMessage::Propose(ticket, proposal.command.clone()));
            }
        }
        due.into_iter().for_each(|message| self.tell(leader, message));
    }

    pub(super) fn tell(&mut self, to: ServerId, message: MetadataMessage) {
        if to == self.cx.me {
            self.handle_metadata_message(to, message);
        } else {
            self.cx.send(to, Message::Metadata(message));
        }
    }

    pub(super) fn handle_metadata_message(&mut self, from: ServerId, message: MetadataMessage) {
        match message {
            MetadataMessage::Want => self.send_metadata(from),
            MetadataMessage::Copy(metadata) => self.offer_metadata(metadata),
            MetadataMessage::Propose(ticket, command) => {
                // If it is not taken, the proposer sends it again to whoever leads by then.
                let entry = wire::encode(&keeper::Entry { ticket, command });
                let _ = self.cx.groups.propose(METADATA_GROUP, entry, Urgency::Prompt);
            }
            MetadataMessage::Decided { ticket, outcome, version } => {
                if let Some(proposal) = self.changes.proposals.get_mut(&ticket) {
                    proposal.decided = Some((outcome, version));
                    self.answer_decided_proposals();
                }
            }
            MetadataMessage::Confirm { lookup, collection } => {
                self.handle_confirm(from, lookup, collection)
            }
            MetadataMessage::Confirmed { lookup, version } => {
                self.handle_confirmed(lookup, version)
            }
        }
    }

    /// A proposer is answered once its own metadata shows the change, so that it can build on it.
    pub(super) fn answer_decided_proposals(&mut self) {
        let version = self.cx.metadata.version;
        let is_shown = |_: &Ticket, proposal: &mut Proposal| {
            proposal.decided.is_some_and(|(_, shown_by)| shown_by <= version)
        };
        let done: Vec<_> = self.changes.proposals.extract_if(.., is_shown).collect();
        for (_, proposal) in done {
            let reply = match proposal.decided.expect("it was shown").0 {
                Ok(collection) => Reply::Changed { collection, version },
                Err(rejection) => Reply::Failed(rejection.into()),
            };
            match (&proposal.command, proposal.request) {
                (&Command::Drop(collection), Some(request)) => {
                    self.reply_when_dropped(request, collection, reply, proposal.deadline)
                }
                _ => self.end_proposal(&proposal, reply),
            }
        }
    }

    fn end_proposal(&mut self, proposal: &Proposal, reply: Reply) {
        if let Some(request) = proposal.request {
            self.cx.reply(request, reply);
        }
    }

    /// Aborts this server's imports that nothing drives, those of its earlier runs included.
    pub(super) fn abort_abandoned_imports(&mut self) {
        self.changes.imports.retain(|_, importer| importer.strong_count() > 0);
        for (&id, collection) in &self.cx.metadata.clone().collections {
            let own = collection.importer.filter(|ticket| ticket.server == self.cx.me);
            if own.is_some_and(|ticket| !self.changes.imports.contains_key(&ticket)) {
                self.propose_unasked(Command::Abort(id));
            }
        }
    }

    /// Proposes what the cluster needs, as far as that is this server's business.
    pub(super) fn plan(&mut self) {
        if self.cx.metadata.servers.get(&self.cx.me).is_some_and(|me| *me != self.cx.config.server)
        {
            self.propose_unasked(Command::Describe(self.cx.me, self.cx.config.server.clone()));
        }
        self.follow_planner();
    }

    /// Plans the next step of a move or a drain. It is called at every tick and for every new version
    /// of the metadata, since a small replica moves in a fraction of the time between rounds.
    pub(super) fn continue_moves(&mut self) {
        let metadata = &self.cx.metadata;
        let is_moving = metadata.goal.is_some() || metadata.moving_partitions().next().is_some();
        if is_moving || !metadata.draining.is_empty() {
            self.follow_planner();
        }
    }

    fn follow_planner(&mut self) {
        let leads = self.cx.leads(METADATA_GROUP);
        if leads && self.changes.proposals.is_empty() {
            self.propose_plan(planner::plan(
                &self.cx.metadata,
                &self.cx,
                self.cx.config.rebuild_after,
            ));
            self.aim();
        }
    }

    /// A plan is dropped if the last is still undecided, since it was made without regard to that.
    pub(super) fn propose_plan(&mut self, commands: Vec<Command>) {
        if self.changes.proposals.is_empty() {
            for command in commands {
                tracing::info!(?command, "planned");
                self.propose(None, command);
            }
        }
    }
}
