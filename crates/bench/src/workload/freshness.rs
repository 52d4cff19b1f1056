//! Freshness rounds: insert, search, overwrite, search, delete, search, with no pause between the
//! steps and each through a different server, while the main job runs in the background.

use std::cell::{Cell, RefCell};
use std::fmt::{self, Display, Formatter};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use serde::Serialize;
use trellis_client::{Access, Client, Outcome, Point, SearchReply};
use trellis_standin::{RowStream, Standin};
use trellis_types::Schema;

use super::WorkloadReport;
use crate::answers::{AnswerBreach, AnswerBreaches, FIRST_PROBE_ID, check_order, verify_distance};
use crate::args::{Asking, Freshness};
use crate::load::Trial;
use crate::measure::{TrialReport, row};
use crate::target::{BenchClient, Target};

/// The background load is scheduled for this long, and is stopped early when the rounds end.
const LONGEST: Duration = Duration::from_secs(3600);
/// How many times a step is tried, if it keeps ending inconclusively: in a refusal, an error or a
/// partial reply.
const TRIES: u32 = 5;
const MAX_ABANDONED: u64 = 1000;

#[derive(Serialize)]
pub struct Rounds {
    #[serde(flatten)]
    counts: RoundCounts,
    seconds: f64,
    background: TrialReport,
}

#[derive(Default, Serialize)]
struct RoundCounts {
    /// Rounds in which every write was saved and every search got a full reply.
    completed: u64,
    /// Rounds that were given up because a write was not saved or a search got no full reply. Other
    /// rounds took their place.
    abandoned: u64,
    /// Steps that were tried again, and so came later after their write than they might have.
    repeated_steps: u64,
    wrong_answers: AnswerBreaches,
}

pub fn run(options: &Freshness) -> Result<Rounds> {
    let mut target = Target::of_standin(&options.place)?;
    target.settle()?;
    let queries = target.new_traffic(options.job.traffic)?;
    let samples = options.job.samples.unwrap_or(5000);
    let trial = Trial { samples, ..Trial::of_job(&options.job, options.rate, LONGEST) };

    let BenchClient { client, runtime } = BenchClient::for_one_thread(&target.access)?;
    let prober = Prober {
        servers: runtime.block_on(pin_to_each_server(&client, &target))?,
        collection: target.name.clone(),
        schema: target.schema,
        asking: options.job.asking,
        set: target.take_query_set()?,
        standin: &target.standin(),
        counts: RefCell::default(),
    };
    let stop = AtomicBool::new(false);
    let (probed, seconds, observed) = std::thread::scope(|scope| {
        let background = scope.spawn(|| trial.run_until(&stop, &mut target, &queries));
        runtime.block_on(async { tokio::time::sleep(trial.warm_up).await });
        let started = Instant::now();
        let probed = runtime.block_on(prober.run(options.rounds, options.lanes));
        stop.store(true, Ordering::Relaxed);
        (probed, started.elapsed().as_secs_f64(), background.join().expect("it does not panic"))
    });
    probed?;
    let background = observed?.score(&target, &queries);
    Ok(Rounds { counts: prober.counts.take(), seconds, background })
}

async fn pin_to_each_server(client: &Client, target: &Target) -> Result<Vec<Client>> {
    let servers = client.cluster().await?.servers;
    try_join_all(servers.iter().filter(|server| server.up).map(async |server| {
        let access = Access { url: server.url.clone(), ..target.access.clone() };
        let pinned = Client::pinned(access).await?;
        pinned.prepare(&target.name).await?;
        Ok(pinned)
    }))
    .await
}

struct Prober<'a> {
    servers: Vec<Client>,
    collection: String,
    schema: Schema,
    asking: Asking,
    standin: &'a Standin,
    /// The query set, which gives this run vectors and ids that no other run uses.
    set: u32,
    counts: RefCell<RoundCounts>,
}

impl Prober<'_> {
    async fn run(&self, rounds: u64, lanes: u64) -> Result<()> {
        let started = &Cell::new(0);
        let lane = async |_| {
            while started.get() < rounds + self.counts.borrow().abandoned {
                let number = started.replace(started.get() + 1);
                let id = FIRST_PROBE_ID + (u64::from(self.set) << 32) + number;
                let round = FreshnessRound { prober: self, number, id, steps: Cell::new(0) };
                if round.play().await.is_some() {
                    self.counts.borrow_mut().completed += 1;
                } else {
                    self.counts.borrow_mut().abandoned += 1;
                    round.write(None).await;
                }
                let abandoned = self.counts.borrow().abandoned;
                ensure!(abandoned < MAX_ABANDONED, "gave up {abandoned} rounds; lower the load");
            }
            Ok(())
        };
        try_join_all((0..lanes).map(lane)).await.map(drop)
    }
}

struct FreshnessRound<'a> {
    prober: &'a Prober<'a>,
    number: u64,
    id: u64,
    steps: Cell<u64>,
}

impl FreshnessRound<'_> {
    /// Plays one round. Returns `None` if a step could not be carried out.
    async fn play(&self) -> Option<()> {
        let Prober { standin, set, .. } = self.prober;
        // The two vectors are drawn independently, so they usually belong to different partitions.
        let [old, new] =
            &[0, 1].map(|n| standin.vector(RowStream::queries(*set), 2 * self.number + n, None));
        self.write(Some(old)).await?;
        self.search(old, Some(old)).await?;
        self.write(Some(new)).await?;
        let (found, gone) =
            futures::join!(self.search(new, Some(new)), self.search(old, Some(new)));
        found.and(gone)?;
        self.write(None).await?;
        self.search(new, None).await
    }

    /// The server for the next step, which differs from the last step's. Rounds vary in their first
    /// server and in their stride through the servers.
    fn next_server(&self) -> &Client {
        let count = self.prober.servers.len() as u64;
        let stride = 1 + self.number / count % (count - 1).max(1);
        let step = self.steps.replace(self.steps.get() + 1);
        &self.prober.servers[((self.number + step * stride) % count) as usize]
    }

    /// Stores the vector, or deletes the id if `vector` is `None`.
    async fn write(&self, vector: Option<&[f32]>) -> Option<()> {
        let (name, id) = (&self.prober.collection, self.id);
        for attempt in 0..TRIES {
            self.note(attempt).await;
            let server = self.next_server();
            let results = match vector.map(<[f32]>::to_vec) {
                Some(vector) => server.upsert(name, vec![Point::new(id, vector)]).await,
                None => server.delete(name, vec![id]).await,
            };
            match results.ok()?.first()?.outcome {
                Outcome::Saved => return Some(()),
                Outcome::Refused => {}
                // The write may take effect at any time, so nothing more can be checked about this
                // id.
                Outcome::Unknown => return None,
            }
        }
        None
    }

    async fn search(&self, query: &[f32], stored: Option<&[f32]>) -> Option<()> {
        let Prober { collection, schema, asking, counts, .. } = self.prober;
        for attempt in 0..TRIES {
            self.note(attempt).await;
            let request = asking.request(query.to_vec());
            let Ok(reply) = self.next_server().search(collection, request).await else { continue };
            let verdict = check_order(&reply.hits, asking.k as usize)
                .and_then(|()| judge(*schema, self.id, query, stored, &reply));
            if let Err(breach) = verdict {
                counts.borrow_mut().wrong_answers.record(breach);
            }
            if !reply.partial {
                return Some(());
            }
        }
        None
    }

    async fn note(&self, attempt: u32) {
        if attempt > 0 {
            self.prober.counts.borrow_mut().repeated_steps += 1;
            tokio::time::sleep(Duration::from_millis(20) * (attempt - 1)).await;
        }
    }
}

/// Checks a reply's hit on `id`, or its absence. `stored` is the id's vector after its last saved
/// write, or `None` if that was a delete.
fn judge(
    schema: Schema,
    id: u64,
    query: &[f32],
    stored: Option<&[f32]>,
    reply: &SearchReply,
) -> Result<(), AnswerBreach> {
    let must_be_found = stored == Some(query) && !reply.partial;
    match (reply.hits.iter().find(|hit| hit.id == id), stored) {
        (Some(_), None) => Err(AnswerBreach::Deleted { id }),
        (Some(hit), Some(stored)) if verify_distance(schema, query, stored, hit).is_err() => {
            Err(AnswerBreach::Stale { id })
        }
        (None, _) if must_be_found => Err(AnswerBreach::Missed { id }),
        _ => Ok(()),
    }
}

impl WorkloadReport for Rounds {
    fn failure(&self) -> Option<String> {
        self.counts.wrong_answers.failure().or(self.background.failure())
    }
}

impl Display for Rounds {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let RoundCounts { completed, abandoned, repeated_steps, wrong_answers } = &self.counts;
        row!(f, "rounds", "{completed} in {:.1} s", self.seconds)?;
        row!(f, "missed or stale", "{wrong_answers}")?;
        row!(f, "abandoned rounds", "{abandoned}")?;
        row!(f, "repeated steps", "{repeated_steps}")?;
        write!(f, "\nIn the background:\n{}", self.background)
    }
}

#[cfg(test)]
mod tests {
    use trellis_client::Hit;

    use super::*;

    const ID: u64 = 7;
    const OLD: &[f32] = &[1.0];
    const NEW: &[f32] = &[3.0];

    /// Judges a reply that holds the id at this distance, or lacks it.
    fn verdict(
        query: &[f32],
        stored: Option<&[f32]>,
        distance: Option<f32>,
        partial: bool,
    ) -> Result<(), AnswerBreach> {
        let schema = Schema { dim: 1, metric: Default::default(), datatype: Default::default() };
        let hits = distance
            .map(|distance| Hit { id: ID, distance, ..Hit::default() })
            .into_iter()
            .collect();
        judge(schema, ID, query, stored, &SearchReply { hits, partial, ..Default::default() })
    }

    #[test]
    fn only_a_partial_reply_may_lack_the_saved_vector() {
        assert_eq!(verdict(NEW, Some(NEW), Some(0.0), false), Ok(()));
        assert_eq!(verdict(NEW, Some(NEW), None, false), Err(AnswerBreach::Missed { id: ID }));
        assert_eq!(verdict(NEW, Some(NEW), None, true), Ok(()));
    }

    #[test]
    fn after_an_overwrite_the_id_is_ranked_by_its_new_vector_or_is_absent() {
        assert_eq!(verdict(OLD, Some(NEW), None, false), Ok(()));
        assert_eq!(verdict(OLD, Some(NEW), Some(4.0), false), Ok(()));
        assert_eq!(verdict(OLD, Some(NEW), Some(0.0), true), Err(AnswerBreach::Stale { id: ID }));
    }

    #[test]
    fn not_even_a_partial_reply_may_hold_a_deleted_id() {
        assert_eq!(verdict(NEW, None, None, false), Ok(()));
        assert_eq!(verdict(NEW, None, Some(0.0), true), Err(AnswerBreach::Deleted { id: ID }));
    }
}
