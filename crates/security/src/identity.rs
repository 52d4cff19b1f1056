//! A server's TLS configuration: the certificate that it presents, and those that it accepts.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig, ServerConnection};
use tonic::transport::{Certificate, ClientTlsConfig};

use crate::{CA_FILE, CERTIFICATE_FILE, KEY_FILE, PEER_NAME, crypto};

pub struct Identity {
    /// The configuration for incoming connections. A caller with no certificate is accepted, and
    /// may then present an API key.
    pub accepting: Arc<ServerConfig>,
    /// The configuration for connecting to a peer, which is verified as [`Self::peer_name`].
    pub dialing: Arc<ClientConfig>,
    /// The same as `dialing`, in the form that gRPC channels need.
    pub dialing_grpc: ClientTlsConfig,
}

impl Identity {
    /// Reads `ca.pem`, `cert.pem` and `key.pem`, and checks that the certificate would be accepted
    /// both by peers and by clients that reach this server as `host`.
    pub fn load(dir: &Path, host: &str) -> Result<Self> {
        let read = |name| fs::read(dir.join(name)).with_context(|| format!("cannot read {name}"));
        let ca_pem = read(CA_FILE)?;
        let chain_pem = read(CERTIFICATE_FILE)?;
        let key_pem = read(KEY_FILE)?;
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(&ca_pem).flatten());
        let roots = Arc::new(roots);
        let chain: Vec<_> = CertificateDer::pem_slice_iter(&chain_pem).flatten().collect();
        let key = PrivateKeyDer::from_pem_slice(&key_pem).context("key.pem holds no key")?;

        let crypto = crypto();
        let callees = WebPkiServerVerifier::builder_with_provider(roots.clone(), crypto.clone());
        let callees = callees.build().context("ca.pem holds no certificate")?;
        let callers = WebPkiClientVerifier::builder_with_provider(roots, crypto.clone());
        let callers = callers.allow_unauthenticated().build()?;
        let (own, issuers) = chain.split_first().context("cert.pem holds no certificate")?;
        callees
            .verify_server_cert(own, issuers, &Self::peer_name(), &[], UnixTime::now())
            .and(callers.verify_client_cert(own, issuers, UnixTime::now()))
            .context("other servers would not accept cert.pem; make one with `trellis certs`")?;
        verify_server_name(&own.try_into()?, &host.try_into()?).with_context(|| {
            format!("clients would not accept cert.pem; give --advertise a name in it, not {host}")
        })?;

        let mut accepting = ServerConfig::builder_with_provider(crypto.clone())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(callers)
            .with_single_cert(chain.clone(), key.clone_key())
            .context("key.pem is not the key of cert.pem")?;
        accepting.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        // Connections are long-lived, so TLS session resumption would save little.
        accepting.send_tls13_tickets = 0;
        let mut dialing = ClientConfig::builder_with_provider(crypto)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_webpki_verifier(callees)
            .with_client_auth_cert(chain, key)?;
        dialing.resumption = Resumption::disabled();
        let dialing_grpc = ClientTlsConfig::new()
            .ca_certificate(Certificate::from_pem(ca_pem))
            .identity(tonic::transport::Identity::from_pem(chain_pem, key_pem))
            .domain_name(PEER_NAME);
        Ok(Self { accepting: accepting.into(), dialing: dialing.into(), dialing_grpc })
    }

    pub fn peer_name() -> ServerName<'static> {
        PEER_NAME.try_into().expect("a valid name")
    }

    /// Whether the caller is a server of this cluster. Only the name is checked here. The handshake
    /// has already verified the certificate's issuer, and that the caller holds its private key.
    pub fn is_peer(caller: &ServerConnection) -> bool {
        let Some([certificate, ..]) = caller.peer_certificates() else { return false };
        ParsedCertificate::try_from(certificate)
            .is_ok_and(|parsed| verify_server_name(&parsed, &Self::peer_name()).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Authority;

    fn issue(dir: &Path, host: &str) -> std::path::PathBuf {
        Authority::open(dir).unwrap().issue(&[host], 1).unwrap()
    }

    fn complaint(dir: &Path) -> String {
        Identity::load(dir, "host").err().expect("it is refused").to_string()
    }

    #[test]
    fn a_server_that_is_added_later_is_trusted_by_the_first() {
        let dir = tempfile::tempdir().unwrap();
        let first = issue(dir.path(), "10.0.0.1");
        let later = issue(dir.path(), "later.example");
        fs::copy(first.join(CA_FILE), later.join(CA_FILE)).unwrap();
        Identity::load(&later, "later.example").unwrap();
        assert!(complaint(&later).contains("clients would not accept"));
    }

    #[test]
    fn files_that_do_not_belong_together_are_refused() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [ours, theirs] = dirs.each_ref().map(|dir| issue(dir.path(), "host"));
        fs::copy(theirs.join(KEY_FILE), ours.join(KEY_FILE)).unwrap();
        assert!(complaint(&ours).contains("is not the key of"));
        fs::copy(theirs.join(CERTIFICATE_FILE), ours.join(CERTIFICATE_FILE)).unwrap();
        assert!(complaint(&ours).contains("would not accept"));
    }
}
