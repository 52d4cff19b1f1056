//! What the client does when servers die, freeze, shed load or break connections.

mod fake;
mod named_vectors;
mod recovery;

use std::collections::BTreeSet;
use std::time::Duration;

use fake::{Behaviour, FakeCluster};
use futures::future::join_all;
use trellis_api::limits;
use trellis_client::{
    Access, Client, CollectionSettings, Error, ErrorCode, Outcome, PayloadChange, Point,
    ScrollRequest, SearchReply, SearchRequest, resend_refused,
};

/// Long, so that a slow test machine is not taken for a slow server.
const DEADLINE_MS: u32 = 5000;

async fn start(servers: u32) -> (FakeCluster, Client) {
    let cluster = FakeCluster::start(servers);
    let client = Client::connect(cluster.url(0)).await.unwrap();
    (cluster, client)
}

async fn search_many(
    client: &Client,
    count: usize,
    deadline_ms: u32,
) -> Vec<Result<SearchReply, Error>> {
    let request = SearchRequest { deadline_ms, ..SearchRequest::new(vec![1.0]) };
    join_all((0..count).map(|_| client.search("c", request.clone()))).await
}

/// Runs `count` searches, none of which may fail, and returns the servers whose replies won.
async fn answerers(client: &Client, count: usize) -> BTreeSet<u64> {
    let replies = search_many(client, count, DEADLINE_MS).await;
    replies.into_iter().map(|reply| reply.unwrap().hits[0].id).collect()
}

async fn delete(client: &Client) -> Result<Vec<Outcome>, Error> {
    Ok(client.delete("c", vec![1, 2]).await?.iter().map(|result| result.outcome).collect())
}

#[tokio::test]
async fn searches_are_spread_over_servers_that_the_client_was_never_told_of() {
    let (cluster, client) = start(3).await;
    assert_eq!(answerers(&client, 30).await, [0, 1, 2].into());
    assert_eq!(cluster.requests().iter().sum::<usize>(), 30);
}

#[tokio::test]
async fn a_client_searches_in_its_own_zone_while_that_has_a_server() {
    let mut cluster = FakeCluster::start(3);
    let in_zone = async |zone: u64| {
        let access = Access { zone: Some(format!("zone-{zone}")), ..cluster.url(0).into() };
        let client = Client::connect(access).await.unwrap();
        client.prepare("mapped").await.unwrap();
        client
    };
    let answerer = async |client: &Client| {
        let request = SearchRequest { deadline_ms: DEADLINE_MS, ..SearchRequest::new(vec![1.0]) };
        client.search("mapped", request).await.unwrap().hits[0].id
    };
    let clients = join_all([0, 1, 2].map(in_zone)).await;
    assert_eq!(join_all(clients.iter().map(answerer)).await, [0, 1, 2]);
    cluster.kill(1);
    assert_ne!(answerer(&clients[1]).await, 1);
}

#[tokio::test]
async fn every_search_on_a_dead_server_is_finished_by_another() {
    let (mut cluster, client) = start(3).await;
    answerers(&client, 30).await;
    cluster.kill(0);
    assert_eq!(answerers(&client, 6000).await, [1, 2].into());
}

#[tokio::test]
async fn a_frozen_server_is_hedged_then_avoided_then_probed_back() {
    let (cluster, client) = start(3).await;
    cluster.set(0, Behaviour::Frozen);
    assert_eq!(answerers(&client, 6000).await, [1, 2].into());

    let taken_while_frozen = cluster.requests()[0];
    answerers(&client, 30).await;
    assert!(taken_while_frozen > 1000, "far more searches were hedged than the budget allows");
    assert_eq!(cluster.requests()[0], taken_while_frozen);

    cluster.set(0, Behaviour::Healthy);
    let used_again = async { while !answerers(&client, 30).await.contains(&0) {} };
    tokio::time::timeout(Duration::from_secs(30), used_again).await.unwrap();
}

#[tokio::test]
async fn a_search_that_nobody_answers_ends_in_an_error() {
    let (cluster, client) = start(2).await;
    cluster.set_all(Behaviour::Frozen);
    let outcomes = search_many(&client, 1, 50).await;
    assert_eq!(outcomes[0].as_ref().unwrap_err().code, ErrorCode::DeadlineExceeded);
}

#[tokio::test]
async fn a_batch_sends_none_of_the_searches_whose_turn_comes_after_their_deadline() {
    let (cluster, client) = start(1).await;
    cluster.set(0, Behaviour::Frozen);
    let request = |deadline_ms| SearchRequest { deadline_ms, ..SearchRequest::new(vec![1.0]) };
    // The first fill the batch's window until the time of the others has passed.
    let requests = [vec![request(200); 256], vec![request(50); 20_000]].concat();
    for outcome in client.search_batch("c", requests).await {
        assert_eq!(outcome.unwrap_err().code, ErrorCode::DeadlineExceeded);
    }
    assert!(cluster.requests()[0] <= 256, "{:?} were sent", cluster.requests());
}

#[tokio::test]
async fn a_stall_of_every_server_is_not_amplified_by_hedges() {
    let (cluster, client) = start(3).await;
    cluster.set_all(Behaviour::Frozen);
    search_many(&client, 600, 1000).await;
    let taken: usize = cluster.requests().iter().sum();
    assert!(taken < 900, "{taken} were taken");
}

#[tokio::test]
async fn a_backlog_on_every_server_is_not_hedged_but_a_freeze_amid_it_is() {
    let (cluster, client) = start(3).await;
    // With this deadline a search is overdue after a second.
    cluster.set_all(Behaviour::Queueing(Duration::from_millis(1100)));
    let search = async |number: u64| {
        tokio::time::sleep(Duration::from_millis(number)).await;
        answerers(&client, 1).await
    };
    join_all((0..2000).map(search)).await;
    let taken: usize = cluster.requests().iter().sum();
    assert!(taken < 2050, "{taken} were taken");

    // The server freezes with more searches than the budget for hedges covers, and none may fail.
    let freeze = async {
        tokio::time::sleep(Duration::from_millis(2200)).await;
        cluster.set(0, Behaviour::Frozen);
    };
    tokio::join!(join_all((0..6000).map(|number| search(number / 2))), freeze);
}

#[tokio::test]
async fn overload_is_not_amplified_by_retries() {
    let (cluster, client) = start(3).await;
    cluster.set_all(Behaviour::Failing(Error::new(ErrorCode::Overloaded, "busy")));
    for outcome in search_many(&client, 5000, DEADLINE_MS).await {
        assert_eq!(outcome.unwrap_err().code, ErrorCode::Overloaded);
    }
    let taken: usize = cluster.requests().iter().sum();
    assert!((5001..=5000 + 256 + 250).contains(&taken), "{taken} were taken");
}

#[tokio::test]
async fn a_partial_reply_is_bettered_if_another_server_can_and_returned_if_none_can() {
    let (cluster, client) = start(2).await;
    cluster.set(0, Behaviour::CutOff);
    assert_eq!(answerers(&client, 10).await, [1].into());

    cluster.set(1, Behaviour::CutOff);
    let reply = search_many(&client, 1, DEADLINE_MS).await.remove(0).unwrap();
    assert_eq!((reply.partial, reply.missing_partitions), (true, vec![1]));
}

#[tokio::test]
async fn a_changed_router_that_is_slow_to_arrive_is_downloaded_once() {
    let (cluster, client) = start(3).await;
    cluster.set_all(Behaviour::SlowMap(1));
    client.prepare("c").await.unwrap();
    cluster.set_all(Behaviour::SlowMap(2));
    let arrives = async {
        while !cluster.has_client_with_map(2) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), arrives).await.unwrap();
    assert_eq!(cluster.requests().iter().sum::<usize>(), 2);
    assert_eq!(answerers(&client, 30).await, [0, 1, 2].into());
}

#[tokio::test]
async fn a_pinned_client_never_turns_to_another_server() {
    let cluster = FakeCluster::start(3);
    let client = Client::pinned(cluster.url(1)).await.unwrap();
    assert_eq!(answerers(&client, 10).await, [1].into());

    cluster.set(1, Behaviour::Breaking);
    assert!(search_many(&client, 1, DEADLINE_MS).await[0].is_err());
    assert_eq!(cluster.requests(), [0, 11, 0]);
}

#[tokio::test]
async fn a_write_whose_connection_breaks_is_unknown_and_is_not_sent_again() {
    let (cluster, client) = start(3).await;
    cluster.set_all(Behaviour::Breaking);
    assert_eq!(delete(&client).await, Ok(vec![Outcome::Unknown; 2]));
    assert_eq!(cluster.requests().iter().sum::<usize>(), 1);
}

#[tokio::test]
async fn only_refusals_are_resent() {
    let (cluster, client) = start(1).await;
    let busy = Behaviour::Failing(Error::new(ErrorCode::Overloaded, "busy"));
    for (first, unsaved, requests) in [(busy, 0, 2), (Behaviour::Breaking, 2, 3)] {
        cluster.set(0, first);
        let delete = async |ids| {
            let results = client.delete("c", ids).await;
            cluster.set(0, Behaviour::Healthy);
            results
        };
        let results = resend_refused(vec![1, 2], Duration::MAX, delete).await.unwrap();
        assert_eq!((results.len(), cluster.requests()[0]), (unsaved, requests));
    }
}

#[tokio::test]
async fn a_create_drop_or_setting_is_unavailable_only_if_it_was_certainly_not_taken() {
    for (behaviour, code) in [
        (Behaviour::Breaking, ErrorCode::DeadlineExceeded),
        (Behaviour::Failing(Error::unavailable("still joining")), ErrorCode::Unavailable),
    ] {
        let (cluster, client) = start(3).await;
        cluster.set_all(behaviour);
        let errors = [
            client.create_collection("c", CollectionSettings::new(2)).await.unwrap_err(),
            client.delete_collection("c").await.unwrap_err(),
            client.configure(Default::default()).await.unwrap_err(),
        ];
        assert_eq!(errors.map(|error| error.code), [code; 3]);
    }
}

#[tokio::test]
async fn a_write_stops_waiting_for_a_frozen_server_once_the_others_have_lost_it() {
    let (cluster, client) = start(3).await;
    cluster.set(1, Behaviour::Frozen);
    let ids = Vec::from_iter(0..limits::MAX_BATCH as u64);
    let writes = join_all((0..3).map(|_| client.delete("c", ids.clone())));
    let freeze_is_noticed = async {
        while cluster.requests()[1] == 0 {
            tokio::task::yield_now().await;
        }
        cluster.report_down(1);
    };
    let both = async { tokio::join!(writes, freeze_is_noticed).0 };
    let replies = tokio::time::timeout(limits::write_timeout(ids.len()), both).await.unwrap();
    let unknown = replies.iter().flatten().filter(|results| results[0].outcome == Outcome::Unknown);
    assert_eq!(unknown.count(), 1);
}

#[tokio::test]
async fn a_write_that_was_certainly_not_taken_goes_to_another_server() {
    let (mut cluster, client) = start(3).await;
    cluster.kill(1);
    cluster.set(2, Behaviour::Failing(Error::unavailable("still joining")));
    for _ in 0..3 {
        assert_eq!(delete(&client).await, Ok(vec![Outcome::Saved; 2]));
    }
    assert_eq!(cluster.requests()[0], 3);
}

#[tokio::test]
async fn a_write_is_refused_if_turned_away_but_unknown_if_it_timed_out() {
    let (cluster, client) = start(2).await;
    cluster.set_all(Behaviour::Failing(Error::unavailable("still joining")));
    assert_eq!(delete(&client).await, Ok(vec![Outcome::Refused; 2]));

    cluster.set_all(Behaviour::Failing(Error::new(ErrorCode::DeadlineExceeded, "too slow")));
    assert_eq!(delete(&client).await, Ok(vec![Outcome::Unknown; 2]));
}

#[tokio::test]
async fn a_bad_request_is_an_error_and_is_tried_once() {
    let (cluster, client) = start(3).await;
    let error = Error::invalid("wrong length");
    cluster.set_all(Behaviour::Failing(error.clone()));
    assert_eq!(delete(&client).await, Err(error.clone()));
    assert_eq!(search_many(&client, 1, DEADLINE_MS).await, [Err(error)]);
    assert_eq!(cluster.requests().iter().sum::<usize>(), 2);
}

#[tokio::test]
async fn no_field_is_sent_to_a_cluster_that_could_ignore_it() {
    let cluster = FakeCluster::start(3);
    cluster.set_format(8);
    let client = Client::connect(cluster.url(0)).await.unwrap();
    let search = SearchRequest { deadline_ms: DEADLINE_MS, ..SearchRequest::new(vec![1.0]) };
    let next_page = SearchRequest { group_by: Some("a".into()), ..search }.without(&[1.into()]);
    let ordered = ScrollRequest { order_by: Some("a".into()), ..ScrollRequest::default() };
    for refusal in [
        client.delete_versioned("c", [(1, 7)]).await.err(),
        client.upsert("c", vec![Point::new(1, vec![1.0]).with_version(7)]).await.err(),
        client.set_payload("c", vec![PayloadChange::new(1, "{}").with_version(7)]).await.err(),
        client.scroll("c", ordered).await.err(),
        client.search("c", next_page.clone()).await.err(),
    ] {
        assert!(refusal.unwrap().message.ends_with("only once the upgrade is finalized"));
    }
    assert_eq!(cluster.requests(), [0; 3]);
    assert_eq!(delete(&client).await.unwrap(), [Outcome::Saved; 2]);

    cluster.set_format(9);
    assert!(client.delete_versioned("c", [(1, 7)]).await.unwrap()[0].is_done());
    assert!(client.search("c", next_page).await.is_ok());
}
