//! The certificates and the API key of a local cluster that has TLS.

use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use trellis_security::{Authority, Keys, Right};

/// What a client needs to connect to the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Credentials {
    pub ca: PathBuf,
    /// A read-write API key.
    pub api_key: String,
}

impl Credentials {
    /// Creates the certificates and the key in `dir`, but keeps a `former` key. Also returns the
    /// flags that make a server require them.
    pub(crate) fn make(dir: &Path, former: Option<&Self>) -> Result<(Self, [String; 2])> {
        let authority = Authority::open(&dir.join("certs"))?;
        let keys = dir.join("keys");
        let tls = authority.issue(&["127.0.0.1", "localhost"], Authority::DEFAULT_DAYS)?;
        let api_key = match former {
            Some(former) => former.api_key.clone(),
            None => Keys::add(&keys, Right::ReadWrite)?,
        };
        let flags = [format!("--tls={}", tls.display()), format!("--keys={}", keys.display())];
        Ok((Self { ca: authority.certificate_path(), api_key }, flags))
    }
}
