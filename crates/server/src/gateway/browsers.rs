//! Keeps web pages from using a server that has no API keys.
//!
//! Such a server trusts whoever can reach it, and a browser on a trusted machine sends requests for
//! any page that it shows. There are two attacks:
//!
//! - A page sends a cross-origin POST, which the browser delivers without asking. It always says
//!   where the page came from, in `Origin`.
//! - A page points its own domain at the server's address (DNS rebinding), so that the browser takes
//!   the two for one origin and shows it the replies. That domain is then in `Host`.
//!
//! Clients that are not browsers may use any host name and any content type, since no page controls
//! them.

use std::net::IpAddr;

use axum::http::header::{ACCEPT_LANGUAGE, ORIGIN, REFERER, USER_AGENT};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Method, Request};
use trellis_api::{Error, ErrorCode, Result};

/// The domain names by which browsers may reach this server.
pub struct AllowedHosts {
    /// The names of this machine. Other servers on it, at other ports, may serve foreign pages.
    own: Vec<String>,
    /// The names that the operator has listed. Pages from them are trusted, whatever their port.
    listed: Vec<String>,
}

impl AllowedHosts {
    /// A port after a name is ignored.
    pub fn new(own: &[&str], listed: &[String]) -> Self {
        Self {
            own: own.iter().filter_map(|host| name_in(host)).collect(),
            listed: listed.iter().filter_map(|host| name_in(host)).collect(),
        }
    }

    /// Refuses a request that a foreign page may have made. Under TLS the browser has checked that
    /// the host name is the server's.
    pub fn admit<B>(&self, request: &Request<B>, is_tls: bool) -> Result<()> {
        let headers = request.headers();
        if !is_from_browser(headers) {
            return Ok(());
        }
        let text = |name: &str| headers.get(name).map(|value| value.to_str().unwrap_or("?"));
        let host = request.uri().authority().map(Authority::as_str).or(text("host")).unwrap_or("");
        let origin = text("origin");
        // Let Node.js through. Its headers resemble a browser's, but it sends `Sec-Fetch-Mode`
        // without `Sec-Fetch-Site`. No browser does that, and no page can set either header.
        if origin.is_none() && text("sec-fetch-mode").is_some() && text("sec-fetch-site").is_none()
        {
            return Ok(());
        }
        if !is_tls && !self.is_own(host) {
            return refuse(format!(
                "a browser may not reach this server as `{host}`; use its IP address, or start it \
                 with --allow-host"
            ));
        }
        let is_json = text("content-type").is_some_and(|kind| kind.starts_with("application/json"));
        match origin {
            // Behind a proxy that rewrites `Host`, only the browser can tell that the page and the
            // request have the same origin.
            Some(_) if text("sec-fetch-site") == Some("same-origin") => Ok(()),
            Some(origin) if !self.is_own_page(origin, host) => refuse(format!(
                "a page from `{origin}` may not use this server; if that is a proxy for it, start \
                 it with --allow-host"
            )),
            // Old browsers post forms with no `Origin`, but a form cannot claim to be JSON.
            None if request.method() == Method::POST
                && headers.contains_key(ACCEPT_LANGUAGE)
                && !is_json =>
            {
                refuse("a browser must send `Origin` or `Content-Type: application/json`".into())
            }
            _ => Ok(()),
        }
    }

    /// Whether `host` is safe from DNS rebinding: an IP address, one of this server's known names,
    /// or a name that nobody can register because it has no dot or is under `localhost`.
    fn is_own(&self, host: &str) -> bool {
        name_in(host).is_some_and(|name| {
            name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
                || !name.contains('.')
                || name.ends_with(".localhost")
                || self.own.contains(&name)
                || self.listed.contains(&name)
        })
    }

    /// Whether a page from `origin` was served by this server, or by a proxy for it.
    fn is_own_page(&self, origin: &str, host: &str) -> bool {
        origin.split_once("://").is_some_and(|(_, authority)| {
            authority.eq_ignore_ascii_case(host)
                || name_in(authority).is_some_and(|name| self.listed.contains(&name))
        })
    }
}

/// Whether the request has any header that marks a browser. A page can change some of these
/// headers, but cannot suppress them all.
fn is_from_browser(headers: &HeaderMap) -> bool {
    [ORIGIN, REFERER, ACCEPT_LANGUAGE].iter().any(|name| headers.contains_key(name))
        || headers.get(USER_AGENT).is_some_and(|agent| agent.as_bytes().starts_with(b"Mozilla/"))
}

fn name_in(authority: &str) -> Option<String> {
    Some(authority.parse::<Authority>().ok()?.host().to_ascii_lowercase())
}

fn refuse(message: String) -> Result<()> {
    Err(Error::new(ErrorCode::PermissionDenied, message))
}
