//! A server's TLS configuration: the certificate that it presents, and those that it accepts.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{
    CertificateDer, PrivateKeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{CertificateError, ClientConfig, RootCertStore, ServerConfig, ServerConnection};
use tonic::transport::{ClientTlsConfig, Endpoint};

use crate::peers::PeerVerifier;
use crate::{CA_FILE, CERTIFICATE_FILE, KEY_FILE, PEER_NAME, REVOKED_FILE, crypto};

pub struct Identity {
    /// The configuration for incoming connections. A caller with no certificate is accepted, and
    /// may then present an API key.
    pub accepting: Arc<ServerConfig>,
    /// The configuration for connecting to a peer, which is verified as [`Self::peer_name`].
    pub dialing: Arc<ClientConfig>,
    /// The same as `dialing`, in the form that gRPC channels need.
    dialing_grpc: ClientTlsConfig,
    peers: Arc<PeerVerifier>,
    /// The Unix time at which the certificate expires, or one of its issuers' if that is sooner.
    pub expires_at_s: u64,
}

impl Identity {
    /// Reads `ca.pem`, `cert.pem`, `key.pem` and any `revoked.pem`, and checks that the certificate
    /// would be accepted both by peers and by clients that reach this server as `host`.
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
        let usual = callees.build().context("ca.pem holds no certificate")?;
        let revoked = revoked_keys(dir).with_context(|| format!("cannot use {REVOKED_FILE}"))?;
        let peers = Arc::new(PeerVerifier { usual, revoked });
        let callers = WebPkiClientVerifier::builder_with_provider(roots, crypto.clone());
        let callers = callers.allow_unauthenticated().build()?;
        let (own, issuers) = chain.split_first().context("cert.pem holds no certificate")?;
        peers
            .verify_server_cert(own, issuers, &Self::peer_name(), &[], UnixTime::now())
            .and(callers.verify_client_cert(own, issuers, UnixTime::now()))
            .context("other servers would not accept cert.pem; make one with `trellis certs`")?;
        verify_server_name(&own.try_into()?, &host.try_into()?).with_context(|| {
            format!("clients would not accept cert.pem; give --advertise a name in it, not {host}")
        })?;
        let expires_at_s = expiry(&chain, &ca_pem, &peers.usual);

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
            .dangerous()
            .with_custom_certificate_verifier(peers.clone())
            .with_client_auth_cert(chain, key)?;
        dialing.resumption = Resumption::disabled();
        let dialing_grpc = ClientTlsConfig::new()
            .identity(tonic::transport::Identity::from_pem(chain_pem, key_pem))
            .domain_name(PEER_NAME);
        Ok(Self {
            accepting: accepting.into(),
            dialing: dialing.into(),
            dialing_grpc,
            peers,
            expires_at_s,
        })
    }

    /// Makes a gRPC endpoint connect as `dialing` does.
    pub fn protect_grpc(
        &self,
        endpoint: Endpoint,
        timeout: Duration,
    ) -> Result<Endpoint, tonic::transport::Error> {
        endpoint.tls_config_with_verifier(
            self.dialing_grpc.clone().timeout(timeout),
            self.peers.clone(),
        )
    }

    pub fn peer_name() -> ServerName<'static> {
        PEER_NAME.try_into().expect("a valid name")
    }

    /// Whether the caller is a server of this cluster. The handshake has already verified the
    /// certificate's issuer, and that the caller holds its private key.
    pub fn is_peer(&self, caller: &ServerConnection) -> bool {
        let Some([certificate, ..]) = caller.peer_certificates() else { return false };
        self.peers.check(certificate).is_ok()
    }
}

fn revoked_keys(dir: &Path) -> Result<Vec<SubjectPublicKeyInfoDer<'static>>> {
    let pem = match fs::read(dir.join(REVOKED_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        read => read?,
    };
    let keys = CertificateDer::pem_slice_iter(&pem).map(|certificate| {
        Ok(ParsedCertificate::try_from(&certificate?)?.subject_public_key_info())
    });
    let keys: Vec<_> = keys.collect::<Result<_>>()?;
    anyhow::ensure!(!keys.is_empty() || pem.trim_ascii().is_empty(), "it holds no certificate");
    Ok(keys)
}

/// The Unix time at which a chain stops being valid. `ca_pem` may also hold an authority that is
/// being replaced, which does not count.
fn expiry(chain: &[CertificateDer], ca_pem: &[u8], verifier: &WebPkiServerVerifier) -> u64 {
    let name = Identity::peer_name();
    // The verifier tells a certificate's last moment only when it finds that it has passed.
    let end_of_time = UnixTime::since_unix_epoch(Duration::from_secs(u64::MAX));
    let expiry_of = |certificate: &CertificateDer| match verifier.verify_server_cert(
        certificate,
        &[],
        &name,
        &[],
        end_of_time,
    ) {
        Err(rustls::Error::InvalidCertificate(CertificateError::ExpiredContext {
            not_after,
            ..
        })) => not_after.as_secs(),
        _ => u64::MAX,
    };
    let is_issuer = |authority: &CertificateDer| {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates([authority.clone()]);
        let alone = WebPkiServerVerifier::builder_with_provider(roots.into(), crypto()).build();
        alone.is_ok_and(|alone| {
            alone.verify_server_cert(&chain[0], &chain[1..], &name, &[], UnixTime::now()).is_ok()
        })
    };
    let authorities = CertificateDer::pem_slice_iter(ca_pem).flatten().filter(is_issuer);
    let authority = authorities.map(|authority| expiry_of(&authority)).max();
    chain.iter().map(expiry_of).chain(authority).min().unwrap_or(u64::MAX)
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
    fn one_certificate_may_serve_all_the_hosts_of_a_domain() {
        let dir = tempfile::tempdir().unwrap();
        let shared = issue(dir.path(), "*.peers.example");
        Identity::load(&shared, "seventh.peers.example").unwrap();
        assert!(complaint(&shared).contains("clients would not accept"));
    }

    #[test]
    fn a_server_dials_no_peer_whose_certificate_is_revoked() {
        let dir = tempfile::tempdir().unwrap();
        let [own, drained, kept] = ["host", "drained", "kept"].map(|host| issue(dir.path(), host));
        fs::copy(drained.join(CERTIFICATE_FILE), own.join(REVOKED_FILE)).unwrap();
        let dialing = Identity::load(&own, "host").unwrap().dialing;
        let is_accepted = |dir: &Path, host| {
            let mut callee = ServerConnection::new(Identity::load(dir, host).unwrap().accepting);
            let mut caller = rustls::ClientConnection::new(dialing.clone(), Identity::peer_name());
            let (callee, caller) = (callee.as_mut().unwrap(), caller.as_mut().unwrap());
            let (mut hello, mut answer) = (Vec::new(), Vec::new());
            caller.write_tls(&mut hello).unwrap();
            callee.read_tls(&mut &hello[..]).unwrap();
            callee.process_new_packets().unwrap();
            callee.write_tls(&mut answer).unwrap();
            caller.read_tls(&mut &answer[..]).unwrap();
            caller.process_new_packets().is_ok() && !caller.is_handshaking()
        };
        assert!(is_accepted(&kept, "kept") && !is_accepted(&drained, "drained"));
    }

    #[test]
    fn a_certificate_lasts_no_longer_than_its_authority() {
        let dir = tempfile::tempdir().unwrap();
        let days_left = |days| {
            let own = Authority::open(dir.path()).unwrap().issue(&["host"], days).unwrap();
            let expires_at_s = Identity::load(&own, "host").unwrap().expires_at_s;
            (expires_at_s - UnixTime::now().as_secs()).div_ceil(24 * 3600)
        };
        assert_eq!([20, 5000].map(days_left), [20, 3650]);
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
