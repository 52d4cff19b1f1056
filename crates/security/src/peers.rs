//! Which certificates are those of this cluster's servers.

use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, Error, SignatureScheme};
use webpki::EndEntityCert;

use crate::PEER_NAME;

/// The usual checks of a server's certificate, and then [`Self::check`].
#[derive(Debug)]
pub struct PeerVerifier {
    pub usual: Arc<WebPkiServerVerifier>,
    /// The public keys of revoked certificates. A certificate's own bytes would not do, because its
    /// holder can give it another valid signature.
    pub revoked: Vec<SubjectPublicKeyInfoDer<'static>>,
}

impl PeerVerifier {
    /// Checks that a certificate has [`PEER_NAME`] itself, and not just a wildcard that matches it,
    /// and that it has not been revoked.
    pub fn check(&self, certificate: &CertificateDer) -> Result<(), CertificateError> {
        let parsed = EndEntityCert::try_from(certificate).or(Err(CertificateError::BadEncoding))?;
        if !parsed.valid_dns_names().any(|name| name.eq_ignore_ascii_case(PEER_NAME)) {
            return Err(CertificateError::NotValidForName);
        }
        if self.revoked.contains(&parsed.subject_public_key_info()) {
            return Err(CertificateError::Revoked);
        }
        Ok(())
    }
}

impl ServerCertVerifier for PeerVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        issuers: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verified = self.usual.verify_server_cert(certificate, issuers, name, ocsp, now)?;
        self.check(certificate)?;
        Ok(verified)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
