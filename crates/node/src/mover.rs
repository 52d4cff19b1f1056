//! A server whose disk says that it was at another address.
//!
//! It may have moved, or it may be a copy of a server that still exists. If its peers took a copy
//! for the server, they would give up the real one's replicas. So before it says anything else, it
//! asks whether anyone has its id.

use std::collections::BTreeSet;
use std::time::Duration;

use trellis_cluster::Endpoint;
use trellis_consensus::Incarnation;
use trellis_types::{Moment, format};

use crate::enrolment::{Enrolment, Recovered};
use crate::wire::{self, Envelope, IdClaim};
use crate::{Channel, Config, Failure, Output};

const ASK_EVERY: Duration = Duration::from_millis(200);
/// How long the server listens for its original. By then its peers have also stopped keeping to its
/// old address.
const LISTEN_FOR: Duration = Duration::from_secs(2);
const MAX_RELAYS: usize = 8;

pub struct Mover {
    pub recovered: Recovered,
    from: Endpoint,
    ask_at: Moment,
    until: Moment,
    /// Why the server must stop.
    pub failure: Option<Failure>,
}

/// The address that a disk has for its server, if that is not the present one. A server with no
/// peers has nobody to mislead, and may run anywhere.
pub fn former_address(config: &Config, enrolment: &Enrolment) -> Option<Endpoint> {
    let servers = &enrolment.metadata.servers;
    let listed = &servers.get(&enrolment.server)?.endpoint;
    (servers.len() > 1 && *listed != config.server.endpoint).then(|| listed.clone())
}

/// Asks whichever process has the id of a disk that was at `from`.
pub fn ask_for_id(
    config: &Config,
    Enrolment { server, metadata }: &Enrolment,
    disk: Incarnation,
    from: &Endpoint,
    outputs: &mut Vec<Output>,
) {
    let question = Envelope::IdWanted(IdClaim::new(metadata, *server, config), disk);
    outputs.push(question.send_to(from.clone()));
    // Peers may reach the original where this server cannot, or know of a later address. One of them
    // may have moved to `from`.
    let relay = wire::encode(&Envelope::Relay(*server, Channel::Control));
    let message = [relay, wire::encode(&question)].concat();
    let peers = metadata.servers.values().map(|peer| &peer.endpoint).take(MAX_RELAYS);
    let relays = peers.chain(config.join.iter().take(MAX_RELAYS)).chain([from]);
    for to in BTreeSet::from_iter(relays.filter(|&to| *to != config.server.endpoint)) {
        let (to, message) = (to.clone(), message.clone().into());
        outputs.push(Output::Send { to, channel: Channel::Control, message, is_urgent: true });
    }
}

impl Mover {
    pub fn new(config: &Config, recovered: Recovered, from: Endpoint, now: Moment) -> Self {
        // Silence cannot clear a copy, whose original may only be restarting.
        let is_cleared = config.moved || recovered.groups.is_in_own_directory();
        let failure = (!is_cleared).then(|| Failure::Copied { from: from.clone() });
        Self { recovered, from, ask_at: now, until: now + LISTEN_FOR, failure }
    }

    pub fn handle_message(&mut self, config: &Config, mut bytes: &[u8]) {
        let Enrolment { server, metadata } = &self.recovered.enrolment;
        if let Ok(Envelope::IdTaken(claim) | Envelope::IdWanted(claim, _)) =
            format::take(&mut bytes)
            && claim.rivals(&IdClaim::new(metadata, *server, config))
        {
            self.failure = Some(Failure::Duplicate { of: claim.endpoint });
        }
    }

    /// Asks for the original, and returns whether the server may now take its place.
    pub fn poll(&mut self, config: &Config, now: Moment, outputs: &mut Vec<Output>) -> bool {
        if now >= self.ask_at && now < self.until {
            self.ask_at = now + ASK_EVERY;
            let Recovered { enrolment, groups, .. } = &self.recovered;
            ask_for_id(config, enrolment, groups.incarnation(), &self.from, outputs);
        }
        now >= self.until
    }

    pub fn next_timeout(&self) -> Moment {
        if self.failure.is_some() { Moment::ZERO } else { self.ask_at.min(self.until) }
    }
}
