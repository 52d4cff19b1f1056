//! A cluster's own certificate authority, which lives in a directory.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::ServerName;
use time::{Duration, OffsetDateTime};

use crate::{CA_FILE, CERTIFICATE_FILE, KEY_FILE, PEER_NAME, save, secret_file};

const CA_KEY_FILE: &str = "ca-key.pem";
const CA_DAYS: u16 = 3650;
/// Certificates are backdated by this much, so that they are valid on a machine whose clock is
/// behind.
const CLOCK_SLACK: Duration = Duration::DAY;

pub struct Authority {
    dir: PathBuf,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// The default validity of a server's certificate: the 825 days that Apple's clients accept at
    /// most, less the day of backdating.
    pub const DEFAULT_DAYS: u16 = 824;

    /// Opens the authority in `dir`, and creates it first if there is none.
    pub fn open(dir: &Path) -> Result<Self> {
        let mut params = params("Trellis cluster authority", &[], CA_DAYS)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];

        let key_path = dir.join(CA_KEY_FILE);
        if !dir.join(CA_FILE).exists() {
            let key = KeyPair::generate()?;
            fs::create_dir_all(dir)?;
            // Never overwrite a key. Even if its certificate is missing here, it may be the only
            // copy of a key that is in use.
            let file = secret_file().create_new(true).open(&key_path);
            file.and_then(|file| save(file, &key_path, key.serialize_pem()))
                .with_context(|| format!("cannot create {}", key_path.display()))?;
            save_public(&dir.join(CA_FILE), params.self_signed(&key)?.pem())?;
        }
        let key = fs::read_to_string(&key_path)
            .with_context(|| format!("cannot read the authority's key, {}", key_path.display()))?;
        Ok(Self { dir: dir.to_owned(), issuer: Issuer::new(params, KeyPair::from_pem(&key)?) })
    }

    /// The certificate that clients need.
    pub fn certificate_path(&self) -> PathBuf {
        self.dir.join(CA_FILE)
    }

    /// Makes a server's identity, in a directory that is named after the first of its `hosts`.
    pub fn issue(&self, hosts: &[&str], days: u16) -> Result<PathBuf> {
        for host in hosts {
            ensure!(
                ServerName::try_from(host.strip_prefix("*.").unwrap_or(host)).is_ok(),
                "`{host}` is not a host name or an IP address; give it without a port"
            );
        }
        let first = hosts.first().context("name the server's host")?;
        let mut params = params(first, &[hosts, &[PEER_NAME]].concat(), days)?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        params.use_authority_key_identifier_extension = true;

        let (dir, key) = (self.dir.join(first), KeyPair::generate()?);
        fs::create_dir_all(&dir)?;
        let key_path = dir.join(KEY_FILE);
        save(secret_file().truncate(true).open(&key_path)?, &key_path, key.serialize_pem())?;
        save_public(&dir.join(CERTIFICATE_FILE), params.signed_by(&key, &self.issuer)?.pem())?;
        save_public(&dir.join(CA_FILE), fs::read(self.certificate_path())?)?;
        Ok(dir)
    }
}

fn save_public(path: &Path, text: impl AsRef<[u8]>) -> Result<()> {
    Ok(save(File::create(path)?, path, text)?)
}

fn params(subject: &str, names: &[&str], days: u16) -> Result<CertificateParams> {
    let names: Vec<String> = names.iter().map(|&name| name.to_owned()).collect();
    let mut params = CertificateParams::new(names)?;
    let now = OffsetDateTime::now_utc();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, subject);
    params.not_before = now - CLOCK_SLACK;
    params.not_after = now + Duration::days(days.into());
    Ok(params)
}
