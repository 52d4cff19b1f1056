//! The client for S3, set up to work with as many stores as it can, and to take no listing on trust.
//!
//! `object_store` ends a listing at the first page that has no continuation token, whether or not the page
//! says that more follow. It also gives up on a page that breaks off. So each page is read here first.

use std::sync::Arc;

use anyhow::Result;
use object_store::ClientOptions;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use serde::Deserialize;

/// AWS's usual environment variables give the credentials, the region and any other endpoint.
pub fn open_bucket(bucket: &str) -> Result<AmazonS3> {
    // It fails only if a provider has been installed already.
    let _ = Arc::unwrap_or_clone(trellis_security::crypto()).install_default();
    let mut builder = AmazonS3Builder::from_env();
    // A bucket with Object Lock takes no object without a checksum. AWS's own tools send one too, unless
    // this variable says not to.
    let is_unwanted = std::env::var("AWS_REQUEST_CHECKSUM_CALCULATION")
        .is_ok_and(|when| when.eq_ignore_ascii_case("when_required"));
    if !is_unwanted && builder.get_config_value(&AmazonS3ConfigKey::Checksum).is_none() {
        builder = builder.with_checksum_algorithm(Checksum::SHA256);
    }
    // Objects are deleted one at a time anyway, and some stores refuse `DeleteObjects`.
    let builder = builder.with_disable_bulk_delete(true).with_http_connector(Connector);
    Ok(builder.with_bucket_name(bucket).build()?)
}

#[derive(Debug)]
struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CheckedListings(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct CheckedListings(HttpClient);

#[async_trait::async_trait]
impl HttpService for CheckedListings {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut parameters = request.uri().query().unwrap_or_default().split('&');
        let is_listing = parameters.any(|parameter| parameter == "list-type=2");
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await.map_err(passing)?;
        quick_xml::de::from_reader::<_, Page>(&body[..]).map_err(passing)?.check()?;
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// An error after which the library asks again.
fn passing(error: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Interrupted, error)
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Page {
    is_truncated: bool,
    next_continuation_token: String,
    /// Set if this is no page, but an error that came with the status 200.
    code: String,
}

#[derive(Debug, thiserror::Error)]
enum BadPage {
    #[error("the store cut a listing short, and gave no token to continue it; upgrade the store")]
    NoToken,
    #[error("the store answered a listing with the error {0}")]
    Error(String),
}

impl Page {
    fn check(self) -> Result<(), HttpError> {
        if !self.code.is_empty() {
            return Err(passing(BadPage::Error(self.code)));
        }
        if self.is_truncated && self.next_continuation_token.is_empty() {
            return Err(HttpError::new(HttpErrorKind::Decode, BadPage::NoToken));
        }
        Ok(())
    }
}
