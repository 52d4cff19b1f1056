//! What an import must learn of a collection that exists, before it adds to that.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tokio::task::block_in_place;
use trellis::files::{FolderType, GoodRows};
use trellis_api::payload::is_path;
use trellis_client::{
    Client, Collection, CollectionSettings, Id, Point, ScrollRequest, StoredPoint,
};
use trellis_vector::Space;

/// Few enough that the largest payloads fit in one reply.
const IDS_PER_GET: usize = 100;

pub async fn check_fillable(
    client: &Client,
    existing: &Collection,
    wanted: &CollectionSettings,
    may_append: bool,
) -> Result<()> {
    let [own, given] = [&existing.settings(), wanted].map(serde_json::to_value);
    let (own, given) = (own?, given?);
    for setting in
        [&own, &given].into_iter().filter_map(Value::as_object).flat_map(|all| all.keys())
    {
        let (own, given) = (&own[setting], &given[setting]);
        ensure!(
            own == given,
            "a collection of that name exists, whose `{setting}` is {own} and not {given}; choose another name"
        );
    }
    let mut from = Some(Id::Integer(0)).filter(|_| !may_append);
    while let Some(first) = from {
        let page = client.list_ids(&existing.name, first).await?;
        from = page.next_from();
        ensure!(
            page.into_ids().is_empty(),
            "a collection of that name exists, and has points; give --append, or choose another name"
        );
    }
    Ok(())
}

/// Fails unless each point is the row of its number, as after an import of `rows` that was interrupted.
pub async fn check_holds_only(
    client: &Client,
    existing: &Collection,
    rows: &GoodRows,
) -> Result<()> {
    let space = Space::new(existing.settings().schema());
    let is_same = |point: &StoredPoint, row: &Point| {
        let vector = space.store(&row.vector).map(|stored| space.load(&stored));
        // A merge may have put the members in another order.
        let [own, given] = [point.payload(), row.payload()]
            .map(|text| serde_json::from_str::<Value>(text).map_err(|_| text));
        vector.is_ok_and(|vector| vector == point.vector) && own == given
    };
    let mut from = Some(Id::Integer(0));
    while let Some(first) = from {
        let page = client.list_ids(&existing.name, first).await?;
        from = page.next_from();
        for ids in page.into_ids().chunks(IDS_PER_GET) {
            for point in client.get_ids(&existing.name, ids.to_vec()).await? {
                let number = point.string_id.as_ref().map_or(Some(point.id), |id| id.parse().ok());
                let row = block_in_place(|| number.map(|it| rows.numbered(it)).transpose())?;
                ensure!(
                    row.flatten().is_some_and(|row| is_same(&point, &row)),
                    "the rows have no ids, and their numbers would overwrite other points; give --first-id"
                );
            }
        }
    }
    Ok(())
}

/// The type that earlier imports gave to a folder's column, if any point has it.
pub async fn folder_type(
    client: &Client,
    collection: &str,
    key: &str,
) -> Result<Option<FolderType>> {
    if !is_path(key) {
        let kind = |point: &StoredPoint| match serde_json::from_str::<Value>(point.payload())
            .ok()?
            .get(key)?
        {
            Value::Null => None,
            Value::Number(_) | Value::Bool(_) => Some(FolderType::Literal),
            _ => Some(FolderType::Text),
        };
        return find_map(client, collection, ScrollRequest::default(), kind).await;
    }
    let is = |value: bool| json!({"key": key, "match": {"value": value}});
    let literal =
        json!({"should": [{"key": key, "range": {"gte": f64::MIN}}, is(true), is(false)]});
    let present = json!({"must_not": {"is_empty": {"key": key}}});
    Ok(if !matches_any(client, collection, present).await? {
        None
    } else if matches_any(client, collection, literal).await? {
        Some(FolderType::Literal)
    } else {
        Some(FolderType::Text)
    })
}

async fn matches_any(client: &Client, collection: &str, filter: Value) -> Result<bool> {
    let filter = Some(filter.to_string());
    let request = ScrollRequest { filter, limit: Some(1), ..ScrollRequest::default() };
    Ok(find_map(client, collection, request, |_| Some(())).await?.is_some())
}

async fn find_map<T>(
    client: &Client,
    collection: &str,
    mut request: ScrollRequest,
    find: impl Fn(&StoredPoint) -> Option<T>,
) -> Result<Option<T>> {
    loop {
        let page = client.scroll(collection, request.clone()).await?;
        let found = page.points.iter().find_map(&find);
        if found.is_some() || page.next.is_none() {
            return Ok(found);
        }
        request.from = page.next.map(Id::from);
    }
}
