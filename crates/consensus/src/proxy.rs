//! Letting a server that has long been away resume although one of its witnesses has died since.
//!
//! A server whose replicas no longer listen to an absent peer leaves a **proxy** with every other
//! server: the last claim that it heard from that peer. It can listen again only by adding the peer to
//! its witnesses, and whoever confirms an addition first gives up the proxy. So while all of them
//! still hold it, the absent peer can judge its own disk by the proxy, as its author would have.
//!
//! Proxies are never saved. A holder that restarts has none, so its own disk cannot mislead anyone.
//! journal/bug-H10-late-initial-member.md has the whole argument.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_types::ServerId;

use crate::peers::Peers;
use crate::witness::{BootId, Claim, Incarnation, Witness};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Proxy {
    pub author: ServerId,
    pub incarnation: Incarnation,
    pub absent: ServerId,
    /// The furthest claim that the author has heard from the absent server.
    pub claim: Claim,
    /// A digest of the cluster's servers. One that has since been removed may have given up the proxy.
    pub servers: u64,
}

/// The proxies that peers have left with this server.
#[derive(Debug, Default)]
pub(crate) struct HeldProxies {
    /// Each with the boot of its author that left it.
    by_author: BTreeMap<ServerId, (BootId, Proxy)>,
    /// Where each peer's log stood when it last asked this server to confirm an addition.
    asked_at: BTreeMap<(ServerId, Incarnation), u64>,
}

impl HeldProxies {
    /// Takes the proxy, or the lack of one, from a heartbeat that was sent during this server's boot.
    /// A heartbeat that an addition has overtaken counts for nothing.
    pub fn hear(&mut self, author: ServerId, claim: Claim, proxy: Option<Proxy>) {
        if self.asked_at.get(&(author, claim.incarnation)).is_none_or(|&at| at <= claim.synced) {
            self.by_author.remove(&author);
            self.by_author.extend(proxy.map(|proxy| (author, (claim.boot_id, proxy))));
        }
    }

    /// Gives up the proxy of a peer that asks to have an addition confirmed.
    pub fn give_up(&mut self, author: ServerId, claim: Claim) {
        self.by_author.remove(&author);
        let asked_at = self.asked_at.entry((author, claim.incarnation)).or_default();
        *asked_at = claim.synced.max(*asked_at);
    }

    /// The proxy to pass on to `absent`. An author that has restarted since is bound by none, since it
    /// may have lost its disk, or been told to do without a witness.
    pub fn held_for(&self, absent: ServerId, peers: &Peers, witness: &Witness) -> Option<Proxy> {
        let is_valid = |&&(boot_id, proxy): &&(BootId, Proxy)| {
            proxy.absent == absent
                && Some(proxy.servers) == peers.digest_of_servers()
                && !peers.is_heard(proxy.author)
                && witness.newest_claim(proxy.author).map(|new| (new.incarnation, new.boot_id))
                    == Some((proxy.incarnation, boot_id))
        };
        self.by_author.values().find(is_valid).map(|&(_, proxy)| proxy)
    }
}
