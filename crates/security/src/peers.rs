//! Which certificates are those of this cluster's servers.

use std::sync::Arc;

use parking_lot::RwLock;
use rustls::CertificateError;
use rustls::client::WebPkiServerVerifier;
use rustls::pki_types::CertificateDer;
use webpki::EndEntityCert;

use crate::verifier::Policy;
use crate::{Certificate, PEER_NAME, PublicKey};

#[derive(Debug)]
pub struct Peers {
    pub usual: Arc<WebPkiServerVerifier>,
    pub revoked: RwLock<Vec<PublicKey>>,
}

impl Policy for Peers {
    fn usual(&self) -> Arc<WebPkiServerVerifier> {
        self.usual.clone()
    }

    /// Checks that a certificate has [`PEER_NAME`] itself, and not just a wildcard that matches it,
    /// and that it has not been revoked.
    fn check(&self, certificate: &CertificateDer) -> Result<(), CertificateError> {
        let parsed = EndEntityCert::try_from(certificate).or(Err(CertificateError::BadEncoding))?;
        if !parsed.valid_dns_names().any(|name| name.eq_ignore_ascii_case(PEER_NAME)) {
            return Err(CertificateError::NotValidForName);
        }
        let certificate = Certificate::parse(certificate).ok_or(CertificateError::BadEncoding)?;
        if self.revoked.read().contains(certificate.key()) {
            return Err(CertificateError::Revoked);
        }
        Ok(())
    }
}
