//! Scrolling, counting and deleting by a filter, and pages of a search.

use serde_json::{Value, json};
use trellis_client::{
    Client, CollectionSettings, FieldType, FilterRequest, Id, IdType, Outcome, Point,
    ScrollRequest, SearchRequest,
};

use crate::harness::{Cluster, PATIENT_MS};

const ROWS: u64 = 6000;

async fn scroll(client: &Client, filter: &Value) -> Vec<u64> {
    let (mut rows, filter) = (Vec::new(), Some(filter.to_string()));
    let mut request = ScrollRequest { filter, limit: Some(700), ..Default::default() };
    loop {
        let page = client.scroll("c", request.clone()).await.unwrap();
        assert!(page.points.len() <= 700);
        rows.extend(page.points.iter().map(|point| point.vector[0] as u64));
        let Some(next) = page.next else { return rows };
        request.from = Some(next.into());
    }
}

async fn every_match_is_found_once(id_type: IdType, id: fn(u64) -> Id) {
    let cluster = Cluster::up(3);
    let client = Client::connect(cluster.url(0)).await.unwrap();
    let fields = [("row".to_owned(), FieldType::Integer)].into();
    let settings = CollectionSettings { fields, id_type, ..CollectionSettings::new(2) };
    client.create_collection("c", settings).await.unwrap();
    let point = |row| {
        let vector = vec![row as f32, (row * 7919 % ROWS) as f32];
        Point::new(id(row), vector).with_payload(json!({"row": row, "third": row % 3}))
    };
    let results = client.upsert("c", (0..ROWS).map(point).collect()).await.unwrap();
    assert!(results.iter().all(|result| result.outcome == Outcome::Saved));

    let from = |row: u64| json!({"must": {"key": "row", "range": {"gte": row}}});
    let thirds = json!({"must": {"key": "third", "match": {"value": 0}}});
    for (filter, wanted) in [
        (json!({}), Vec::from_iter(0..ROWS)),
        (from(ROWS), Vec::new()),
        (from(5100), (5100..ROWS).collect()),
        // With integer ids none of the first points matches, so these are found by a scan.
        (from(3500), (3500..ROWS).collect()),
        (thirds.clone(), (0..ROWS).step_by(3).collect()),
        (json!({"must": [from(8), {"has_id": [id(7), id(9), id(ROWS)]}]}), vec![9]),
    ] {
        let mut rows = scroll(&client, &filter).await;
        if id_type == IdType::String {
            rows.sort_unstable();
        }
        assert!(rows == wanted, "{filter} gave {} rows", rows.len());
        assert_eq!(client.count("c", FilterRequest::new(&filter)).await, Ok(wanted.len() as u64));
    }

    let search =
        SearchRequest { k: 400, deadline_ms: PATIENT_MS, ..SearchRequest::new(vec![0.0; 2]) };
    let mut pages =
        client.search_pages("c", SearchRequest { filter: Some(from(4500).to_string()), ..search });
    let mut seen = std::collections::BTreeSet::new();
    for length in [400, 400, 400, 300, 0] {
        let page = pages.next().await.unwrap();
        assert_eq!((page.partial, page.hits.len()), (false, length));
        assert!(page.hits.iter().all(|hit| seen.insert(hit.id())));
    }

    cluster.http(1).post("c", "delete-by-filter", json!({"filter": {}})).fails(400, "a condition");
    cluster.http(1).post("c", "count", json!({"filter": {"must": 1}})).fails(400, "filter.must");
    cluster.http(1).post("c", "scroll", json!({"from": "x"})).fails(400, "`next`");
    assert_eq!(client.delete_by_filter("c", FilterRequest::new(thirds)).await, Ok(2000));
    let early = FilterRequest::new(json!({"must_not": from(3000)}));
    assert_eq!(client.count("c", early).await, Ok(2000));
    assert_eq!(client.delete_by_filter("c", FilterRequest::new(from(3))).await, Ok(3998));
    assert_eq!(scroll(&client, &json!({})).await.iter().sum::<u64>(), 1 + 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_match_is_found_once_among_integer_ids() {
    every_match_is_found_once(IdType::Integer, Id::from).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_match_is_found_once_among_long_string_ids() {
    every_match_is_found_once(IdType::String, |row| format!("a rather long id, {row}").into())
        .await;
}
