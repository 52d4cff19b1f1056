//! A cluster's certificates and API keys.
//!
//! An [`Authority`] gives each server an [`Identity`]: a certificate for its host, by which clients
//! know it, and for [`PEER_NAME`], by which servers know each other. Clients show [`Keys`].

mod authority;
mod identity;
mod keys;

use std::fs::{File, OpenOptions};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;

use rustls::crypto::CryptoProvider;

pub use crate::authority::Authority;
pub use crate::identity::Identity;
pub use crate::keys::{Keys, Right};

/// Whoever holds a certificate for this name is a server of the cluster, at whatever address. So an
/// authority that also signs for other purposes does not make servers of everyone. It is never
/// looked up.
pub const PEER_NAME: &str = "peer.trellis.internal";

const CA_FILE: &str = "ca.pem";
const CERTIFICATE_FILE: &str = "cert.pem";
const KEY_FILE: &str = "key.pem";

/// `ring` has no post-quantum key exchange, but builds in a fifth of the time of `aws-lc-rs`.
#[expect(deprecated)]
pub fn crypto() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// For writing a file that only its owner may read.
fn secret_file() -> OpenOptions {
    let mut options = File::options();
    options.create(true).write(true).mode(0o600);
    options
}
