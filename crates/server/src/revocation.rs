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
    let mut known = None;
    loop {
        let is_news = |metadata: &Metadata| Some(&metadata.removed) != known.as_ref();
        let news =
            handle.api_view_with(|view| is_news(&view.metadata).then(|| view.metadata.clone()));
        let metadata = news.await;
        if known.replace(metadata.removed.clone()).is_some() {
            tokio::time::sleep(FAREWELL).await;
        }
        for removed in &metadata.removed {
            let Some(certificate) = certificate_of(removed) else { continue };
            if metadata.servers.values().any(|other| may_share(other, removed, &certificate)) {
                let endpoint = &removed.endpoint;
                tracing::warn!(%endpoint, "a removed server's certificate is shared, and stays trusted");
            } else {
                handle.transport.revoke(certificate.key());
            }
        }
    }
}

fn certificate_of(server: &ServerMetadata) -> Option<Certificate> {
    Certificate::parse(server.certificate.as_ref()?)
}

/// Whether `other` has the removed server's certificate, or may be about to be given it. Servers on one
/// host are named by each other's certificates, so there only the key tells.
fn may_share(other: &ServerMetadata, removed: &ServerMetadata, certificate: &Certificate) -> bool {
    let host = host_of(&other.endpoint);
    if host != host_of(&removed.endpoint) {
        return certificate.names(host);
    }
    match certificate_of(other) {
        Some(own) => own.key() == certificate.key(),
        None => other.endpoint != removed.endpoint,
    }
}
