//! Sends and receives a member's messages. All that one turn sends to a peer on one channel leaves
//! in one envelope, unless it is large. Envelopes are numbered, so that one that the network
//! duplicates is recognised.
//!
//! Heartbeats and votes have an urgent envelope of their own, which overtakes queued data. It has no
//! number, since many numbers that arrived early would make that data look like old duplicates.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{Endpoint, Metadata};
use trellis_types::format::{self, FormatVersion};
use trellis_types::{Moment, ServerId};

use super::relay_routes::RelayRoutes;
use crate::wire::{self, Envelope, Header, Message};
use crate::{Channel, Output};

/// An envelope is closed once it is this large.
const ENVELOPE_BYTES: usize = 64 << 10;
/// How many of a peer's boots are remembered. A message would have to be delayed across that many
/// restarts to be accepted twice.
const REMEMBERED_BOOTS: usize = 16;
/// How long after a peer was last heard no other process may take its place.
const KEEP_TO_PEER_FOR: Duration = Duration::from_millis(1500);

pub struct Messenger {
    me: ServerId,
    endpoint: Endpoint,
    boot_id: u64,
    /// The id before this boot's run began. A peer may hear an envelope with it last, and answer that.
    started_as: u64,
    metadata: Arc<Metadata>,
    peers: BTreeMap<ServerId, PeerChannel>,
    open: BTreeMap<Destination, Vec<u8>>,
    closed: Vec<Output>,
    pub relay_routes: RelayRoutes,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Destination {
    server: ServerId,
    channel: Channel,
    is_urgent: bool,
}

impl Destination {
    fn ordinary(server: ServerId) -> Self {
        Self { server, channel: Channel::Control, is_urgent: false }
    }
}

#[derive(Default)]
struct PeerChannel {
    /// The endpoint in the peer's last envelope, which may be newer than the one in the metadata.
    endpoint: Option<Endpoint>,
    /// Until when that envelope's sender counts as running.
    running_until: Moment,
    sent: u64,
    /// The peer's recent boots, each with the sequence numbers seen from it. The one heard last
    /// comes first.
    boot_ids: VecDeque<(u64, Window)>,
}

impl Messenger {
    pub fn new(me: ServerId, endpoint: Endpoint, boot_id: u64, metadata: Arc<Metadata>) -> Self {
        Self {
            me,
            endpoint,
            boot_id,
            started_as: boot_id,
            metadata,
            peers: BTreeMap::new(),
            open: BTreeMap::new(),
            closed: Vec::new(),
            relay_routes: RelayRoutes::new(me),
        }
    }

    /// Goes on as a restarted server would, so that no envelope that was meant for the last boot counts as new.
    pub fn begin_boot(&mut self, boot_id: u64) {
        (self.boot_id, self.started_as) = (boot_id, boot_id);
    }

    /// Sends under a new id, so that peers take no envelope for one that another run of this boot has sent.
    pub fn begin_run(&mut self, run_id: u64) {
        self.boot_id = run_id;
    }

    pub fn set_metadata(&mut self, metadata: Arc<Metadata>) {
        self.metadata = metadata;
    }

    /// The boot of a peer that was heard last.
    pub fn boot_id_of(&self, server: ServerId) -> Option<u64> {
        self.peers.get(&server)?.boot_ids.front().map(|&(boot_id, _)| boot_id)
    }

    pub fn endpoint_of(&self, server: ServerId) -> Option<&Endpoint> {
        let heard = self.peers.get(&server).and_then(|peer| peer.endpoint.as_ref());
        heard.or_else(|| self.metadata.servers.get(&server).map(|server| &server.endpoint))
    }

    /// The endpoint in a server's last envelope, unless it has not counted as running for `span`.
    pub fn recent_endpoint_of(
        &self,
        server: ServerId,
        span: Duration,
        now: Moment,
    ) -> Option<&Endpoint> {
        self.peers.get(&server).filter(|peer| now < peer.running_until + span)?.endpoint.as_ref()
    }

    pub fn servers_at(&self, endpoint: &Endpoint) -> impl Iterator<Item = ServerId> {
        self.peers.keys().copied().filter(move |&server| self.endpoint_of(server) == Some(endpoint))
    }

    pub fn send(&mut self, to: ServerId, channel: Channel, message: &Message) {
        let is_urgent = matches!(message, Message::Consensus(packet) if packet.is_urgent());
        let to = Destination { server: to, channel, is_urgent };
        let envelope = self.envelope(to);
        match message {
            Message::Consensus(packet) => format::append_from(packet.format(), message, envelope),
            _ => format::append(message, envelope),
        }
        if envelope.len() >= ENVELOPE_BYTES {
            let envelope = self.open.remove(&to).unwrap_or_default();
            self.close(to, envelope);
        }
    }

    /// The peers to which this turn writes anyway. One may come twice.
    pub fn addressees(&self) -> impl Iterator<Item = ServerId> {
        self.open.keys().filter(|to| to.channel == Channel::Control).map(|to| to.server)
    }

    /// Sends a header, even if there is nothing else to send.
    pub fn greet(&mut self, to: ServerId) {
        self.envelope(Destination::ordinary(to));
    }

    /// Chooses again which peers to reach through a relay, and probes the direct link to each of
    /// those. Returns whether the choice has changed.
    pub fn revise_relay_routes(&mut self, now: Moment) -> bool {
        let has_changed = self.relay_routes.revise(self.metadata.servers.keys().copied(), now);
        for to in self.relay_routes.relays().clone().into_keys() {
            let to = Destination { is_urgent: true, ..Destination::ordinary(to) };
            let greeting = self.new_envelope(to);
            self.send_directly(to, greeting);
            // The probe is timed against relayed messages, which an idle peer would seldom get.
            self.envelope(to);
        }
        has_changed
    }

    /// Passes on messages between two servers that cannot reach each other.
    pub fn relay(&mut self, to: ServerId, channel: Channel, messages: &[u8]) {
        let envelope = format::take(&mut { messages });
        let is_urgent = matches!(envelope, Ok(Envelope::Messages(header)) if header.sequence == 0);
        let to = Destination { server: to, channel, is_urgent };
        self.send_directly(to, [&wire::encode(&Envelope::Relayed), messages].concat());
    }

    /// Whether an envelope may be from a copy of a server that is still running.
    pub fn is_from_rival(&self, header: &Header, now: Moment) -> bool {
        let peer = self.peers.get(&header.from).filter(|peer| now < peer.running_until);
        let Some(peer) = peer else { return false };
        if peer.endpoint.as_ref() != Some(&header.endpoint) {
            let listed = self.metadata.servers.get(&header.from);
            return listed.is_none_or(|server| server.endpoint != header.endpoint);
        }
        // A server that has restarted soon hears of this boot. A copy that only claims the server's
        // address never does.
        let is_same_boot = peer.boot_ids.front().is_some_and(|&(boot, _)| boot == header.boot_id);
        !is_same_boot && !self.is_for_this_boot(header)
    }

    fn is_for_this_boot(&self, header: &Header) -> bool {
        [self.boot_id, self.started_as].contains(&header.to_boot_id)
    }

    /// Learns where a server is from an envelope that it meant for another, and tells it where this
    /// one is.
    pub fn locate(&mut self, header: &Header, now: Moment) {
        let peer = self.peers.entry(header.from).or_default();
        if now >= peer.running_until {
            peer.endpoint = Some(header.endpoint.clone());
            self.greet(header.from);
        }
    }

    /// Sends to a server at an address where it may be. Any other member there answers with a greeting.
    pub fn send_at(&mut self, to: ServerId, address: Endpoint, messages: &[Message]) {
        let to @ Destination { channel, is_urgent, .. } = Destination::ordinary(to);
        let mut envelope = self.new_envelope(to);
        messages.iter().for_each(|message| format::append(message, &mut envelope));
        self.closed.push(Output::Send {
            to: address,
            channel,
            message: envelope.into(),
            is_urgent,
        });
    }

    /// Notes an envelope, and says whether it is certain not to have been seen before.
    pub fn receive(&mut self, header: &Header, now: Moment) -> bool {
        if self.boot_id_of(header.from) != Some(header.boot_id) {
            // Open envelopes are addressed to another boot. The peer would drop replies that joined them.
            let open = self.open.extract_if(.., |to, _| to.server == header.from);
            Vec::from_iter(open).into_iter().for_each(|(to, envelope)| self.close(to, envelope));
        }
        let peer = self.peers.entry(header.from).or_default();
        let known = peer.boot_ids.iter().position(|&(boot_id, _)| boot_id == header.boot_id);
        let earlier = known.and_then(|at| peer.boot_ids.remove(at));
        let (boot_id, mut window) = earlier.unwrap_or((header.boot_id, Window::default()));
        let is_new = window.admit(header.sequence);
        peer.boot_ids.push_front((boot_id, window));
        peer.boot_ids.truncate(REMEMBERED_BOOTS);
        peer.endpoint = Some(header.endpoint.clone());
        peer.running_until = now + KEEP_TO_PEER_FOR;
        // An envelope that was addressed to an earlier boot of this server may have been handled by
        // that boot.
        let is_for_this_boot = self.is_for_this_boot(header);
        if known.is_none() {
            self.greet(header.from);
        }
        is_new && is_for_this_boot
    }

    pub fn flush(&mut self, outputs: &mut Vec<Output>) {
        for (to, envelope) in std::mem::take(&mut self.open) {
            self.close(to, envelope);
        }
        outputs.append(&mut self.closed);
    }

    fn envelope(&mut self, to: Destination) -> &mut Vec<u8> {
        if !self.open.contains_key(&to) {
            let envelope = self.new_envelope(to);
            self.open.insert(to, envelope);
        }
        self.open.entry(to).or_default()
    }

    fn new_envelope(&mut self, Destination { server: to, is_urgent, .. }: Destination) -> Vec<u8> {
        let peer = self.peers.entry(to).or_default();
        peer.sent += u64::from(!is_urgent);
        let header = Header {
            cluster: self.metadata.cluster,
            from: self.me,
            to,
            endpoint: self.endpoint.clone(),
            boot_id: self.boot_id,
            to_boot_id: peer.boot_ids.front().map_or(0, |&(boot_id, _)| boot_id),
            sequence: if is_urgent { 0 } else { peer.sent },
            metadata_version: self.metadata.version,
            format: self.metadata.format(),
            requires_witness: self.metadata.settings.require_witness,
            unheard: self.relay_routes.unheard().to_vec(),
            history: (self.metadata.servers.len() > 1).then_some(self.metadata.history),
        };
        let mut envelope = Vec::with_capacity(2048);
        // A build from before the floor must not read this header, whose format would make it stop.
        format::append_in(FormatVersion::FLOOR, &Envelope::Messages(header), &mut envelope);
        envelope
    }

    fn close(&mut self, to: Destination, envelope: Vec<u8>) {
        match self.relay_routes.relay_for(to.server) {
            Some(relay) => {
                let wrapper = wire::encode(&Envelope::Relay(to.server, to.channel));
                self.send_directly(
                    Destination { server: relay, ..to },
                    [&wrapper[..], &envelope].concat(),
                );
            }
            None => self.send_directly(to, envelope),
        }
    }

    fn send_directly(&mut self, to: Destination, envelope: Vec<u8>) {
        let Destination { server, channel, is_urgent } = to;
        if let Some(to) = self.endpoint_of(server).cloned() {
            self.closed.push(Output::Send { to, channel, message: envelope.into(), is_urgent });
        }
    }
}

/// A sliding window of the sequence numbers that have been seen. A number that is older than the
/// window counts as seen.
#[derive(Default)]
struct Window {
    highest: u64,
    /// Bit `n` stands for `highest - n`.
    seen: u128,
}

impl Window {
    fn admit(&mut self, sequence: u64) -> bool {
        let shifted = |bits: u128, by: u64| if by < 128 { bits << by } else { 0 };
        if sequence > self.highest {
            self.seen = shifted(self.seen, sequence - self.highest);
            self.highest = sequence;
        }
        let bit = shifted(1, self.highest - sequence);
        let is_new = bit & !self.seen != 0;
        self.seen |= bit;
        is_new
    }
}

#[cfg(test)]
mod tests {
    use trellis_cluster::ClusterId;

    use super::*;
    use crate::Config;

    fn messenger(me: u32, boot_id: u64) -> Messenger {
        let server = Config::new("founder:1").server;
        let (metadata, _) = Metadata::found(ClusterId(1), server);
        Messenger::new(ServerId(me), format!("server:{me}").into(), boot_id, Arc::new(metadata))
    }

    fn header(from: &mut Messenger, to: u32) -> Header {
        let mut outputs = Vec::new();
        from.greet(ServerId(to));
        from.flush(&mut outputs);
        let [Output::Send { message, .. }] = &outputs[..] else { panic!("not one envelope") };
        let Ok(Envelope::Messages(header)) = format::decode(message) else {
            panic!("not messages")
        };
        header
    }

    #[test]
    fn an_envelope_is_new_once_even_out_of_order_and_across_the_receivers_restart() {
        let (mut receiver, mut sender) = (messenger(0, 10), messenger(1, 20));
        receiver.receive(&header(&mut sender, 0), Moment::ZERO);
        sender.receive(&header(&mut receiver, 1), Moment::ZERO);

        let first = header(&mut sender, 0);
        let second = header(&mut sender, 0);
        assert!(receiver.receive(&second, Moment::ZERO) && receiver.receive(&first, Moment::ZERO));
        assert!(
            !receiver.receive(&second, Moment::ZERO) && !receiver.receive(&first, Moment::ZERO)
        );
        assert!(!messenger(0, 11).receive(&second, Moment::ZERO));
    }

    #[test]
    fn what_is_sent_after_a_peers_new_boot_was_heard_is_addressed_to_that_boot() {
        let (mut server, mut restarted) = (messenger(0, 10), messenger(1, 21));
        server.receive(&header(&mut messenger(1, 20), 0), Moment::ZERO);
        restarted.receive(&header(&mut server, 1), Moment::ZERO);

        // Within one turn the server writes to the old boot, hears the new one, and answers it.
        server.greet(ServerId(1));
        server.receive(&header(&mut restarted, 0), Moment::ZERO);
        server.send(ServerId(1), Channel::Control, &Message::StatusPoll { round: 7 });
        let mut outputs = Vec::new();
        server.flush(&mut outputs);
        let Some(Output::Send { message, .. }) = outputs.last() else { panic!("no envelope") };
        let mut rest = &message[..];
        let Ok(Envelope::Messages(header)) = format::take(&mut rest) else { panic!("no header") };
        assert!(matches!(format::take(&mut rest), Ok(Message::StatusPoll { round: 7 })));
        assert!(restarted.receive(&header, Moment::ZERO));
    }

    #[test]
    fn a_number_too_old_to_remember_counts_as_seen() {
        let mut window = Window::default();
        assert!(window.admit(200) && window.admit(73));
        assert!(!window.admit(72));
    }
}
