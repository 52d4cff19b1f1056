//! A server's TLS configuration: the certificate that it presents, and those that it accepts.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{CertificateError, ClientConfig, RootCertStore, ServerConfig, ServerConnection};
use tonic::transport::{ClientTlsConfig, Endpoint};

use crate::authorities::roots_of;
use crate::peers::Peers;
use crate::verifier::{Policy, Verifier};
use crate::{
    CA_FILE, CERTIFICATE_FILE, Certificate, KEY_FILE, PEER_NAME, PemFile, PublicKey, REVOKED_FILE,
    crypto,
};

pub struct Identity {
    /// The configuration for incoming connections. A caller with no certificate is accepted, and
    /// may then present an API key.
    pub accepting: Arc<ServerConfig>,
    /// The configuration for connecting to a peer, which is verified as [`Self::peer_name`].
    pub dialing: Arc<ClientConfig>,
    /// The same as `dialing`, in the form that gRPC channels need.
    dialing_grpc: ClientTlsConfig,
    peers: Arc<Verifier<Peers>>,
    dir: PathBuf,
    /// This server's own, in DER.
    pub certificate: Arc<[u8]>,
    /// The Unix time at which the certificate expires, or one of its issuers' if that is sooner.
    pub expires_at_s: u64,
}

impl Identity {
    /// Reads `ca.pem`, `cert.pem`, `key.pem` and any `revoked.pem`, and checks that the certificate
    /// would be accepted both by peers and by clients that reach this server as `host`.
    pub fn load(dir: &Path, host: &str) -> Result<Self> {
        let read = |name: &str, how: fn(&Path) -> Result<PemFile>| {
            how(&dir.join(name)).with_context(|| format!("cannot read {name}"))
        };
        let authorities = read(CA_FILE, PemFile::read_certificates)?.certificates();
        let chain_file = read(CERTIFICATE_FILE, PemFile::read)?;
        let key_file = read(KEY_FILE, PemFile::read)?;
        let roots = roots_of(&authorities).context("a certificate in ca.pem is damaged")?;
        let chain = chain_file.certificates();
        let key = key_file.private_key().context("key.pem holds no key")?;

        let crypto = crypto();
        let callees = WebPkiServerVerifier::builder_with_provider(roots.clone(), crypto.clone());
        let usual = callees.build().context("ca.pem holds no certificate")?;
        let revoked = listed_in(dir)?;
        let peers = Arc::new(Verifier(Peers { usual, revoked: revoked.into() }));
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
        let expires_at_s = expiry(&chain, &authorities, &peers.0.usual);
        let certificate = own[..].into();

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
            .identity(tonic::transport::Identity::from_pem(chain_file.tidy(), key_file.tidy()))
            .domain_name(PEER_NAME);
        Ok(Self {
            accepting: accepting.into(),
            dialing: dialing.into(),
            dialing_grpc,
            peers,
            dir: dir.into(),
            certificate,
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
        self.peers.0.check(certificate).is_ok()
    }

    /// The keys that `revoked.pem` lists now. It blocks.
    pub fn listed_as_revoked(&self) -> Result<Vec<PublicKey>> {
        listed_in(&self.dir)
    }

    /// Takes no certificate with this key for a server's in any later handshake.
    pub fn revoke(&self, key: &PublicKey) {
        self.peers.0.revoked.write().push(key.clone());
    }
}

fn listed_in(dir: &Path) -> Result<Vec<PublicKey>> {
    revoked_keys(dir).with_context(|| format!("cannot use {REVOKED_FILE}"))
}

fn revoked_keys(dir: &Path) -> Result<Vec<PublicKey>> {
    let path = dir.join(REVOKED_FILE);
    // A link to a file that is not there is an error, and not an empty list.
    if path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
        return Ok(Vec::new());
    }
    let certificates = PemFile::read_certificates(&path)?.certificates();
    let keys =
        certificates.iter().map(|certificate| Some(Certificate::parse(certificate)?.key().clone()));
    let keys: Vec<_> = keys.collect::<Option<_>>().context("a certificate in it is damaged")?;
    let is_blank = || fs::read(&path).is_ok_and(|text| !text.iter().any(u8::is_ascii_graphic));
    anyhow::ensure!(!keys.is_empty() || is_blank(), "it holds no certificate");
    Ok(keys)
}

/// The Unix time at which a chain stops being valid. `authorities` may also hold one that is
/// being replaced, which does not count.
fn expiry(
    chain: &[CertificateDer],
    authorities: &[CertificateDer],
    verifier: &WebPkiServerVerifier,
) -> u64 {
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
    let authorities = authorities.iter().filter(|authority| is_issuer(authority));
    let authority = authorities.map(expiry_of).max();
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
    fn every_certificate_in_a_list_is_revoked_or_the_list_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let text = |host| fs::read_to_string(issue(dir.path(), host).join(CERTIFICATE_FILE));
        let [first, second] = ["first", "second"].map(|host| text(host).unwrap());
        let path = dir.path().join(REVOKED_FILE);
        let revoke = |more: &str| {
            fs::write(&path, format!("{}{more}", first.trim_end())).unwrap();
            revoked_keys(dir.path())
        };
        let gaps = ["", "\n", "\n ", "\n\u{feff}", "\n# retired in May\n"];
        let pasted = [second.replace('\n', "\r\n"), second.replace('\n', "\n    ")];
        for more in gaps.map(|gap| format!("{gap}{second}")).iter().chain(&pasted) {
            assert_eq!(revoke(more).unwrap().len(), 2, "{more:?}");
        }
        let refusals = [
            (second[..200].to_owned(), "END line"),
            (second[20..].to_owned(), "END line"),
            (second.replace("-----", "\u{2014}"), "END line"),
            (second.chars().flat_map(|letter| [letter, '\0']).collect(), "UTF-16"),
            (second.replace("CERTIFICATE", "X509 CRL"), "X509 CRL"),
        ];
        for (more, cause) in refusals {
            let error = format!("{:#}", revoke(&format!("\n{more}")).unwrap_err());
            assert!(error.contains(cause), "{error}");
        }
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink("not-mounted", &path).unwrap();
        assert!(revoked_keys(dir.path()).is_err());
    }

    #[test]
    fn an_authority_counts_though_no_newline_ends_the_one_before_it() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [old, new] = dirs.each_ref().map(|dir| issue(dir.path(), "host"));
        let texts = [&old, &new].map(|dir| fs::read_to_string(dir.join(CA_FILE)).unwrap());
        fs::write(new.join(CA_FILE), [texts[0].trim_end(), &texts[1]].concat()).unwrap();
        Identity::load(&new, "host").unwrap();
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
