//! Parses a call's filter with the collection's present fields.
//!
//! A declaration changes what a filter means: a field of UUIDs is compared by value, and not by spelling.
//! This server's copy of the metadata may have missed one, so a call with a filter makes a lookup.

use std::future::ready;

use trellis_api::{GivenFilter, Result, parse_filter};
use trellis_cluster::CollectionMetadata;
use trellis_filter::Filter;
use trellis_types::timing::LOOKUP_TIMEOUT;
use trellis_types::{CollectionId, PointSchema};

use crate::service::Service;

impl Service {
    /// As [`resolve`](Self::resolve), and also gives the filter, unless it takes every point.
    pub async fn resolve_filter<T>(
        &self,
        name: &str,
        (items, given): (usize, &dyn GivenFilter),
        check: impl Fn(&CollectionMetadata) -> Result<T>,
    ) -> Result<(CollectionId, T, Option<Filter>)> {
        let format = self.handle.metadata()?.format();
        let parse = |stored: &CollectionMetadata| {
            let PointSchema { id_type, fields, .. } = &stored.point_schema;
            Ok((check(stored)?, parse_filter(given, *id_type, fields, format)?, fields.clone()))
        };
        let (id, (checked, filter, fields)) =
            self.resolve(name, items, |stored| ready(parse(stored))).await?;
        if filter.is_some() {
            let (present, stored) = self.look_up_in_service(name, LOOKUP_TIMEOUT).await?;
            if present != id || stored.point_schema.fields != fields {
                return parse(&stored).map(|(checked, filter, _)| (present, checked, filter));
            }
        }
        Ok((id, checked, filter))
    }
}
