//! A member's dealings with servers that are not in its cluster, or do not know that they are.

use std::time::Duration;

use trellis_cluster::{Command, Metadata, Server};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Ending, Member};
use crate::wire::{Envelope, Header};

const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

impl Member {
    /// Takes a server in: under its old id if its endpoint is known, and otherwise under a new one.
    /// The first needs no majority, since it changes nothing.
    pub(super) fn handle_knock(&mut self, server: Server, pass: Option<u64>) {
        let right_pass = xxh3_64_with_seed(server.endpoint.as_bytes(), self.cx.metadata.cluster.0);
        let answer = match self.cx.metadata.server_at(&server.endpoint) {
            _ if !server.build.reads(self.cx.metadata.format) => {
                Envelope::Incompatible(self.cx.metadata.format)
            }
            // The id's owner has moved, and the metadata is about to say so.
            Some(id)
                if id == self.cx.me || self.cx.post.endpoint_of(id) != Some(&server.endpoint) =>
            {
                return;
            }
            Some(_) => Envelope::Welcome(self.cx.metadata.clone()),
            None if pass == Some(right_pass) => {
                return self.propose_unasked(Command::Admit(server));
            }
            None => Envelope::Pass(right_pass),
        };
        self.cx.outputs.push(answer.send_to(server.endpoint));
    }

    /// Another cluster has sent a heartbeat to this address.
    pub(super) fn handle_stranger(&mut self, header: &Header) {
        if self.is_unused_cluster() {
            let knock = Envelope::Knock { server: self.cx.config.server.clone(), pass: None };
            self.cx.outputs.push(knock.send_to(header.endpoint.clone()));
        } else if self.cx.now >= self.complain_at {
            self.complain_at = self.cx.now + COMPLAIN_EVERY;
            tracing::error!(
                "{} of cluster {} expects one of its own here, but this data directory belongs to \
                 cluster {}; empty the directory to rejoin that cluster, or use another address",
                header.endpoint,
                header.cluster,
                self.cx.metadata.cluster,
            );
        }
    }

    /// A founder that lost its disk while its peers could not be heard has founded a second
    /// cluster. The mistake can be undone for as long as nothing has been put in that.
    pub(super) fn handle_welcome(&mut self, metadata: &Metadata) {
        let is_listed = metadata.server_at(&self.cx.config.server.endpoint).is_some();
        if is_listed && metadata.cluster != self.cx.metadata.cluster && self.is_unused_cluster() {
            let cluster = metadata.cluster;
            tracing::warn!(%cluster, "a cluster claims this server; going back to it");
            self.ending = Some(Ending::Claimed);
        }
    }

    fn is_unused_cluster(&self) -> bool {
        self.cx.metadata.servers.len() == 1 && self.cx.metadata.collections.is_empty()
    }
}
