//! Writes for tests that keep a cluster busy for long, on a host that other work may crowd.
//!
//! A server that is kept from its cores is in effect paused, and a write may then be refused or end
//! unknown. So such a write is sent again, but only if the kernel shows that a server was starved.

use std::fs;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use super::{Cluster, Http, eventually};

/// How long after a pause its effects are excused.
const GRACE: Duration = Duration::from_secs(2);
/// A control thread that has waited this long for a core may have been taken for slow, or for dead.
const STARVED: Duration = Duration::from_millis(500);

pub struct Writer {
    http: Http,
    collection: &'static str,
    pids: Vec<u32>,
    /// Before each request, how long each server's control thread had waited for a core.
    samples: Vec<(Instant, Vec<Duration>)>,
}

impl Writer {
    /// No server may be restarted while it is in use.
    pub fn new(cluster: &Cluster, collection: &'static str) -> Self {
        let pids = cluster.servers().iter().map(|server| server.pid).collect();
        Self { http: cluster.http(0), collection, pids, samples: Vec::new() }
    }

    pub fn upsert(&mut self, rows: &[(u64, &[f32])]) {
        let points = rows.iter().map(|(id, vector)| json!({"id": id, "vector": vector}));
        self.save("upsert", json!({"points": Vec::from_iter(points)}), rows.len());
    }

    pub fn delete(&mut self, ids: &[u64]) {
        self.save("delete", json!({"ids": ids}), ids.len());
    }

    fn save(&mut self, call: &str, body: Value, items: usize) {
        eventually("a batch is saved", || {
            let sent = Instant::now();
            self.samples.push((sent, self.waits()));
            let reply = self.http.post(self.collection, call, body.clone()).ok();
            let results = reply["results"].as_array().unwrap();
            assert_eq!(results.len(), items);
            let Some(unsaved) = results.iter().find(|result| result["outcome"] != "saved") else {
                return true;
            };
            let wait = self.longest_wait_since(sent);
            assert!(wait >= STARVED, "{unsaved}, though no server waited over {wait:?} for a core");
            eprintln!("sending a batch again, as a server waited {wait:?} for a core: {unsaved}");
            false
        });
    }

    /// Counts from the last sample that is a grace period older than `sent`, or else the first.
    fn longest_wait_since(&self, sent: Instant) -> Duration {
        let older = self.samples.iter().rfind(|(at, _)| *at + GRACE <= sent);
        let (_, before) = older.unwrap_or(&self.samples[0]);
        self.waits().into_iter().zip(before).map(|(now, &then)| now - then).max().unwrap()
    }

    fn waits(&self) -> Vec<Duration> {
        self.pids.iter().map(|&pid| control_thread_wait(pid).unwrap_or_default()).collect()
    }
}

fn control_thread_wait(pid: u32) -> Option<Duration> {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten().map(|e| e.path());
    let name = |thread: &std::path::Path| fs::read_to_string(thread.join("comm")).ok();
    let control = threads.find(|thread| name(thread).as_deref() == Some("control\n"))?;
    let times = fs::read_to_string(control.join("schedstat")).ok()?;
    Some(Duration::from_nanos(times.split(' ').nth(1)?.parse().ok()?))
}
