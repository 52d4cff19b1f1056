//! Looking at a collection's points, and at the values of their fields. Each line of output is JSON.

use anyhow::Result;
use serde_json::{json, to_string};
use trellis_api::limits::MAX_BATCH;
use trellis_client::{Access, Client, FacetRequest, Id, ScrollRequest};

use crate::output::print;

#[derive(clap::Args)]
pub struct Among {
    #[command(flatten)]
    access: Access,
    /// The collection to look at
    #[arg(long)]
    collection: String,
    /// Only the points that match this filter
    #[arg(long, value_name = "JSON")]
    filter: Option<String>,
    /// The most lines to print
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
}

#[derive(clap::Args)]
pub struct Facet {
    #[command(flatten)]
    among: Among,
    /// A declared field of keywords, UUIDs, integers or booleans
    field: String,
}

#[derive(clap::Args)]
pub struct Scroll {
    #[command(flatten)]
    among: Among,
    /// A declared field of numbers or dates
    #[arg(long, value_name = "FIELD")]
    order_by: Option<String>,
    /// Begin with the greatest value
    #[arg(long, requires = "order_by")]
    descending: bool,
}

pub async fn facet(Facet { among, field }: Facet) -> Result<()> {
    let Among { access, collection, filter, limit } = among;
    let request = FacetRequest { field, filter, limit: Some(limit), deadline_ms: None };
    let values = Client::pinned(&access).await?.facet(&collection, request).await?;
    values.iter().try_for_each(|value| print(&to_string(value)?))
}

pub async fn scroll(Scroll { among, order_by, descending }: Scroll) -> Result<()> {
    let Among { access, collection, filter, limit: mut left } = among;
    let client = Client::pinned(&access).await?;
    let pinned = format!("@{}", client.collection(&collection).await?.id);
    let mut request = ScrollRequest { filter, order_by, descending, ..ScrollRequest::default() };
    loop {
        request.limit = Some(left.min(MAX_BATCH as u32));
        let page = client.scroll(&pinned, request.clone()).await?;
        for point in &page.points {
            let payload = point.payload.as_deref().unwrap_or("null").replace(['\n', '\r'], " ");
            print(&format!(r#"{{"id":{},"payload":{payload}}}"#, json!(point.id())))?;
        }
        (left, request.from) = (left - page.points.len() as u32, page.next.map(Id::String));
        if left == 0 || request.from.is_none() {
            return Ok(());
        }
    }
}
