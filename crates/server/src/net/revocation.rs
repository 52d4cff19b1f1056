//! Revokes the certificates that an operator lists, and those of a server that the cluster has removed, unless
//! others need them too.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{Metadata, ServerMetadata};
use trellis_security::{Certificate, PublicKey};

use super::transport::Transport;
use crate::Handle;
use crate::config::host_of;

/// A removed server is left this long to hear that it may exit.
const FAREWELL: Duration = Duration::from_secs(5);
const READ_LIST_EVERY: Duration = Duration::from_secs(1);

/// Follows `revoked.pem` for ever, blocking. No key is trusted again before a restart, so a file that is
/// half written or gone does no harm.
pub fn follow_list(transport: &Transport) {
    let mut last_complaint = None;
    loop {
        let outcome = transport.revoke_listed().map_err(|error| format!("{error:#}"));
        match &outcome {
            Ok(count @ 1..) => tracing::info!(count, "the listed certificates are revoked"),
            Err(why) if last_complaint.as_ref() != Some(why) => {
                tracing::error!("no further certificate is revoked: {why}")
            }
            _ => {}
        }
        last_complaint = outcome.err();
        std::thread::sleep(READ_LIST_EVERY);
    }
}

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
        let former = known.replace(metadata.clone());
        let latest = handle.api_view_with(|view| Some(view.metadata.clone()));
        for key in keys_to_revoke(former.as_deref(), &metadata, latest, own.as_ref()).await {
            handle.transport.revoke(&key);
        }
    }
}

/// Waits out the farewell of any server that was removed since `former`. Another may join with its key
/// meanwhile, so the members are those of the `latest` metadata.
async fn keys_to_revoke(
    former: Option<&Metadata>,
    metadata: &Metadata,
    latest: impl Future<Output = Arc<Metadata>>,
    own: Option<&Certificate>,
) -> Vec<PublicKey> {
    if former.is_some_and(|former| former.removed != metadata.removed) {
        tokio::time::sleep(FAREWELL).await;
    }
    let members = &latest.await.servers;
    let unshared_key = |(removed, der): (&ServerMetadata, &Arc<[u8]>)| {
        let certificate = Certificate::parse(der)?;
        if own.is_some_and(|own| own.key() == certificate.key())
            || members.values().any(|other| may_share(other, removed, &certificate))
        {
            let endpoint = &removed.endpoint;
            tracing::warn!(%endpoint, "a removed server's key may be shared, and is not revoked");
            return None;
        }
        Some(certificate.key().clone())
    };
    let all = metadata.removed.iter().flat_map(|removed| {
        removed.certificate.iter().chain(&removed.former_certificates).map(move |it| (removed, it))
    });
    all.filter_map(unshared_key).collect()
}

/// Whether a joiner must be refused for having a member's key. Whoever has a host has all of its keys anyway.
pub fn share_a_key(one: &ServerMetadata, other: &ServerMetadata) -> bool {
    let both = certificate_of(one).zip(certificate_of(other));
    host_of(&one.endpoint) != host_of(&other.endpoint)
        && both.is_some_and(|(one, other)| one.key() == other.key())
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
    use trellis_cluster::{Build, ClusterId};
    use trellis_types::ServerId;

    use super::*;

    fn server(host: &str, key: Option<&KeyPair>) -> ServerMetadata {
        let params = CertificateParams::new([host.to_owned()]).unwrap();
        ServerMetadata {
            endpoint: format!("{host}:7700").into(),
            certificate: key.map(|key| params.self_signed(key).unwrap().der().as_ref().into()),
            former_certificates: Vec::new(),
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

    /// A cluster of one server, before and after it has removed another, which is returned too.
    fn drain() -> (Metadata, Metadata, ServerMetadata) {
        let [kept, drained] =
            ["a", "b"].map(|host| server(host, Some(&KeyPair::generate().unwrap())));
        let (former, _) = Metadata::found(ClusterId(1), kept);
        let mut metadata = former.clone();
        metadata.removed.push(drained.clone());
        (former, metadata, drained)
    }

    #[tokio::test(start_paused = true)]
    async fn a_machine_that_joins_again_during_its_farewell_keeps_its_key() {
        let (former, metadata, drained) = drain();
        for (joins_after, revoked) in [(FAREWELL / 2, 0), (FAREWELL * 2, 1)] {
            let began = tokio::time::Instant::now();
            let latest = async {
                let mut latest = metadata.clone();
                let has_joined = began.elapsed() > joins_after;
                latest.servers.extend(has_joined.then(|| (ServerId(2), drained.clone())));
                Arc::new(latest)
            };
            assert_eq!(keys_to_revoke(Some(&former), &metadata, latest, None).await.len(), revoked);
        }
    }

    #[tokio::test]
    async fn the_keys_that_a_drained_server_had_before_are_revoked_unless_a_member_has_them() {
        let (_, mut metadata, first) = drain();
        let member = metadata.servers.values().next().unwrap().certificate.clone();
        let shared = ServerMetadata { certificate: member, ..first.clone() }.succeeding(&first);
        let last = server("b", Some(&KeyPair::generate().unwrap())).succeeding(&shared);
        assert_eq!(last.clone().succeeding(&last), last);
        let keys = [&last, &first].map(|it| certificate_of(it).unwrap().key().clone());
        metadata.removed = vec![last];
        let latest = async { Arc::new(metadata.clone()) };
        assert_eq!(keys_to_revoke(None, &metadata, latest, None).await, keys);
    }

    #[tokio::test]
    async fn no_server_revokes_the_key_that_it_runs_with() {
        let (_, metadata, drained) = drain();
        let (latest, own) = (async { Arc::new(metadata.clone()) }, certificate_of(&drained));
        assert_eq!(keys_to_revoke(None, &metadata, latest, own.as_ref()).await, []);
    }
}
