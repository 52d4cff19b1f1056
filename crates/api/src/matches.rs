//! Listing, counting and deleting the points that match a filter.

use std::time::Duration;

use serde::Deserialize;
use trellis_filter::{BadFilter, Dialect, Filter};
use trellis_types::Fields;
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
    /// A declared field of numbers or dates. Points come in the order of their first values, and those with
    /// none are left out.
    pub order_by: Option<String>,
    #[serde(default, deserialize_with = "crate::search::or_default")]
    #[schema(nullable)]
    pub descending: bool,
}

/// Which field's values to count, and among which points.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FacetRequest {
    /// A declared field of keywords, UUIDs, integers or booleans.
    pub field: String,
    /// Without one, every point matches.
    #[serde(default, with = "crate::json::object_text")]
    #[schema(value_type = Option<Object>)]
    pub filter: Option<String>,
    #[schema(minimum = 1, maximum = 10_000, default = 10)]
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

/// A filter as one of the APIs takes it.
pub trait GivenFilter: Sync {
    /// Reads it for a collection with ids of this type, and these fields. One with no condition counts as none.
    fn parse(&self, id_type: IdType, fields: &Fields) -> Result<Option<Filter>>;

    /// Refuses it if it might delete or change more points than its sender meant.
    fn check_for_write(&self) -> Result<()>;
}

/// Reads a filter so that every server of a cluster in this format understands the result.
pub fn parse_filter(
    given: &dyn GivenFilter,
    id_type: IdType,
    fields: &Fields,
    format: FormatVersion,
) -> Result<Option<Filter>> {
    let no_fields = Fields::new();
    match given
        .parse(id_type, if format < FormatVersion::EVIDENCE { &no_fields } else { fields })?
    {
        Some(filter) if filter.needed_format() > format => Err(Error::invalid(
            "filters can have dates and places, or over 128 conditions with those of prefetches, only once the \
             upgrade is finalized",
        )),
        filter => Ok(filter.map(|filter| filter.for_format(format))),
    }
}

/// The JSON that Trellis's own API takes.
impl GivenFilter for Option<String> {
    fn parse(&self, id_type: IdType, fields: &Fields) -> Result<Option<Filter>> {
        let Some(json) = self else { return Ok(None) };
        let filter = Filter::parse_in(Dialect::Own, fields, json, &|id| {
            let id = Id::deserialize(id).map_err(|error| error.to_string())?;
            id.key(id_type).map_err(|error| error.message)
        });
        Ok(Some(filter?).filter(|it| !it.is_empty()))
    }

    fn check_for_write(&self) -> Result<()> {
        Ok(Filter::check_for_write(Dialect::Own, self.as_deref().unwrap_or("{}"))?)
    }
}

impl From<BadFilter> for Error {
    fn from(bad: BadFilter) -> Self {
        Self::invalid(bad.to_string())
    }
}
