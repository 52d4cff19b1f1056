//! A client finds the majority by itself, wherever its servers have gone.

use std::time::Duration;

use trellis_client::{Access, Client, Outcome};

use crate::fake::{Behaviour, FakeCluster};
use crate::{DEADLINE_MS, answerers, delete, search_many, start};

/// Waits until searches are answered in full by just these servers.
async fn until_answered_by<const N: usize>(client: &Client, servers: [u64; N]) {
    let wait = async {
        loop {
            let replies = search_many(client, 30, DEADLINE_MS).await;
            let ids = replies.into_iter().map(|reply| Some(reply.ok()?.hits.first()?.id));
            if std::collections::BTreeSet::from_iter(ids) == servers.map(Some).into() {
                return;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait).await.expect("the client recovers");
}

#[tokio::test]
async fn a_client_that_connects_through_a_cut_off_zone_turns_to_the_majority() {
    let cluster = FakeCluster::start(7);
    cluster.cut_off(&[0, 1, 2]);
    let client = Client::connect(cluster.url(0)).await.unwrap();
    until_answered_by(&client, [3, 4, 5, 6]).await;
}

#[tokio::test]
async fn a_client_that_was_cut_off_with_a_zone_returns_to_the_majority() {
    let cluster = FakeCluster::start(7);
    cluster.cut_off(&[0, 1, 2]);
    (3..7).for_each(|server| cluster.set(server, Behaviour::Frozen));
    let client = Client::connect(cluster.url(0)).await.unwrap();
    (3..7).for_each(|server| cluster.set(server, Behaviour::Healthy));
    until_answered_by(&client, [3, 4, 5, 6]).await;
}

#[tokio::test]
async fn a_server_that_froze_is_followed_to_its_new_address_even_if_it_was_the_first() {
    let (mut cluster, client) = start(3).await;
    for server in [1, 0] {
        cluster.set(server, Behaviour::Frozen);
        answerers(&client, 300).await;
        cluster.relocate(server);
        until_answered_by(&client, [0, 1, 2]).await;
    }
}

#[tokio::test]
async fn a_client_that_has_lost_every_server_returns_to_the_urls_that_it_was_given() {
    let mut cluster = FakeCluster::start(2);
    let proxy = cluster.add_address(1);
    let client = Client::connect(&[cluster.url(0), cluster.url(proxy)].join(",")).await.unwrap();
    cluster.kill(0);
    cluster.kill(1);
    cluster.relocate(0);
    until_answered_by(&client, [0, 1]).await;
}

#[tokio::test]
async fn a_server_whose_given_url_has_died_is_reached_at_its_own() {
    let mut cluster = FakeCluster::start(1);
    let proxy = cluster.add_address(0);
    let client = Client::connect(cluster.url(proxy)).await.unwrap();
    cluster.kill(proxy);
    until_answered_by(&client, [0]).await;
}

#[tokio::test]
async fn a_client_behind_proxies_leaves_a_dead_one_for_another_and_for_nothing_else() {
    let mut cluster = FakeCluster::start(3);
    let proxies = [0, 1].map(|server| cluster.add_address(server));
    let url = proxies.map(|proxy| cluster.url(proxy)).join(",");
    let access = Access { url, behind_proxy: true, ..Access::default() };
    let client = Client::connect(access).await.unwrap();
    cluster.kill(proxies[0]);
    assert_eq!(answerers(&client, 30).await, [1].into());
    assert_eq!(delete(&client).await, Ok(vec![Outcome::Saved; 2]));
    assert_eq!(cluster.requests()[..3], [0; 3]);
}

#[tokio::test]
async fn a_client_behind_proxies_keeps_to_the_first_that_answers() {
    let mut cluster = FakeCluster::start(3);
    let proxies = [0, 1, 2].map(|server| cluster.add_address(server));
    let url = proxies.map(|proxy| cluster.url(proxy)).join(",");
    let access = Access { url, behind_proxy: true, ..Access::default() };
    let client = Client::connect(access).await.unwrap();
    cluster.kill(proxies[0]);
    until_answered_by(&client, [1]).await;
    // By then both of the others have answered a probe.
    tokio::time::sleep(Duration::from_secs(2)).await;
    until_answered_by(&client, [1]).await;
}

#[tokio::test]
async fn a_distant_client_leaves_a_server_that_is_too_far_for_its_deadline_until_it_is_near_again()
{
    let (cluster, client) = start(3).await;
    // Searches steadily until a server has been sent none of the last so many.
    let until_spared = async |most_ticks: u32, spared_ticks: u32| {
        let (mut sent, mut spared) = (0, 0);
        for _ in 0..most_ticks {
            let client = client.clone();
            tokio::spawn(async move { search_many(&client, 1, 500).await });
            tokio::time::sleep(Duration::from_millis(20)).await;
            let earlier = std::mem::replace(&mut sent, cluster.requests()[0]);
            spared = if sent == earlier { spared + 1 } else { 0 };
            if spared == spared_ticks {
                return true;
            }
        }
        false
    };
    cluster.set_all(Behaviour::Far(Duration::from_millis(300)));
    until_spared(100, 200).await;
    cluster.set(0, Behaviour::Far(Duration::from_millis(750)));
    // That is longer than any ejection.
    assert!(until_spared(1500, 200).await);
    cluster.set_all(Behaviour::Healthy);
    until_answered_by(&client, [0, 1, 2]).await;
}
