//! Changes to the metadata: how any server proposes one, and learns its outcome.

use std::collections::BTreeMap;
use std::sync::Weak;
use std::time::Duration;

use bytes::Bytes;
use trellis_cluster::{
    CommandOutcome, METADATA_GROUP, Metadata, MetadataCommand, PartitionOrigin, ProposalTicket,
    ServerMetadata, Settings, planner,
};
use trellis_store::Manifest;
use trellis_types::format::FormatVersion;
use trellis_types::timing::CHANGE_TIMEOUT;
use trellis_types::{Moment, PartitionId, ServerId};

use super::MemberContext;
use super::{drops, sizes, switches};
use crate::wire::{Message, MetadataMessage};
use crate::{Error, Reply, RequestId, rejected};

const REPEAT_AFTER: Duration = Duration::from_millis(300);
const MAX_PROPOSALS: usize = 256;
const SWITCH_GOES_ON: &str = "the switch will finish by itself, once every partition of the former \
                              collection has a majority; see `trellis status`";
const DECLARATION_GOES_ON: &str = "the collection is changed, but every server is surely held to that only \
                                   once every partition has a majority; see `trellis status`";

pub struct MetadataChanges {
    next_ticket: ProposalTicket,
    proposals: BTreeMap<ProposalTicket, Proposal>,
    /// The imports that this boot of the server began. An importer holds the strong reference for
    /// as long as it runs.
    imports: BTreeMap<ProposalTicket, Weak<()>>,
}

/// How a collection is to be created.
pub enum Creation {
    /// It may exist already, with the same settings.
    Repeatable,
    New,
    /// It is for an import, which is aborted once the last strong reference is dropped.
    Hidden(Weak<()>),
}

struct Proposal {
    command: MetadataCommand,
    request: Option<RequestId>,
    /// `None` until the proposal has been sent, after which it may take effect.
    sent_at: Option<Moment>,
    /// How many revivals there had been, if the group has been without a leader since this was sent. The
    /// next revival may undo the command, and its outcome would be remembered all the same.
    stranded_after: Option<u32>,
    /// Whether this is a create that waits for others to end. See [`sizes::must_wait`].
    is_held: bool,
    deadline: Moment,
    /// The outcome, and the version of the metadata that includes it.
    decided: Option<(CommandOutcome, u64)>,
}

impl MetadataChanges {
    pub fn new(server: ServerId, seed: u64) -> Self {
        Self {
            next_ticket: ProposalTicket { server, number: seed },
            proposals: BTreeMap::new(),
            imports: BTreeMap::new(),
        }
    }

    /// Gives up the proposals under way, since their tickets may have been used for others. See `passes`.
    pub fn begin_boot(&mut self, cx: &mut MemberContext, seed: u64) {
        self.next_ticket.number = seed;
        self.fail_overdue(cx, Moment::NEVER);
    }

    pub fn create(
        &mut self,
        cx: &mut MemberContext,
        id: RequestId,
        settings: Settings,
        creation: Creation,
    ) {
        let placement = planner::place_new(&cx.metadata, cx);
        let pending = self.proposals.values().filter_map(Proposal::creation);
        let admitted = sizes::admit_collection(cx, (&settings, &placement), pending);
        match admitted.and_then(|()| origin(cx, &placement, Bytes::new())) {
            Ok(origin) => {
                let command = match creation {
                    Creation::Repeatable => MetadataCommand::Create { settings, placement, origin },
                    Creation::New => MetadataCommand::CreateNew { settings, placement, origin },
                    Creation::Hidden(importer) => {
                        self.imports.insert(self.next_ticket, importer);
                        MetadataCommand::CreateHidden { settings, placement, origin }
                    }
                };
                self.propose(cx, Some(id), command)
            }
            Err(error) => cx.fail(id, error),
        }
    }

    /// Proposes a change, unless the servers lack the memory for it.
    pub fn change(&mut self, cx: &mut MemberContext, id: RequestId, command: MetadataCommand) {
        let admitted = match &command {
            MetadataCommand::Drain(server) => sizes::admit_drain(cx, *server),
            MetadataCommand::Alter(of, _, fields)
            | MetadataCommand::Declare(of, _, fields)
            | MetadataCommand::Redefine(of, _, fields) => sizes::admit_fields(cx, *of, fields),
            _ => Ok(()),
        };
        match admitted {
            Ok(()) => self.propose(cx, Some(id), command),
            Err(error) => cx.fail(id, error),
        }
    }

    /// Reserves a name for an import. The import is aborted once the last strong reference to `by`
    /// is dropped.
    pub fn reserve(&mut self, cx: &mut MemberContext, id: RequestId, new: Settings, by: Weak<()>) {
        self.imports.insert(self.next_ticket, by);
        self.propose(cx, Some(id), MetadataCommand::Reserve(new));
    }

    pub fn attach(
        &mut self,
        cx: &mut MemberContext,
        id: RequestId,
        to: PartitionId,
        built: &Manifest,
    ) {
        match origin(cx, cx.metadata.placement(to), built.encode().into()) {
            Ok(origin) => self.propose(cx, Some(id), MetadataCommand::Attach(to, origin)),
            Err(error) => cx.fail(id, error),
        }
    }

    pub fn propose(
        &mut self,
        cx: &mut MemberContext,
        request: Option<RequestId>,
        command: MetadataCommand,
    ) {
        let ticket = self.next_ticket;
        self.next_ticket.number = ticket.number.wrapping_add(1);
        let deadline = cx.now + CHANGE_TIMEOUT;
        let (sent_at, stranded_after) = (None, None);
        let is_held = matches!(&command, MetadataCommand::Create { settings, .. }
            | MetadataCommand::CreateNew { settings, .. }
            | MetadataCommand::CreateHidden { settings, .. }
            if cx.metadata.collection_named(&settings.name).is_none());
        let proposal = Proposal {
            command,
            request,
            sent_at,
            stranded_after,
            is_held,
            deadline,
            decided: None,
        };
        // Held creates may stay for long, so they keep out only others of their kind.
        if self.proposals.values().filter(|p| is_held || !p.is_held).count() >= MAX_PROPOSALS {
            return proposal.reply(cx, Reply::Failed(Error::Overloaded));
        }
        self.proposals.insert(ticket, proposal);
        self.release_creates(cx);
        self.send_due(cx);
    }

    /// Lets the held creates go ahead in turn, or refuses those whose room others have taken
    /// meanwhile. Returns whether any went ahead.
    fn release_creates(&mut self, cx: &mut MemberContext) -> bool {
        let mut has_released = false;
        while let Some((&ticket, next)) = self.proposals.iter().find(|(_, p)| p.is_held) {
            let new = next.creation().expect("only creates are held");
            let under_way = self.proposals.values().filter(|p| !p.is_held);
            let under_way = under_way.filter_map(Proposal::creation);
            if sizes::must_wait(cx, new.0, under_way.clone().map(|(settings, _)| settings)) {
                break;
            }
            let admitted = sizes::admit_collection(cx, new, under_way);
            let next = self.proposals.remove(&ticket).expect("it was just found");
            match admitted {
                Ok(()) => {
                    self.proposals.insert(ticket, Proposal { is_held: false, ..next });
                    has_released = true;
                }
                Err(error) => next.reply(cx, Reply::Failed(error)),
            }
        }
        has_released
    }

    /// Proposes a command that no client asked for, unless the same one is pending. A failure is
    /// not reported, so the caller must propose it again for as long as it is needed.
    pub fn propose_unasked(&mut self, cx: &mut MemberContext, command: MetadataCommand) {
        if !self.proposals.values().any(|proposal| proposal.command == command) {
            self.propose(cx, None, command);
        }
    }

    /// Updates the metadata if this server's address, zone, size or build has changed.
    pub fn describe_self(&mut self, cx: &mut MemberContext) {
        // If this server has moved to the address of another that has lost its disk, only the unrecorded
        // move shows which id that one is to have. See `admission`.
        let has_displaced = cx.metadata.server_at(&cx.config.server.endpoint).is_some_and(|id| {
            let is_awaited =
                !cx.groups.is_admitted() || cx.now < cx.liveness.started() + AWAIT_DISPLACED;
            id != cx.me && cx.groups.peer(id).is_none() && is_awaited
        });
        let certificate = cx.config.certificate.clone();
        let mut own = ServerMetadata { certificate, ..cx.config.server.clone() };
        let Some(recorded) = cx.metadata.servers.get(&cx.me) else { return };
        if cx.metadata.format() >= FormatVersion::WHOLE_WRITES {
            own = own.succeeding(recorded);
        }
        if !has_displaced && *recorded != own {
            self.propose_unasked(cx, MetadataCommand::Describe(cx.me, own));
        }
    }

    /// Proposes a planner's commands. They are discarded if any proposal is still pending, since
    /// the plan did not take that into account.
    pub fn propose_plan(&mut self, cx: &mut MemberContext, commands: Vec<MetadataCommand>) {
        if self.is_idle(cx) {
            for command in commands {
                tracing::info!(?command, "planned");
                self.propose(cx, None, command);
            }
        }
    }

    /// Whether this server's metadata includes all that it has proposed.
    pub fn is_idle(&self, cx: &MemberContext) -> bool {
        self.proposals.values().all(|proposal| proposal.is_shown(&cx.metadata))
    }

    /// Records that the leader has applied a proposal, and that `version` of the metadata includes
    /// it.
    pub fn handle_decided(
        &mut self,
        cx: &mut MemberContext,
        of: ProposalTicket,
        outcome: CommandOutcome,
        version: u64,
    ) {
        if let Some(proposal) = self.proposals.get_mut(&of) {
            proposal.decided = Some((outcome, version));
            self.answer_decided(cx);
        }
    }

    /// Aborts abandoned imports, takes drops and switches of aliases further, and fails or resends
    /// overdue proposals.
    pub fn tick(&mut self, cx: &mut MemberContext) {
        self.abort_abandoned_imports(cx);
        if let Some(closed) = drops::close_partitions(cx) {
            self.propose_unasked(cx, closed);
        }
        for fenced in switches::raise_fences(cx) {
            self.propose_unasked(cx, fenced);
        }
        self.fail_overdue(cx, cx.now);
        self.release_creates(cx);
        self.send_due(cx);
    }

    /// Fails the requests whose time is up by `now`, or whose outcome a revival has made unknown.
    pub fn fail_overdue(&mut self, cx: &mut MemberContext, now: Moment) {
        let metadata = cx.metadata.clone();
        let is_over = |p: &Proposal| p.deadline <= now || p.may_be_undone(&metadata);
        for (_, proposal) in self.proposals.extract_if(.., |_, proposal| is_over(proposal)) {
            let voters: Vec<_> = cx.metadata.voters.iter().map(ServerId::to_string).collect();
            let voters = voters.join(", ");
            let advice =
                format!("most of servers {voters} must be up to change the cluster's metadata");
            let error = match (&proposal.command, proposal.sent_at) {
                // The drop itself goes on.
                (&(MetadataCommand::Drop(id) | MetadataCommand::DropUnaliased(id)), _)
                    if proposal.is_shown(&cx.metadata) =>
                {
                    Error::TimedOut(format!("the collection {}", drops::progress(cx, id)))
                }
                (
                    MetadataCommand::SwitchAliases(_) | MetadataCommand::SwitchAliasesIf { .. },
                    _,
                ) if proposal.is_shown(&cx.metadata) => Error::TimedOut(SWITCH_GOES_ON.into()),
                (MetadataCommand::Declare(..) | MetadataCommand::Redefine(..), _)
                    if proposal.is_shown(&cx.metadata) =>
                {
                    Error::TimedOut(DECLARATION_GOES_ON.into())
                }
                (_, Some(_)) => {
                    Error::TimedOut(format!("the change may yet take effect; {advice}"))
                }
                _ if proposal.is_held && cx.groups.leader(METADATA_GROUP).is_some() => {
                    Error::Overloaded
                }
                (_, None) => Error::Unavailable(advice),
            };
            proposal.reply(cx, Reply::Failed(error));
        }
    }

    fn send_due(&mut self, cx: &mut MemberContext) {
        let Some(leader) = cx.groups.leader(METADATA_GROUP) else {
            for proposal in self.proposals.values_mut().filter(|p| p.sent_at.is_some()) {
                proposal.stranded_after.get_or_insert(cx.metadata.revivals());
            }
            return;
        };
        for (&ticket, proposal) in &mut self.proposals {
            let is_due = proposal.sent_at.is_none_or(|at| cx.now >= at + REPEAT_AFTER);
            if is_due && !proposal.is_held && proposal.decided.is_none() {
                if proposal.sent_at.replace(cx.now).is_none() {
                    proposal.refresh_origin(cx);
                }
                let propose = MetadataMessage::Propose(ticket, proposal.command.clone());
                cx.send(leader, Message::Metadata(propose));
            }
        }
    }

    /// Answers the decided proposals that this server's own metadata includes. Waiting for that
    /// lets the client's next request here rely on the change. A drop also waits until its
    /// collection is gone, though of several drops of one collection only the first succeeds.
    pub fn answer_decided(&mut self, cx: &mut MemberContext) {
        let metadata = cx.metadata.clone();
        let is_over = |ticket: &ProposalTicket, proposal: &mut Proposal| {
            let mut dropping = metadata.dropping_collections();
            proposal.is_shown(&metadata)
                && dropping.all(|(id, _)| proposal.command.dropped() != Some(id))
                && metadata.aliases.switches.values().all(|switch| switch.ticket != *ticket)
        };
        for (_, proposal) in self.proposals.extract_if(.., is_over) {
            let reply = match proposal.decided.expect("it was shown").0 {
                Ok(_) if proposal.has_lost_a_target(&metadata) => Reply::Failed(Error::TimedOut(
                    "the collection was deleted during the switch, which may not have been made"
                        .into(),
                )),
                Ok(collection) => Reply::Changed { collection, version: metadata.version },
                Err(rejection) => Reply::Failed(rejected(rejection)),
            };
            proposal.reply(cx, reply);
        }
        if self.release_creates(cx) {
            self.send_due(cx);
        }
    }

    /// Aborts this server's imports whose importers have gone, including those of its earlier
    /// boots.
    fn abort_abandoned_imports(&mut self, cx: &mut MemberContext) {
        self.imports.retain(|_, importer| importer.strong_count() > 0);
        for (&id, collection) in &cx.metadata.clone().collections {
            let own = collection.reserved_by().filter(|ticket| ticket.server == cx.me);
            if own.is_some_and(|ticket| !self.imports.contains_key(&ticket)) {
                self.propose_unasked(cx, MetadataCommand::Abort(id));
            }
        }
    }
}

impl Proposal {
    /// The settings and the placement, if this creates a collection.
    fn creation(&self) -> Option<(&Settings, &[ServerId])> {
        match &self.command {
            MetadataCommand::Create { settings, placement, .. }
            | MetadataCommand::CreateNew { settings, placement, .. }
            | MetadataCommand::CreateHidden { settings, placement, .. } => {
                Some((settings, placement))
            }
            _ => None,
        }
    }

    /// Gives a create its servers' present incarnations. While it waited, a disk may have been found old
    /// or mounted at last, and a group that begins with two members that have ended never has a leader.
    fn refresh_origin(&mut self, cx: &MemberContext) {
        if let MetadataCommand::Create { placement, origin: first, .. }
        | MetadataCommand::CreateNew { placement, origin: first, .. }
        | MetadataCommand::CreateHidden { placement, origin: first, .. } = &mut self.command
            && let Ok(current) = origin(cx, placement, Bytes::new())
        {
            *first = current;
        }
    }

    /// Whether the proposal has been decided, and `metadata` includes it.
    fn is_shown(&self, metadata: &Metadata) -> bool {
        self.decided.is_some_and(|(_, version)| version <= metadata.version)
            && !self.may_be_undone(metadata)
    }

    fn has_lost_a_target(&self, metadata: &Metadata) -> bool {
        matches!(&self.command, MetadataCommand::SwitchAliases(changes)
            | MetadataCommand::SwitchAliasesIf { changes, .. }
            if changes.values().flatten().any(|id| !metadata.collections.contains_key(id)))
    }

    fn may_be_undone(&self, metadata: &Metadata) -> bool {
        self.stranded_after.is_some_and(|revivals| revivals < metadata.revivals())
    }

    fn reply(self, cx: &mut MemberContext, reply: Reply) {
        if let Some(request) = self.request {
            cx.reply(request, reply);
        }
    }
}

/// How long a server that has taken another's address gives that one to turn up.
const AWAIT_DISPLACED: Duration = Duration::from_secs(10);
/// The origin of a new partition's Raft group. Fails if a server of the placement has never been
/// heard from, since an initial member's incarnation must be known. Starting the group without that
/// server would let it take writes that the loss of one disk could strand.
pub fn origin(
    cx: &MemberContext,
    placement: &[ServerId],
    manifest: Bytes,
) -> Result<PartitionOrigin, Error> {
    if placement.is_empty() {
        return Err(Error::NoSuchCollection);
    }
    // A saved incarnation may have ended since, and a group with a majority of those could never start.
    let is_heard = |server| server == cx.me || cx.groups.peer(server).is_some();
    let most_are_heard = 2 * placement.iter().filter(|&&id| is_heard(id)).count() > placement.len();
    let initial_member = |&server| match cx.groups.last_incarnation_of(server) {
        _ if server == cx.me => Ok((server, cx.groups.incarnation())),
        Some(incarnation) if is_heard(server) || most_are_heard => Ok((server, incarnation)),
        _ => Err(Error::Unavailable(format!(
            "server {server} is to hold a replica and is down; start it, or add a server"
        ))),
    };
    let initial_members = placement.iter().map(initial_member).collect::<Result<_, _>>()?;
    Ok(PartitionOrigin { initial_members, manifest, builder: cx.me, losses: 0 })
}
