//! The Rust in `docs/api.md`. Its shell commands are run by `tests/test_quick_start.py`.

use crate::harness::Cluster;

async fn example(url: &str) -> Result<(), trellis_client::Error> {
    use trellis_client::{Client, CollectionSettings, Outcome, Point, SearchRequest};

    let client = Client::connect(url).await?;
    client.create_collection("photos", CollectionSettings::new(2)).await?;
    let written = client.upsert("photos", vec![Point::new(7, vec![0.5, 1.0])]).await?;
    assert_eq!(written[0].outcome, Outcome::Saved);

    let search = SearchRequest { deadline_ms: 10_000, ..SearchRequest::new(vec![0.5, 0.9]) };
    let reply = client.search("photos", search).await?;
    assert_eq!((reply.hits[0].id, reply.partial), (7, false));
    Ok(())
}

#[tokio::test]
async fn the_example_of_the_rust_client_works_as_it_is_shown() {
    let guide = include_str!("../../../../docs/api.md");
    let (shown, _) = guide.split_once("```rust\n").unwrap().1.split_once("```").unwrap();
    let this_file = include_str!("guide.rs").replace("\n    ", "\n");
    assert!(this_file.contains(shown), "`example` differs from the guide");

    example(Cluster::up(1).url(0)).await.unwrap();
}
