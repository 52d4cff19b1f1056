//! Keeps the fields that format 9 added to requests from servers of format 8, which would ignore them.
//!
//! A cluster's format never falls, and no older server is in one of format 9. So it is asked only until it has that.

use std::sync::atomic::Ordering::Relaxed;

use trellis_api::{Error, Result};
use trellis_types::format::FormatVersion;

use crate::Client;

impl Client {
    /// If a request `uses` a new field, fails unless every server knows it. `what` says what it would do.
    pub(crate) async fn require_format_9(&self, uses: bool, what: &str) -> Result<()> {
        if !uses || self.has_format_9.load(Relaxed) {
            return Ok(());
        }
        match self.cluster().await {
            Ok(status) if status.format >= FormatVersion::EVIDENCE.0.into() => {
                self.has_format_9.store(true, Relaxed);
                Ok(())
            }
            Ok(_) => Err(Error::invalid(format!("{what} only once the upgrade is finalized"))),
            Err(error) if error.code.blames_request() => Err(error),
            // The request itself has not been sent.
            Err(error) => Err(Error::unavailable(error.message)),
        }
    }
}
