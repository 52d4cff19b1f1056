//! What a certificate says of its holder.

use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;

/// Identifies a certificate's holder. The certificate's own bytes would not do, because its holder can
/// give it another valid signature.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PublicKey(Vec<u8>);

/// A well-formed certificate, whoever has issued it.
pub struct Certificate {
    der: CertificateDer<'static>,
    key: PublicKey,
}

impl Certificate {
    pub fn parse(der: &[u8]) -> Option<Self> {
        let der = CertificateDer::from(der.to_vec());
        let key = ParsedCertificate::try_from(&der).ok()?.subject_public_key_info();
        Some(Self { der, key: PublicKey(key.to_vec()) })
    }

    pub fn key(&self) -> &PublicKey {
        &self.key
    }

    pub fn names(&self, host: &str) -> bool {
        let both = ParsedCertificate::try_from(&self.der).ok().zip(ServerName::try_from(host).ok());
        both.is_some_and(|(parsed, name)| verify_server_name(&parsed, &name).is_ok())
    }
}
