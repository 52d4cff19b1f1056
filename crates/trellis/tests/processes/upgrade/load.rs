//! Clients that write, get and search, and check every answer. Each has ids of its own, so it knows
//! what they must hold.

use std::collections::BTreeMap;

use trellis_client::{Client, Outcome, Point, SearchRequest};

use crate::harness::{PATIENT_MS, Vectors};

pub const COLLECTION: &str = "c";
const BATCH: usize = 40;

pub struct Writer {
    /// The vector of each of its ids, or `None` if that is deleted or was never written.
    expected: BTreeMap<u64, Option<Vec<f32>>>,
    /// The old and the new value of each id whose write is under way, or ended unknown. Such an id is
    /// not written again, since that write may take effect at any time.
    in_doubt: BTreeMap<u64, [Option<Vec<f32>>; 2]>,
    /// The id that the next batch starts from.
    cursor: u64,
    rounds: u64,
}

impl Writer {
    /// Ids that are row numbers of `imported` begin with those vectors.
    pub fn new(ids: impl Iterator<Item = u64>, imported: &Vectors) -> Self {
        let rows = imported.rows().count() as u64;
        let expected = ids.map(|id| (id, (id < rows).then(|| imported.row(id).to_vec()))).collect();
        Self { expected, in_doubt: BTreeMap::new(), cursor: 0, rounds: 0 }
    }

    /// Reads the next batch of ids, writes to them, and looks for the result. Returns how many
    /// writes were saved. New vectors are made from those in `pool`, which has one for each id.
    pub async fn round(&mut self, client: &Client, pool: &Vectors) -> u64 {
        let following = self.expected.range(self.cursor..).chain(&self.expected);
        let ids = Vec::from_iter(following.map(|(&id, _)| id).take(BATCH));
        self.cursor = ids[BATCH - 1] + 1;
        self.rounds += 1;
        self.check_gets(client, &ids).await;
        let before = Vec::from_iter(ids.iter().filter_map(|id| self.expected[id].clone()));

        let (deleted, upserted): (Vec<u64>, Vec<u64>) =
            ids.iter().partition(|&&id| (id / 7 + self.rounds).is_multiple_of(5));
        // Most overwrites then change partition, and no two vectors are equal.
        let rows = pool.rows().count() as u64;
        let vector_of = |id: u64| {
            let mut vector = pool.row((id + 97 * self.rounds) % rows).to_vec();
            vector[0] += self.rounds as f32 * 1e-3;
            vector[1] += id as f32 * 1e-5;
            vector
        };
        let points = Vec::from_iter(upserted.iter().map(|&id| Point::new(id, vector_of(id))));
        for &id in &ids {
            let old = self.expected.remove(&id).unwrap();
            self.in_doubt.insert(id, [old, upserted.contains(&id).then(|| vector_of(id))]);
        }
        let mut results = client.upsert(COLLECTION, points).await.unwrap();
        if !deleted.is_empty() {
            results.extend(client.delete(COLLECTION, deleted).await.unwrap());
        }
        let mut saved = 0;
        for result in results.iter().filter(|result| result.outcome != Outcome::Unknown) {
            let [old, new] = self.in_doubt.remove(&result.id).unwrap();
            let is_saved = result.outcome == Outcome::Saved;
            self.expected.insert(result.id, if is_saved { new } else { old });
            saved += u64::from(is_saved);
        }

        let after = ids.iter().filter_map(|id| self.expected.get(id)?.as_ref());
        for query in before.iter().take(5).chain(after.take(5)) {
            self.check_search(client, query, &ids).await;
        }
        saved
    }

    pub async fn check_all(&self, client: &Client) {
        for ids in Vec::from_iter(self.expected.keys().copied()).chunks(500) {
            self.check_gets(client, ids).await;
        }
        for (&id, either) in &self.in_doubt {
            let found = client.get(COLLECTION, vec![id]).await.unwrap().pop();
            assert!(either.contains(&found.map(|point| point.vector)), "id {id}");
        }
    }

    async fn check_gets(&self, client: &Client, ids: &[u64]) {
        let found = client.get(COLLECTION, ids.to_vec()).await.unwrap();
        let found = BTreeMap::from_iter(found.into_iter().map(|point| (point.id, point.vector)));
        for id in ids {
            assert_eq!(found.get(id), self.expected[id].as_ref(), "id {id}");
        }
    }

    /// Searches for a vector that one of `ids` has, or has just lost.
    async fn check_search(&self, client: &Client, query: &[f32], ids: &[u64]) {
        let search = SearchRequest { deadline_ms: PATIENT_MS, ..SearchRequest::new(query.into()) };
        let reply = client.search(COLLECTION, search).await.unwrap();
        assert!(!reply.partial, "{reply:?}");
        let holds_query =
            |id: &u64| self.expected.get(id).is_some_and(|v| v.as_deref() == Some(query));
        for id in ids.iter().filter(|id| holds_query(id)) {
            assert!(reply.hits.iter().any(|hit| hit.id == *id), "id {id} is missing: {reply:?}");
        }
        for hit in reply.hits.iter().filter(|hit| self.expected.contains_key(&hit.id)) {
            assert!(self.expected[&hit.id].is_some(), "id {} is deleted: {reply:?}", hit.id);
            assert_eq!(hit.distance == 0.0, holds_query(&hit.id), "id {}: {reply:?}", hit.id);
        }
    }
}
