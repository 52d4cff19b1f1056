//! The status page. Its files are built into the binary, and are the same in every cluster: the
//! browser gets all that it shows from the public API, with the viewer's own key.

use axum::http::HeaderMap;
use axum::http::header::{
    ACCEPT, CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, USER_AGENT,
};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};

const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/page/style.css", "text/css; charset=utf-8", include_str!("style.css")),
    ("/page/icon.svg", "image/svg+xml", include_str!("icon.svg")),
    ("/page/main.js", SCRIPT, include_str!("main.js")),
    ("/page/api.js", SCRIPT, include_str!("api.js")),
    ("/page/baton.js", SCRIPT, include_str!("baton.js")),
    ("/page/cluster.js", SCRIPT, include_str!("cluster.js")),
    ("/page/dom.js", SCRIPT, include_str!("dom.js")),
    ("/page/traffic.js", SCRIPT, include_str!("traffic.js")),
];

/// The content security policy. The page holds an API key, so it may neither load from nor send to
/// any other origin.
const POLICY: &str = "default-src 'self'; form-action 'none'; frame-ancestors 'none'";

pub fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers =
            [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
        let serve = async move |request: HeaderMap| {
            let header = |name| request.get(name).and_then(|it| it.to_str().ok()).unwrap_or("");
            match trellis_qdrant::version(header(USER_AGENT), header(ACCEPT)) {
                Some(json) if path == "/" => {
                    ([(CACHE_CONTROL, "no-store")], Json(json)).into_response()
                }
                _ => (headers, text).into_response(),
            }
        };
        router.route(path, get(serve))
    })
}
