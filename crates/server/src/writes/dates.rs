//! Keeps dates that older builds cannot read out of declared fields, until the cluster runs in format 10.
//! Before that no filter would find them, so a delete of all but the recent points would take theirs.

use trellis_api::{Error, Result};
use trellis_replica::Write;
use trellis_types::format::FormatVersion;
use trellis_types::{CollectionId, FieldType, Fields};

use crate::gateway::call::Call;
use crate::service::Service;

impl Service {
    /// Gives the writes back, unless one has such a date.
    pub(super) async fn check_dates(
        &self,
        call: &Call,
        collection: CollectionId,
        writes: Vec<Write>,
    ) -> Result<Vec<Write>> {
        let metadata = self.handle.metadata()?;
        let has_dates = |fields: &&Fields| fields.values().any(|&kind| kind == FieldType::Datetime);
        let stored = metadata.collections.get(&collection);
        let stored = stored.filter(|_| metadata.format() < FormatVersion::WHOLE_WRITES);
        let Some(fields) = stored.map(|it| &it.point_schema.fields).filter(has_dates).cloned()
        else {
            return Ok(writes);
        };
        let check = move || match writes.iter().find_map(|it| it.field_with_relaxed_date(&fields)) {
            Some(field) => Err(Error::invalid(format!(
                "`{field}` can have a date in this spelling only once the upgrade is finalized; use RFC 3339"
            ))),
            None => Ok(writes),
        };
        call.offload(check).await?
    }
}
