//! Whether a revival has heard from everyone that may know better.
//!
//! A server that was down knows only the cluster of its own time, so its disk must not choose whom it asks.
//! Nothing is revived until the server has the newest metadata that any peer has, and every address of its
//! `join` list has answered. Raft then waits for every server of that metadata.
//!
//! A cluster with no majority cannot finish an upgrade, so the call uses messages that every build answers. A
//! server with no data answers a probe. A member answers a status poll that is addressed to its id, and repeats
//! the poll's number, which stands for the name that was called.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_cluster::Endpoint;
use trellis_types::{Moment, ServerId};

use super::MemberContext;
use crate::wire::{Envelope, Header, Message, cookie_of};

/// How long a server listens after it starts, for servers that are up and that it does not know of.
const LISTEN_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct RollCall {
    /// The version of the metadata that each peer last had.
    versions: BTreeMap<ServerId, u64>,
    /// The same for the addresses that have answered. It is 0 for a server with no data.
    answers: BTreeMap<Endpoint, u64>,
}

impl RollCall {
    pub fn hear(&mut self, header: &Header) {
        self.versions.insert(header.from, header.metadata_version);
    }

    pub fn hear_joiner(&mut self, cx: &MemberContext, name: &Endpoint) {
        if cx.config.join.contains(name) {
            self.answers.insert(name.clone(), 0);
        }
    }

    /// Notes that the [cookie](cookie_of) of a name has come back from a server, which may be this one.
    pub fn hear_cookie(&mut self, cx: &MemberContext, from: ServerId, cookie: u64) {
        let called =
            cx.config.join.iter().find(|name| cookie_of(cx.metadata.cluster, name) == cookie);
        if let Some(name) = called {
            self.answers.insert(name.clone(), self.versions.get(&from).copied().unwrap_or(0));
        }
    }

    /// Calls the addresses that are awaited, if a revival waits.
    pub fn call(&self, cx: &mut MemberContext) {
        if cx.groups.may_revive() || cx.groups.is_revival_held() {
            for name in Vec::from_iter(self.awaited(cx).cloned()) {
                let from = cx.config.server.endpoint.clone();
                let round = cookie_of(cx.metadata.cluster, &name);
                for &server in cx.metadata.servers.keys().filter(|&&server| server != cx.me) {
                    cx.messenger.send_at(server, name.clone(), &[Message::StatusPoll { round }]);
                }
                cx.outputs.push(Envelope::OwnName(round).send_to(name.clone()));
                cx.outputs.push(Envelope::Probe { from, name: name.clone() }.send_to(name));
            }
        }
    }

    /// Why nothing may be revived yet.
    pub fn obstacle(&self, cx: &MemberContext) -> Option<String> {
        let is_ahead = |&(&server, &version): &(&ServerId, &u64)| {
            version > cx.metadata.version && cx.groups.peer(server).is_some_and(|peer| peer.up)
        };
        if cx.now < listens_until(cx) {
            Some("this server is still listening for others".into())
        } else if let Some((server, _)) = self.versions.iter().find(is_ahead) {
            Some(format!("server {server} has newer metadata, which is being fetched"))
        } else {
            let name = self.awaited(cx).next()?;
            Some(match self.answers.contains_key(name) {
                true => format!("{name} has newer metadata, which may no longer list this server"),
                false => format!(
                    "{name} has not answered; start it, or if it is gone for good, take it out of \
                     this server's --join"
                ),
            })
        }
    }

    /// An address that the metadata lacks may be a server that joined later, or another name for a known one.
    fn awaited<'a>(&self, cx: &'a MemberContext) -> impl Iterator<Item = &'a Endpoint> {
        cx.config.join.iter().filter(move |&name| {
            *name != cx.config.server.endpoint
                && cx.metadata.servers.keys().all(|&id| cx.messenger.endpoint_of(id) != Some(name))
                && self.answers.get(name).is_none_or(|&version| version > cx.metadata.version)
        })
    }
}

fn listens_until(cx: &MemberContext) -> Moment {
    cx.liveness.started() + LISTEN_FOR
}
