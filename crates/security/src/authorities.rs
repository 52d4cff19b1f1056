//! The authorities that a client trusts. Their file is read for each connection, so that a client
//! outlives a change of authority.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustls::RootCertStore;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::CertificateDer;

use crate::verifier::{Policy, Verifier};
use crate::{PemFile, crypto};

#[derive(Debug)]
struct Authorities {
    path: PathBuf,
    /// What the file last held. It stands while the file is being replaced, or if it was a temporary one.
    last: Mutex<Arc<WebPkiServerVerifier>>,
}

/// Verifies servers by the authorities that the file has at the time.
pub fn trust_file(path: &Path) -> Result<Arc<dyn ServerCertVerifier>> {
    let last = Mutex::new(read(path)?);
    Ok(Arc::new(Verifier(Authorities { path: std::path::absolute(path)?, last })))
}

impl Policy for Authorities {
    fn usual(&self) -> Arc<WebPkiServerVerifier> {
        if let Ok(present) = read(&self.path) {
            *self.last.lock() = present;
        }
        self.last.lock().clone()
    }
}

fn read(path: &Path) -> Result<Arc<WebPkiServerVerifier>> {
    let roots =
        roots_of(&PemFile::read(path)?.certificates()).context("a certificate is damaged")?;
    WebPkiServerVerifier::builder_with_provider(roots, crypto())
        .build()
        .context("it holds no certificate")
}

pub(crate) fn roots_of(authorities: &[CertificateDer]) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
    Ok(roots.into())
}
