//! Keeps a checkpoint's blobs on its server from the moment that it is offered until a peer has copied them.
//! Under writes it is soon replaced, and its blobs would be removed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_store::BlobId;
use trellis_types::{Moment, PartitionId, ServerId};

use crate::member::MemberContext;
use crate::member::replicas::{Replicas, blobs_of};
use crate::wire::{Message, TransferMessage};

/// An offer may wait for a second at its receiver, besides its trips.
const KEEP_OFFERED: Duration = Duration::from_secs(2);
/// How long after a receiver's last request a source keeps its pin.
const KEEP_FOR_RECEIVER: Duration = Duration::from_secs(10);
const RENEW_AFTER: Duration = Duration::from_secs(1);

/// The source's side.
#[derive(Default)]
pub struct Pins {
    /// By the owner of the blobs, and the receiver.
    of_receivers: BTreeMap<(PartitionId, ServerId), Pin>,
    of_offers: Vec<(PartitionId, Pin)>,
}

#[derive(Default)]
struct Pin {
    blobs: BTreeSet<BlobId>,
    until: Moment,
}

impl Pins {
    /// Those of this owner's blobs that peers are copying, or may be about to.
    pub fn of(&self, owner: PartitionId) -> BTreeSet<BlobId> {
        let pins = self.of_receivers.range((owner, ServerId(0))..=(owner, ServerId(u32::MAX)));
        let pins = pins.map(|(_, pin)| pin).chain(self.offers(owner));
        pins.flat_map(|pin| &pin.blobs).copied().collect()
    }

    /// Pins a replica's latest checkpoint for a moment.
    pub fn keep_offered(&mut self, cx: &MemberContext, owner: PartitionId) {
        if let Some((_, checkpoint)) = cx.groups.checkpoints().find(|&(id, _)| id == owner) {
            let blobs = blobs_of(&checkpoint.manifest).into_iter().collect();
            self.of_offers.push((owner, Pin { blobs, until: cx.now + KEEP_OFFERED }));
        }
    }

    /// Renews a receiver's pin. A copy begins with the one blob that its checkpoint shares with no
    /// other, so a blob outside the pin means that the receiver has begun again.
    pub fn renew(&mut self, replicas: &Replicas, receiver: ServerId, blob: BlobId, now: Moment) {
        let mut pin = self.of_receivers.remove(&(blob.owner, receiver)).unwrap_or_default();
        pin.until = now + KEEP_FOR_RECEIVER;
        if !pin.blobs.contains(&blob) {
            let replica = replicas.all().get(&blob.owner);
            let kept = replica.into_iter().flat_map(|replica| replica.checkpoints.kept_blobs());
            let offered = self.offers(blob.owner).flat_map(|offer| &offer.blobs).copied();
            pin.blobs = kept.chain(offered).chain([blob]).collect();
        }
        self.of_receivers.insert((blob.owner, receiver), pin);
    }

    pub fn expire(&mut self, now: Moment) {
        self.of_receivers.retain(|_, pin| now < pin.until);
        self.of_offers.retain(|(_, pin)| now < pin.until);
    }

    fn offers(&self, owner: PartitionId) -> impl Iterator<Item = &Pin> {
        self.of_offers.iter().filter(move |(of, _)| *of == owner).map(|(_, pin)| pin)
    }
}

/// The receiver's side. It lasts for the whole fetch, which may begin with a long wait for the disk.
pub struct PinRequest {
    /// The server whose checkpoint this is.
    keeper: ServerId,
    /// The blob that is being copied, or will be first.
    pub blob: BlobId,
    renew_at: Moment,
}

impl PinRequest {
    pub fn new(keeper: ServerId, blob: BlobId) -> Self {
        Self { keeper, blob, renew_at: Moment::ZERO }
    }

    /// Returns the message to send, if one is due. The answer to it is an empty chunk, which is ignored.
    pub fn poll(&mut self, now: Moment) -> Option<(ServerId, Message)> {
        let want =
            TransferMessage::Want { blob: self.blob, offset: self.blob.len, may_link: false };
        (now >= self.renew_at).then(|| {
            self.renew_at = now + RENEW_AFTER;
            (self.keeper, Message::Transfer(want))
        })
    }
}
