//! How a client reaches a cluster: its URLs, the CA certificate that authenticates its servers, and
//! the API key.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint};
use tonic::{Request, Status};
use trellis_api::{Error, Result};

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

pub type GrpcChannel = InterceptedService<tonic::transport::Channel, ShowKey>;

/// Makes the connections of one client.
#[derive(Clone)]
pub struct Dialer {
    ca: Option<Certificate>,
    key: ShowKey,
}

impl Dialer {
    pub fn new(access: &Access) -> Result<Self> {
        let read = |path: &PathBuf| match std::fs::read(path) {
            Ok(pem) => Ok(Certificate::from_pem(pem)),
            Err(error) => Err(Error::invalid(format!("cannot read {}: {error}", path.display()))),
        };
        let header = |key| match AsciiMetadataValue::try_from(format!("Bearer {key}")) {
            Ok(mut header) => {
                header.set_sensitive(true);
                Ok(header)
            }
            Err(_) => Err(Error::invalid("the API key must be printable ASCII")),
        };
        Ok(Self {
            ca: access.ca.as_ref().map(read).transpose()?,
            key: ShowKey(access.api_key.as_ref().map(header).transpose()?),
        })
    }

    /// A connection that is made when it is first used, and again after it breaks.
    pub fn channel(&self, url: &str, ping_timeout: Duration) -> Result<GrpcChannel> {
        let bad_url = || Error::invalid(format!("`{url}` is not a URL like http://127.0.0.1:7700"));
        let full = if url.contains("://") { url.to_owned() } else { format!("http://{url}") };
        let endpoint = Endpoint::from_shared(full)
            .map_err(|_| bad_url())?
            .tcp_nodelay(true)
            .connect_timeout(CONNECT_TIMEOUT)
            .http2_keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(ping_timeout)
            .keep_alive_while_idle(true);
        let (endpoint, key) = match (endpoint.uri().scheme_str(), &self.ca) {
            (Some("http"), _) => (endpoint, ShowKey(None)),
            (Some("https"), Some(ca)) => {
                // A URL writes an IPv6 address in brackets, but a certificate does not.
                let host = endpoint.uri().host().unwrap_or_default().trim_matches(['[', ']']);
                let tls = ClientTlsConfig::new().ca_certificate(ca.clone()).domain_name(host);
                let unusable = |_| Error::invalid(format!("`{url}` or the --ca file is malformed"));
                let endpoint = endpoint.tls_config(tls.timeout(CONNECT_TIMEOUT));
                (endpoint.map_err(unusable)?, self.key.clone())
            }
            (Some("https"), None) => {
                return Err(Error::invalid(format!("`{url}` needs the cluster's ca.pem as --ca")));
            }
            _ => return Err(bad_url()),
        };
        Ok(GrpcChannel::new(endpoint.connect_lazy(), key))
    }
}

#[derive(Clone)]
pub struct ShowKey(Option<AsciiMetadataValue>);

impl Interceptor for ShowKey {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        if let Some(header) = &self.0 {
            request.metadata_mut().insert("authorization", header.clone());
        }
        Ok(request)
    }
}
