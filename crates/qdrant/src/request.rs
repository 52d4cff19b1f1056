//! Requests once they have been decoded, and how those of the REST API are.

use serde::de::DeserializeOwned;
use trellis_api::Result;

use crate::aliases::{self, Actions};
use crate::backend::Pending;
use crate::collections::{self, CollectionRequest};
use crate::query::{Batch, QueryRequest};
use crate::reads::{Count, Retrieve, Scroll};
use crate::route::{CatalogCall, Form, PointCall};
use crate::writes::Write;
use crate::{Answer, Backend, Catalog, Points, Target, unsupported};

/// The body of a request of the REST API.
pub trait JsonBody: Sync {
    fn parse<T: DeserializeOwned + Send + 'static>(&self) -> impl Pending<T>;
}

/// A request about collections or aliases.
pub enum CatalogRequest<'a> {
    ListCollections,
    ListAliases,
    ChangeAliases(Actions),
    Collection(&'a str, CollectionRequest),
}

/// A request about the points of one collection.
pub enum PointRequest<'a> {
    Get(&'a str),
    Retrieve(Retrieve),
    Scroll(Scroll),
    Count(Count),
    Facet(crate::by_field::Facet),
    Query(QueryRequest, Form),
    QueryBatch(Batch, Form),
    Groups(QueryRequest, Form),
    Write(Write),
}

impl<'a> CatalogCall<'a> {
    pub async fn decode(self, body: &impl JsonBody) -> Result<CatalogRequest<'a>> {
        Ok(match self {
            Self::Unsupported => return Err(unsupported("this call")),
            Self::ListCollections => CatalogRequest::ListCollections,
            Self::ListAliases => CatalogRequest::ListAliases,
            Self::ChangeAliases => CatalogRequest::ChangeAliases(body.parse().await?),
            Self::Collection(name, call) => {
                CatalogRequest::Collection(name, call.decode(body).await?)
            }
        })
    }
}

impl<'a> PointCall<'a> {
    pub async fn decode(self, body: &impl JsonBody) -> Result<PointRequest<'a>> {
        Ok(match self {
            Self::Get(id) => PointRequest::Get(id),
            Self::Retrieve => PointRequest::Retrieve(body.parse().await?),
            Self::Scroll => PointRequest::Scroll(body.parse().await?),
            Self::Count => PointRequest::Count(body.parse().await?),
            Self::Facet => PointRequest::Facet(body.parse().await?),
            Self::Query(form) => PointRequest::Query(body.parse().await?, form),
            Self::QueryBatch(form) => PointRequest::QueryBatch(body.parse().await?, form),
            Self::Groups(form) => PointRequest::Groups(body.parse().await?, form),
            Self::Write(kind) => PointRequest::Write(kind.decode(body).await?),
        })
    }
}

impl CatalogRequest<'_> {
    pub async fn answer(self, catalog: &impl Catalog) -> Result<Answer> {
        Ok(Answer::Plain(match self {
            Self::ListCollections => collections::list(catalog).await?,
            Self::ListAliases => aliases::list(catalog, None).await?,
            Self::ChangeAliases(actions) => aliases::change(catalog, actions).await?,
            Self::Collection(name, request) => collections::answer(catalog, name, request).await?,
        }))
    }
}

impl PointRequest<'_> {
    pub async fn answer(self, backend: &impl Backend, target: &Target) -> Result<Answer> {
        let points = Points { backend, target };
        // A future is as large as its largest branch, so all but the commonest is boxed.
        match self {
            Self::Query(request, form) => points.query(request, form).await,
            Self::QueryBatch(batch, form) => Box::pin(points.query_batch(batch, form)).await,
            Self::Groups(request, form) => Box::pin(points.groups(request, form)).await,
            Self::Get(id) => Box::pin(points.get(id)).await,
            Self::Retrieve(request) => Box::pin(points.retrieve(request)).await,
            Self::Scroll(request) => Box::pin(points.scroll(request)).await,
            Self::Count(request) => Box::pin(points.count(request)).await,
            Self::Facet(request) => Box::pin(points.facet(request)).await,
            Self::Write(write) => Box::pin(points.write(write)).await.map(Answer::Plain),
        }
    }
}
