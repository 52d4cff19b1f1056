//! The upserts with which `trellis import` adds to a collection that clients may be writing to.

use trellis_api::proto::UpsertRequest;
use trellis_api::{Error, Result, WriteReply};
use trellis_node::Operation;
use trellis_replica::{Guard, Write};
use trellis_types::format::FormatVersion;
use trellis_types::timing::LOOKUP_TIMEOUT;

use super::validate_points;
use crate::gateway::call::Call;
use crate::service::{Service, about};

const WHAT_IT_ALLOWS: &str = "rows can give way to other writes";

impl Service {
    /// Has every directory remember deletes from now on, and returns the number for the fill's rows.
    pub async fn begin_fill(&self, name: &str) -> Result<u64> {
        self.handle.require_format(FormatVersion::WHOLE_WRITES, WHAT_IT_ALLOWS)?;
        let (id, _) = self.look_up_in_service(name, LOOKUP_TIMEOUT).await?;
        let fill = getrandom::u64().map_err(|error| Error::unavailable(error.to_string()))?;
        self.handle.operate(id, Operation::BeginFill(fill)).await.map_err(about(name))?;
        Ok(fill)
    }

    /// For a request with `fill` or `spares_members`.
    pub async fn upsert_rows(&self, call: &Call, request: UpsertRequest) -> Result<WriteReply> {
        let UpsertRequest { collection, points, fill, spares_members } = request;
        if spares_members && (fill.is_some() || points.iter().any(|row| row.version.is_none())) {
            return Err(Error::invalid("with `spares_members`, give versions, and no `fill`"));
        }
        self.handle.require_format(FormatVersion::WHOLE_WRITES, WHAT_IT_ALLOWS)?;
        let write = |vector, id, payload, version: Option<u64>| {
            let guard = match fill {
                Some(fill) => Guard::Fill { fill, version },
                None => Guard::SparingVersion(version.expect("every row has one")),
            };
            Write::Guarded { id, vector, payload, guard: guard.into() }
        };
        self.write_points(call, &collection, points, validate_points::<false>, write).await
    }
}
