//! Listing, counting and deleting the points that match a filter.

use std::time::Duration;

use serde::Deserialize;
use trellis_filter::Filter;
use trellis_types::format::FormatVersion;
use utoipa::ToSchema;

use crate::{Error, Id, IdType, Result, limits, proto};

/// Which points to count or to delete.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FilterRequest {
    #[serde(with = "crate::json::object_text")]
    #[schema(value_type = Option<Object>)]
    pub filter: Option<String>,
    #[schema(minimum = 1, maximum = 600_000, default = 30_000)]
    pub deadline_ms: Option<u32>,
}

/// Which page of points to list.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ScrollRequest {
    /// Without one, every point matches.
    #[serde(default, with = "crate::json::object_text")]
    #[schema(value_type = Option<Object>)]
    pub filter: Option<String>,
    /// The `next` of the page before.
    pub from: Option<Id>,
    #[schema(minimum = 1, maximum = 10_000, default = 100)]
    pub limit: Option<u32>,
    #[schema(minimum = 1, maximum = 600_000, default = 30_000)]
    pub deadline_ms: Option<u32>,
}

impl FilterRequest {
    /// `filter` is JSON, which may be text or a `serde_json::Value`.
    pub fn new(filter: impl ToString) -> Self {
        Self { filter: Some(filter.to_string()), deadline_ms: None }
    }

    pub fn into_request(self, collection: &str) -> proto::FilterRequest {
        let Self { filter, deadline_ms } = self;
        proto::FilterRequest { collection: collection.to_owned(), filter, deadline_ms }
    }
}

/// How long one of these calls may take.
pub fn matching_time(deadline_ms: Option<u32>) -> Result<Duration> {
    let deadline_ms = deadline_ms.unwrap_or(limits::DEFAULT_MATCHING_DEADLINE_MS);
    limits::within("deadline_ms", deadline_ms, limits::DEADLINE_MS)?;
    Ok(Duration::from_millis(deadline_ms.into()))
}

/// Reads a filter, for a collection with ids of this type. One with no condition counts as none.
pub fn parse_filter(json: Option<&str>, id_type: IdType) -> Result<Option<Filter>> {
    parse_filter_in(FormatVersion::PRECONDITIONS, json, id_type)
}

/// The same, for a filter that other servers will be sent, in a cluster that has reached `format`.
pub fn parse_filter_in(
    format: FormatVersion,
    json: Option<&str>,
    id_type: IdType,
) -> Result<Option<Filter>> {
    let Some(json) = json else { return Ok(None) };
    let is_exact = format >= FormatVersion::PRECONDITIONS;
    let parse = if is_exact { Filter::parse } else { Filter::parse_for_format_7 };
    let filter = parse(json, &|id| {
        let id = Id::deserialize(id).map_err(|error| error.to_string())?;
        id.key(id_type).map_err(|error| error.message)
    });
    Ok(Some(filter.map_err(|bad| Error::invalid(bad.to_string()))?).filter(|it| !it.is_empty()))
}

/// Refuses a filter that might delete or change more points than its sender meant.
pub fn check_write_filter(json: Option<&str>) -> Result<()> {
    Filter::check_for_write(json.unwrap_or("{}")).map_err(|bad| Error::invalid(bad.to_string()))
}
