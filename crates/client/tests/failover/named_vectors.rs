//! Searches by a named vector, which the client sends one by one to any server.

use futures::future::join_all;
use trellis_client::{Client, SearchRequest};

use crate::fake::Behaviour;
use crate::{DEADLINE_MS, start};

async fn failures(client: &Client, searches: usize, deadline_ms: u32) -> usize {
    let using = Some("title".into());
    let request = SearchRequest { deadline_ms, using, ..SearchRequest::new(vec![1.0]) };
    let replies = join_all((0..searches).map(|_| client.search("c", request.clone()))).await;
    replies.iter().filter(|reply| !reply.as_ref().is_ok_and(|it| !it.partial)).count()
}

#[tokio::test]
async fn a_named_search_on_a_frozen_server_is_finished_by_another() {
    let (cluster, client) = start(3).await;
    assert_eq!(failures(&client, 3, DEADLINE_MS).await, 0);
    cluster.set(1, Behaviour::Frozen);
    assert_eq!(failures(&client, 6, 2000).await, 0);
}

#[tokio::test]
async fn a_new_clients_named_search_waits_for_no_status() {
    let (cluster, client) = start(3).await;
    cluster.set_all(Behaviour::SlowStatus);
    assert_eq!(failures(&client, 1, 2000).await, 0);
}

#[tokio::test]
async fn a_named_search_on_a_server_that_is_cut_off_is_finished_by_another() {
    let (cluster, client) = start(3).await;
    cluster.set(1, Behaviour::CutOff);
    assert_eq!(failures(&client, 6, DEADLINE_MS).await, 0);
}
