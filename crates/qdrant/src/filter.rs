//! A request's filter, with what this crate adds to it. Only the request's part is held to the limits.

use std::cell::RefCell;
use std::sync::Arc;

use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use trellis_api::{GivenFilter, Id, IdType, Result};
use trellis_filter::{Dialect, Filter as Parsed};
use trellis_types::{Fields, PointKey};

use crate::ids::{PointId, Spellings};
use crate::{Backend, Points};

/// A filter as it was sent.
#[derive(Clone)]
pub struct FilterJson(Arc<str>);

/// By default it matches every point.
#[derive(Clone, Default)]
pub struct Filter {
    json: Option<FilterJson>,
    spellings: Arc<Spellings>,
    pub(crate) excluded: Vec<Id>,
    of_round: Parsed,
    /// For a prefetch, the filter of the query that it is for, and for a query of groups, that of the round.
    pub(crate) outer: Option<Arc<Filter>>,
    /// The only points that match, if its query has prefetches.
    pub(crate) among: Option<Vec<Id>>,
}

impl<'de> Deserialize<'de> for FilterJson {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(<&RawValue>::deserialize(deserializer)?.get().into()))
    }
}

impl FilterJson {
    fn parse(
        &self,
        fields: &Fields,
        key_of: impl Fn(PointId) -> Result<PointKey>,
    ) -> Result<Parsed> {
        Ok(Parsed::parse_in(Dialect::Qdrant, fields, &self.0, &|id| {
            let id = PointId::deserialize(id).map_err(|error| error.to_string())?;
            key_of(id).map_err(|error| error.message)
        })?)
    }
}

impl Filter {
    /// What one round of a query for groups adds.
    pub(crate) fn of_round(of_round: Parsed) -> Self {
        Self { of_round, ..Self::default() }
    }
}

impl GivenFilter for Filter {
    fn parse(&self, id_type: IdType, fields: &Fields) -> Result<Option<Parsed>> {
        let mut filter = match &self.json {
            Some(json) => json.parse(fields, |id| id.to_own(&self.spellings)?.key(id_type))?,
            None => Parsed::default(),
        };
        filter = filter.and(self.of_round.clone());
        if let Some(outer) = &self.outer {
            filter = filter.and(outer.parse(id_type, fields)?.unwrap_or_default());
        }
        if let Some(ids) = &self.among {
            filter = filter
                .and(Parsed::among(ids.iter().map(|id| id.key(id_type)).collect::<Result<_>>()?));
        }
        if !self.excluded.is_empty() {
            let keys = self.excluded.iter().map(|id| id.key(id_type)).collect::<Result<_>>()?;
            filter = Parsed::without(Some(&filter), &keys);
        }
        Ok(Some(filter).filter(|it| !it.is_empty()))
    }

    fn check_for_write(&self) -> Result<()> {
        Ok(Parsed::check_for_write(Dialect::Qdrant, self.json.as_ref().map_or("", |json| &json.0))?)
    }
}

impl<B: Backend> Points<'_, B> {
    /// Finds out which points a filter's ids name.
    pub async fn filter(&self, json: Option<FilterJson>) -> Result<Filter> {
        let ids = RefCell::new(Vec::new());
        // Most filters plainly list none, and need not be parsed for that.
        if let Some(json) =
            json.as_ref().filter(|it| it.0.contains("has_id") || it.0.contains("\\u"))
        {
            json.parse(&Fields::new(), |id| {
                ids.borrow_mut().push(id);
                Ok(PointKey::FIRST)
            })?;
        }
        let ids = ids.into_inner();
        Ok(Filter { json, spellings: self.spellings(&ids).await?.into(), ..Filter::default() })
    }
}
