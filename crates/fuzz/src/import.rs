//! Edits to what the builders of an import send each other. The import may fail, or build a
//! graph of wrong rows, but it must end.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use trellis_import::{
    Builder, BuilderPeers, Delivery, Errand, Error, Pending, Plan, Result, Wanted,
};
use trellis_store::{Blobs, Disk, Manifest, MemoryDisk};
use trellis_types::{PartitionId, ServerId};

use crate::Edit;
use crate::story::{SCHEMA, SHAPE, rows};

const SERVER: ServerId = ServerId(1);

pub fn deliveries(script: &[u8]) {
    static MESSAGES: LazyLock<usize> = LazyLock::new(|| import(&[], 1).expect("valid rows"));
    import(script, *MESSAGES).ok();
}

/// Runs an import, with the script's edits spread over its first `count` messages. Returns how many
/// messages were sent.
fn import(script: &[u8], count: usize) -> Result<usize> {
    static PLAN: LazyLock<Arc<Plan>> = LazyLock::new(|| {
        let (ids, vectors) = rows();
        Arc::new(Plan::new(SCHEMA, SHAPE, &ids, &vectors, &[(SERVER, None)]).expect("valid rows"))
    });
    let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
    let builder = &Builder::new(SERVER, SCHEMA, PLAN.clone(), &disk, 64 << 20)?;
    let loopback = Loopback { builder, script, count, sent: AtomicUsize::new(0) };
    let (ids, vectors) = rows();
    builder.route(&ids, &vectors, &loopback)?;
    let sealed = builder.seal(&loopback)?;
    builder.link(&loopback.carry(sealed)?, &loopback)?;
    for partition in builder.partitions() {
        let blobs = Blobs::new(disk.clone(), PartitionId(1 + partition));
        let parts = builder.assemble(partition, &blobs)?;
        let manifest = Manifest::first(&blobs, &parts.graph, parts.segment)?;
        trellis_replica::complete_first_checkpoint(&blobs, manifest, parts.directory)?;
    }
    Ok(loopback.sent.into_inner())
}

/// Connects a builder to itself, and applies the script's edits to its messages.
struct Loopback<'a> {
    builder: &'a Builder,
    script: &'a [u8],
    count: usize,
    sent: AtomicUsize,
}

impl Loopback<'_> {
    fn carry<T: Serialize + DeserializeOwned>(&self, message: T) -> Result<T> {
        let mut bytes = postcard::to_stdvec(&message).expect("a message is plain data");
        let nth = self.sent.fetch_add(1, Ordering::Relaxed);
        Edit::run_script(self.script, nth, self.count, &mut bytes);
        postcard::from_bytes(&bytes).map_err(|_| Error::Malformed("a message"))
    }
}

impl BuilderPeers for Loopback<'_> {
    fn deliver(&self, _: ServerId, Delivery { payload, runs, bytes }: Delivery) -> Pending<()> {
        let accept =
            |(payload, runs, bytes)| self.builder.accept(&Delivery { payload, runs, bytes });
        self.carry((payload, runs, bytes)).and_then(accept).into()
    }

    fn fetch(&self, _: ServerId, wanted: &[Wanted]) -> Pending<Bytes> {
        let codes = self.carry(wanted.to_vec()).and_then(|wanted| self.builder.codes(&wanted));
        codes.and_then(|codes| self.carry(codes.into())).into()
    }

    fn send_errand(&self, _: ServerId, errand: Errand, body: Bytes) -> Pending<Bytes> {
        let errand = self.carry((errand, body));
        errand
            .and_then(|(errand, body)| self.builder.run_errand(&errand, &body))
            .map(Bytes::from)
            .into()
    }
}
