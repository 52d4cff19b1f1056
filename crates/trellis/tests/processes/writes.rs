//! Inserts, overwrites and deletes, with every server killed in the middle of them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use serde_json::json;
use trellis_client::{Client, Outcome, Point, SearchRequest};

use crate::harness::{Cluster, PATIENT_MS, Vectors, eventually};

const SERVERS: usize = 5;
const IMPORTED: u64 = 20_000;
const DIM: usize = 16;
const WRITERS: u64 = 8;
const BATCH: u64 = 25;
/// Enough for checkpoints and rounds of reclaiming to be under way at each kill.
const SAVED_BETWEEN_KILLS: usize = 15_000;
const KILLS: usize = 3;

type Value = Option<Vec<f32>>;

/// A writer that alone writes to some ids, and so knows what each may hold: its last saved value,
/// or that of a later write whose outcome is unknown.
struct Writer {
    possible: BTreeMap<u64, Vec<Value>>,
    turn: u64,
}

impl Writer {
    fn new(number: u64, imported: &Vectors) -> Self {
        let ids = (number..2 * IMPORTED).step_by(WRITERS as usize);
        let first = |id| vec![(id < IMPORTED).then(|| imported.row(id).to_vec())];
        Self { possible: ids.map(|id| (id, first(id))).collect(), turn: number << 32 }
    }

    /// Returns how many of the batch's writes were saved.
    async fn write_batch(&mut self, client: &Client, fresh: &Vectors) -> usize {
        self.turn += 1;
        let scrambled = self.turn.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let ids = self.possible.range(scrambled % (2 * IMPORTED)..).map(|(&id, _)| id);
        let ids: Vec<_> = ids.take(BATCH as usize).collect();
        let is_delete = self.turn.is_multiple_of(3);
        // No two values are the same, so a stale one cannot pass for a later one.
        let vector = |id: u64| {
            let [a, b] = [id, scrambled].map(|row| fresh.row(row % IMPORTED));
            let nudge = (self.turn as u32) as f32 * 1e-6;
            a.iter().zip(b).map(|(a, b)| a + 0.5 * b + nudge).collect::<Vec<_>>()
        };
        let results = match is_delete {
            true => client.delete("c", ids).await,
            false => {
                client.upsert("c", ids.iter().map(|&id| Point::new(id, vector(id))).collect()).await
            }
        };
        let mut saved = 0;
        for result in results.unwrap_or_default() {
            let possible = self.possible.get_mut(&result.id).unwrap();
            if result.outcome == Outcome::Saved {
                possible.clear();
                saved += 1;
            }
            if result.outcome != Outcome::Refused {
                possible.push((!is_delete).then(|| vector(result.id)));
            }
        }
        saved
    }

    /// Reads every id back, and searches for some. Returns how many are live.
    async fn verify(&mut self, client: &Client) -> usize {
        let mut found = BTreeMap::new();
        for ids in self.possible.keys().copied().collect::<Vec<_>>().chunks(500) {
            found.extend(
                client.get("c", ids.to_vec()).await.unwrap().into_iter().map(|p| (p.id, p.vector)),
            );
        }
        for (id, possible) in &mut self.possible {
            let value = found.get(id).cloned();
            assert!(possible.contains(&value), "id {id} holds {value:?}, none of {possible:?}");
            *possible = vec![value];
        }
        for (&id, vector) in found.iter().step_by(50) {
            let request =
                SearchRequest { deadline_ms: PATIENT_MS, ..SearchRequest::new(vector.clone()) };
            assert_eq!(client.search("c", request).await.unwrap().hits[0].id, id);
        }
        found.len()
    }
}

fn with_client<T>(url: &str, work: impl AsyncFnOnce(Client) -> T) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { work(Client::pinned(url).await.unwrap()).await })
}

#[test]
fn killing_every_server_under_write_load_loses_nothing_saved_and_damages_nothing() {
    let mut cluster = Cluster::up(SERVERS);
    let imported = Vectors::base(IMPORTED, DIM);
    let fresh = Vectors::queries(IMPORTED, DIM);
    cluster.import("c", &imported, &[]);
    let urls: Vec<_> = (0..SERVERS).map(|server| cluster.url(server).to_owned()).collect();
    let mut writers: Vec<_> = (0..WRITERS).map(|number| Writer::new(number, &imported)).collect();

    for _ in 0..KILLS {
        let saved = &AtomicUsize::new(0);
        let killed = &AtomicBool::new(false);
        let fresh = &fresh;
        std::thread::scope(|scope| {
            for (writer, url) in writers.iter_mut().zip(urls.iter().cycle()) {
                scope.spawn(move || {
                    with_client(url, async |client| {
                        while !killed.load(Ordering::Relaxed) {
                            saved.fetch_add(
                                writer.write_batch(&client, fresh).await,
                                Ordering::Relaxed,
                            );
                        }
                    })
                });
            }
            let _stop_writers = SetOnDrop(killed);
            eventually("enough is saved", || saved.load(Ordering::Relaxed) >= SAVED_BETWEEN_KILLS);
            cluster.kill_all().unwrap();
        });
        cluster.start().unwrap();

        // Once the backlogs have drained, every unknown write has taken effect or never will.
        let report = cluster.check("c");
        let verify = |(writer, url): (&mut Writer, &String)| {
            with_client(url, async |client| writer.verify(&client).await)
        };
        let live: usize = writers.iter_mut().zip(urls.iter().cycle()).map(verify).sum();
        assert_eq!(report["live"], live);
    }
}

/// Sets a flag even if the test fails first.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn upserts_are_linked_although_every_thread_always_has_a_clients_long_walk() {
    let (cluster, vectors) = (Cluster::up(1), Vectors::base(IMPORTED, DIM));
    cluster.import("c", &vectors, &[]);
    let (is_over, searches) = (AtomicBool::new(false), AtomicUsize::new(0));
    let search = || {
        let http = cluster.http(0);
        let wide = json!({"vector": vectors.row(0), "beam": 4096, "deadline_ms": PATIENT_MS});
        while !is_over.load(Ordering::Relaxed) {
            http.post("c", "search", wide.clone()).ok();
            searches.fetch_add(1, Ordering::Relaxed);
        }
    };
    std::thread::scope(|scope| {
        let _over = SetOnDrop(&is_over);
        (0..12).for_each(|_| _ = scope.spawn(search));
        eventually("the searches are under way", || searches.load(Ordering::Relaxed) > 12);
        let added = Vectors::queries(20, DIM);
        cluster.http(0).save("c", added.rows().map(|(row, vector)| (IMPORTED + row, vector)));
        assert_eq!(cluster.check("c")["live"], IMPORTED + 20);
    });
}
