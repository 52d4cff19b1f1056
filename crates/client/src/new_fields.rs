//! Keeps the fields that format 9 added to requests from servers of format 8, which would ignore them.
//!
//! A cluster's format never falls, and no older server is in one of format 9. The routes tell it, so a cluster is
//! asked only if it lacked that format when they were last fetched.

use std::sync::atomic::Ordering::Relaxed;

use trellis_api::{Error, Result, proto};
use trellis_types::format::FormatVersion;
use trellis_types::timing::READ_TIMEOUT;

use crate::Client;
use crate::call::call;

impl Client {
    /// If a request `uses` a new field, fails unless every server knows it. `what` says what it would do.
    pub(crate) async fn require_format_9(&self, uses: bool, what: &str) -> Result<()> {
        let is_enough = |format| format >= u32::from(FormatVersion::EVIDENCE.0);
        if !uses || is_enough(self.routes.format.load(Relaxed)) {
            return Ok(());
        }
        // It has a task of its own, so that the answer is remembered even if a search has had no time for it.
        let asked = tokio::spawn(self.clone().learn_format());
        match asked.await.map_err(Error::internal)? {
            Ok(format) if is_enough(format) => Ok(()),
            Ok(_) => Err(Error::invalid(format!("{what} only once the upgrade is finalized"))),
            Err(error) if error.code.blames_request() => Err(error),
            // The request itself has not been sent.
            Err(error) => Err(Error::unavailable(error.message)),
        }
    }

    async fn learn_format(self) -> Result<u32> {
        let routes =
            call!(self, get_routes(proto::RoutesRequest::default()), Always, READ_TIMEOUT)?;
        let format = match routes.format {
            // An older server tells it only in its status, which waits for every other server's.
            0 => self.cluster().await?.format,
            format => format,
        };
        self.routes.format.fetch_max(format, Relaxed);
        Ok(format)
    }
}
