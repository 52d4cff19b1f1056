//! A cluster's certificates and API keys.
//!
//! An [`Authority`] gives each server an [`Identity`]. Its certificate has two names: the server's
//! host, which clients verify, and [`PEER_NAME`], which other servers verify. Clients authenticate
//! with [`Keys`].

mod authorities;
mod authority;
mod certificate;
mod identity;
mod keys;
mod peers;
mod pem_file;
mod verifier;

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use rustls::crypto::CryptoProvider;

pub use rustls::client::danger::ServerCertVerifier;

pub use crate::authorities::trust_file;
pub use crate::authority::Authority;
pub use crate::certificate::{Certificate, PublicKey};
pub use crate::identity::Identity;
pub use crate::keys::{Grant, Key, KeyCounts, Keys, Right};
pub use crate::pem_file::PemFile;

/// The name in a certificate that marks its holder as a server of the cluster, at any address.
/// Requiring it means that other certificates from the same authority are not accepted as servers'.
/// The name is never looked up in DNS.
pub const PEER_NAME: &str = "peer.trellis.internal";

const CA_FILE: &str = "ca.pem";
const CERTIFICATE_FILE: &str = "cert.pem";
const KEY_FILE: &str = "key.pem";
const REVOKED_FILE: &str = "revoked.pem";

/// The cryptography for TLS. `ring` has no post-quantum key exchange, but builds in a fifth of the
/// time of `aws-lc-rs`.
#[expect(deprecated)]
pub fn crypto() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// Options for creating a file that only its owner may read.
fn secret_file() -> OpenOptions {
    let mut options = File::options();
    options.create(true).write(true).mode(0o600);
    options
}

/// Writes to the open file at `path`, and syncs it and its name, since no server starts without it.
fn save(mut file: File, path: &Path, text: impl AsRef<[u8]>) -> io::Result<()> {
    file.write_all(text.as_ref())?;
    file.sync_all()?;
    File::open(path.with_file_name("."))?.sync_all()
}
