//! Revokes the certificate of a server that the cluster has removed, unless others need it too.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{Metadata, ServerMetadata};
use trellis_security::Certificate;

use crate::Handle;
use crate::config::host_of;

/// A removed server is left this long to hear that it may exit.
const FAREWELL: Duration = Duration::from_secs(5);

/// Runs for ever.
pub async fn keep_revoking(handle: Arc<Handle>) {
    let own = handle.transport.certificate().and_then(|der| Certificate::parse(&der));
    let mut known: Option<Arc<Metadata>> = None;
    loop {
        let is_news = |new: &Metadata| {
            known
                .as_ref()
                .is_none_or(|old| old.removed != new.removed || old.servers != new.servers)
        };
        let news =
            handle.api_view_with(|view| is_news(&view.metadata).then(|| view.metadata.clone()));
        let metadata = news.await;
        if known.replace(metadata.clone()).is_some_and(|old| old.removed != metadata.removed) {
            tokio::time::sleep(FAREWELL).await;
        }
        let members = handle.api_view_with(|view| Some(view.metadata.servers.clone())).await;
        for removed in &metadata.removed {
            let Some(certificate) = certificate_of(removed) else { continue };
            if own.as_ref().is_some_and(|own| own.key() == certificate.key())
                || members.values().any(|other| may_share(other, removed, &certificate))
            {
                let endpoint = &removed.endpoint;
                tracing::warn!(%endpoint, "a removed server's key may be shared, and is not revoked");
            } else {
                handle.transport.revoke(certificate.key());
            }
        }
    }
}

fn certificate_of(server: &ServerMetadata) -> Option<Certificate> {
    Certificate::parse(server.certificate.as_ref()?)
}

/// Whether `other` may have the removed server's key, or be about to be given its certificate. Servers on
/// one host are named by each other's certificates, so there only the key tells.
fn may_share(other: &ServerMetadata, removed: &ServerMetadata, certificate: &Certificate) -> bool {
    let host = host_of(&other.endpoint);
    certificate_of(other).is_none_or(|own| own.key() == certificate.key())
        || (host != host_of(&removed.endpoint) && certificate.names(host))
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, KeyPair};
    use trellis_cluster::Build;

    use super::*;

    fn server(host: &str, key: Option<&KeyPair>) -> ServerMetadata {
        let params = CertificateParams::new([host.to_owned()]).unwrap();
        ServerMetadata {
            endpoint: format!("{host}:7700").into(),
            certificate: key.map(|key| params.self_signed(key).unwrap().der().as_ref().into()),
            zone: Default::default(),
            memory_bytes: 0,
            threads: 1,
            build: Build::current("0"),
        }
    }

    fn is_spared(key: &KeyPair, other: &ServerMetadata) -> bool {
        let removed = server("a", Some(key));
        may_share(other, &removed, &certificate_of(&removed).unwrap())
    }

    #[test]
    fn a_key_is_spared_on_whichever_host_a_member_uses_it() {
        let [key, another] = [(); 2].map(|()| KeyPair::generate().unwrap());
        for host in ["a", "b"] {
            assert!(is_spared(&key, &server(host, Some(&key))), "{host}");
            assert!(!is_spared(&key, &server(host, Some(&another))), "{host}");
        }
    }

    #[test]
    fn a_key_is_spared_while_a_member_has_not_recorded_its_own() {
        for host in ["b", "a"] {
            assert!(is_spared(&KeyPair::generate().unwrap(), &server(host, None)), "{host}");
        }
    }
}
