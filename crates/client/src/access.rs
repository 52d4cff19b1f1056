//! How a client reaches a cluster: its URLs, the CA certificate that authenticates its servers, and
//! the API key.

use std::fmt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{ClientTlsConfig, Endpoint};
use tonic::{Request, Status};
use trellis_api::{CLUSTER_HEADER, Error, Result};
use trellis_security::{ServerCertVerifier, trust_file};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How often to send an HTTP/2 ping. A host that loses power closes no connection, so only
/// unanswered pings reveal the failure.
const PING_INTERVAL: Duration = Duration::from_secs(2);

/// The address of a cluster and the credentials for it. A plain URL converts to an `Access`.
#[derive(Clone, Default)]
#[cfg_attr(feature = "clap", derive(clap::Args), command(about = None, long_about = None))]
pub struct Access {
    /// Any server of the cluster, or several with commas between
    #[cfg_attr(
        feature = "clap",
        arg(long, env = "TRELLIS_URL", default_value = "http://127.0.0.1:7700")
    )]
    pub url: String,
    /// The certificate of the cluster's authority, which an `https` URL needs
    #[cfg_attr(feature = "clap", arg(long, env = "TRELLIS_CA", value_name = "FILE"))]
    pub ca: Option<PathBuf>,
    /// The API key, which is never sent without TLS. Other users can see a flag, so prefer the variable
    #[cfg_attr(
        feature = "clap",
        arg(long, env = "TRELLIS_API_KEY", value_name = "KEY", hide_env_values = true)
    )]
    pub api_key: Option<String>,
    /// The id of the only cluster to use, as `trellis status` shows it [default: the one at --url]
    #[cfg_attr(feature = "clap", arg(long, env = "TRELLIS_CLUSTER", value_name = "ID"))]
    pub cluster: Option<String>,
    /// Connect only to the URL, and never to the addresses that servers give for each other
    #[cfg_attr(feature = "clap", arg(long, env = "TRELLIS_BEHIND_PROXY"))]
    pub behind_proxy: bool,
    /// The zone that this client runs in, as the servers name it. Its searches stay there where they can
    #[cfg_attr(feature = "clap", arg(long, env = "TRELLIS_ZONE", value_name = "NAME"))]
    pub zone: Option<String>,
}

impl<S: AsRef<str> + ?Sized> From<&S> for Access {
    fn from(url: &S) -> Self {
        Self { url: url.as_ref().to_owned(), ..Self::default() }
    }
}

impl From<&Self> for Access {
    fn from(access: &Self) -> Self {
        access.clone()
    }
}

/// Leaves out the API key, so that it is never logged.
impl fmt::Debug for Access {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { url, ca, .. } = self;
        f.debug_struct("Access").field("url", url).field("ca", ca).finish_non_exhaustive()
    }
}

pub type GrpcChannel = InterceptedService<tonic::transport::Channel, Headers>;

/// Makes the connections of one client.
#[derive(Clone)]
pub struct Dialer {
    ca: Option<Arc<dyn ServerCertVerifier>>,
    headers: Headers,
    /// Behind a proxy, the only URLs that may be dialled, with commas between.
    only: Option<String>,
}

impl Dialer {
    pub fn new(access: &Access) -> Result<Self> {
        let read = |path: &PathBuf| {
            trust_file(path).map_err(|error| {
                Error::invalid(format!("cannot read {}: {error:#}", path.display()))
            })
        };
        let header = |key| match AsciiMetadataValue::try_from(format!("Bearer {key}")) {
            Ok(mut header) => {
                header.set_sensitive(true);
                Ok(header)
            }
            Err(_) => Err(Error::invalid("the API key must be printable ASCII")),
        };
        let key = access.api_key.as_ref().map(header).transpose()?;
        let ca = access.ca.as_ref().map(read).transpose()?;
        let only = access.behind_proxy.then(|| access.url.clone());
        let dialer = Self { ca, only, headers: Headers { key, cluster: Arc::default() } };
        dialer.keep_to(access.cluster.as_deref().unwrap_or_default())?;
        Ok(dialer)
    }

    /// Names this cluster in every call from now on, on all connections, unless one is named
    /// already. The id is empty if it came from a server too old to give one.
    pub fn keep_to(&self, cluster: &str) -> Result<()> {
        if !cluster.is_empty() {
            let id =
                cluster.parse().map_err(|_| Error::invalid("the cluster's id is malformed"))?;
            self.headers.cluster.get_or_init(|| id);
        }
        Ok(())
    }

    pub fn cluster(&self) -> Option<String> {
        Some(self.headers.cluster.get()?.to_str().ok()?.to_owned())
    }

    /// A connection that is made when it is first used, and again after it breaks.
    pub fn channel(&self, url: &str, ping_timeout: Duration) -> Result<GrpcChannel> {
        if self.only.as_ref().is_some_and(|urls| urls.split(',').all(|given| given.trim() != url)) {
            return Err(Error::unavailable(format!("{url} is behind the proxy")));
        }
        let bad_url = || Error::invalid(format!("`{url}` is not a URL like http://127.0.0.1:7700"));
        let full = if url.contains("://") { url.to_owned() } else { format!("http://{url}") };
        let endpoint = Endpoint::from_shared(full)
            .map_err(|_| bad_url())?
            .tcp_nodelay(true)
            .connect_timeout(CONNECT_TIMEOUT)
            .http2_keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(ping_timeout)
            .keep_alive_while_idle(true);
        let (endpoint, headers) = match (endpoint.uri().scheme_str(), &self.ca) {
            (Some("http"), _) => (endpoint, Headers { key: None, ..self.headers.clone() }),
            (Some("https"), Some(ca)) => {
                // A URL writes an IPv6 address in brackets, but a certificate does not.
                let host = endpoint.uri().host().unwrap_or_default().trim_matches(['[', ']']);
                let tls = ClientTlsConfig::new().domain_name(host);
                let endpoint =
                    endpoint.tls_config_with_verifier(tls.timeout(CONNECT_TIMEOUT), ca.clone());
                (endpoint.map_err(|_| bad_url())?, self.headers.clone())
            }
            (Some("https"), None) => {
                return Err(Error::invalid(format!("`{url}` needs the cluster's ca.pem as --ca")));
            }
            _ => return Err(bad_url()),
        };
        Ok(GrpcChannel::new(endpoint.connect_lazy(), headers))
    }
}

/// What every call carries.
#[derive(Clone)]
pub struct Headers {
    key: Option<AsciiMetadataValue>,
    /// The cluster's id. A dead server's address may pass to another cluster, which then refuses.
    cluster: Arc<OnceLock<AsciiMetadataValue>>,
}

impl Interceptor for Headers {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        if let Some(header) = &self.key {
            request.metadata_mut().insert("authorization", header.clone());
        }
        if let Some(cluster) = self.cluster.get() {
            request.metadata_mut().insert(CLUSTER_HEADER, cluster.clone());
        }
        Ok(request)
    }
}
