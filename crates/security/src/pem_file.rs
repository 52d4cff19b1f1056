//! Files of certificates and private keys. Each is read whole, or is refused.

use std::fs;
use std::path::Path;

use anyhow::{Result, anyhow, bail, ensure};
use pem::Pem;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

const CERTIFICATE: &str = "CERTIFICATE";

/// The sections of a PEM file. Text between them is a comment, as RFC 7468 allows.
pub struct PemFile(Vec<Pem>);

impl PemFile {
    pub fn read(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path)?;
        ensure!(!text.contains('\0'), "part of it is UTF-16 or binary; save it as PEM, in UTF-8");
        // The parser would take what precedes a blank line for headers. Its errors quote the text,
        // which may be a private key.
        let lines = text.lines().filter(|line| !line.trim().is_empty());
        let text = lines.collect::<Vec<_>>().join("\n");
        let sections =
            pem::parse_many(&text).map_err(|_| anyhow!("one of its sections is damaged"))?;
        // The parser takes a section for a comment if its first or last line is damaged.
        let whole = sections.iter().filter(|section| section.tag() == CERTIFICATE).count();
        let count = |line: &str| text.matches(&format!("{line} {CERTIFICATE}")).count();
        ensure!(
            [count("BEGIN"), count("END")] == [whole, whole],
            "a certificate's BEGIN or END line is missing or damaged"
        );
        Ok(Self(sections))
    }

    /// Reads a file that may hold only certificates.
    pub fn read_certificates(path: &Path) -> Result<Self> {
        let file = Self::read(path)?;
        if let Some(other) = file.0.iter().find(|section| section.tag() != CERTIFICATE) {
            bail!("it has a section `{}`, but may hold only `{CERTIFICATE}`", other.tag());
        }
        Ok(file)
    }

    pub(crate) fn certificates(&self) -> Vec<CertificateDer<'static>> {
        let sections = self.0.iter().filter(|section| section.tag() == CERTIFICATE);
        sections.map(|section| section.contents().to_vec().into()).collect()
    }

    pub(crate) fn private_key(&self) -> Option<PrivateKeyDer<'static>> {
        PrivateKeyDer::from_pem_slice(self.tidy().as_bytes()).ok()
    }

    /// The sections in the strict form that every library reads.
    pub fn tidy(&self) -> String {
        pem::encode_many(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blank_lines_change_nothing_and_no_error_quotes_a_key() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let read = |text: &str| {
            fs::write(&file, text).unwrap();
            PemFile::read(file.path()).map(|file| file.tidy()).map_err(|error| format!("{error:#}"))
        };
        let key = pem::encode(&Pem::new("PRIVATE KEY", [7; 100]));
        assert_eq!(read(&key.replace('\n', "\n\n")), Ok(key.clone()));
        let damaged = read(&key.replacen("BwcH", "Bw*H", 1));
        assert_eq!(damaged, Err("one of its sections is damaged".into()));
    }
}
