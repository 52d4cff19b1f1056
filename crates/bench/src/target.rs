//! The collection under test: how to reach its cluster, and which vectors it is known to hold.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tokio::runtime::{Builder, Runtime};
use trellis_client::{Access, Client, ClusterStatus, Collection};
use trellis_standin::{Fbin, Standin};
use trellis_types::{Metric, Schema};

use crate::args::CollectionArgs;
use crate::data::{Population, Queries, StateFile, Traffic, TrafficShape, Vectors, WriteKind};
use crate::load::Writer;
use crate::measure::Backlogs;

/// A client with the runtime that it lives on.
pub struct BenchClient {
    pub client: Client,
    pub runtime: Runtime,
}

impl BenchClient {
    /// A client for occasional calls and bulk work. Its runtime has threads of its own, so it
    /// tracks changes in the cluster between calls.
    pub fn shared(access: &Access) -> Result<Self> {
        Self::on(Builder::new_multi_thread().worker_threads(4), access)
    }

    /// A client on a single-threaded runtime, for one thread of load, whose requests then never
    /// wait for another thread.
    pub fn for_one_thread(access: &Access) -> Result<Self> {
        Self::on(&mut Builder::new_current_thread(), access)
    }

    /// A client whose connections have a thread to themselves. It shares the routers of `other`.
    pub fn with_own_thread(access: &Access, other: Option<&Self>) -> Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("connections");
        let Some(other) = other else { return Self::on(&mut builder, access) };
        let runtime = builder.enable_all().build()?;
        let client = runtime.block_on(other.client.connect_another(access))?;
        Ok(Self { client, runtime })
    }

    fn on(builder: &mut Builder, access: &Access) -> Result<Self> {
        let runtime = builder.enable_all().build()?;
        let client = runtime.block_on(Client::connect(access))?;
        Ok(Self { client, runtime })
    }

    pub fn cluster(&self) -> Result<ClusterStatus> {
        Ok(self.runtime.block_on(self.client.cluster())?)
    }

    pub fn collection(&self, name: &str) -> Result<Collection> {
        Ok(self.runtime.block_on(self.client.collection(name))?)
    }
}

pub struct Target {
    pub access: Access,
    pub name: String,
    pub schema: Schema,
    pub control: BenchClient,
    pub vectors: Vectors,
    pub population: Population,
    /// Absent if the collection is only read.
    pub state_file: Option<StateFile>,
    /// The addresses of other generators that share the searches.
    pub assistants: Vec<String>,
}

impl Target {
    /// Opens a collection of stand-in data. If there is no state file, the collection must not have
    /// been written to since its import.
    pub fn of_standin(place: &CollectionArgs) -> Result<Self> {
        let (control, collection) = describe(place)?;
        let state_file = place.state_file();
        let mut population =
            state_file.load()?.unwrap_or_else(|| Population::new(place.seed, collection.count));
        population.dim = collection.dim as usize;
        let advice = format!(
            "`{}` does not hold the stand-in of seed {} as {} describes it; \
             check --seed and --state, or start again with `trellis bench load`",
            place.collection,
            population.seed,
            state_file.0.display(),
        );
        let target = Self::new(place, control, &collection, None, population);
        target.verify().context(advice)?;
        Ok(target)
    }

    /// A collection that was imported from `base`, and has not been written to since.
    pub fn of_file(place: &CollectionArgs, base: Fbin) -> Result<Self> {
        let (control, collection) = describe(place)?;
        let Collection { name, count, dim, .. } = &collection;
        ensure!(
            (base.rows, base.dim) == (*count, *dim as usize),
            "`{name}` holds {count} vectors of {dim} components, but --base has {} of {}",
            base.rows,
            base.dim,
        );
        let population = Population::new(place.seed, base.rows);
        Ok(Self::new(place, control, &collection, Some(base), population))
    }

    /// A collection that holds `population`, or is to be filled with it. Its vectors are those of
    /// `base`, in which case it is only read, or else the stand-in's.
    pub fn new(
        place: &CollectionArgs,
        control: BenchClient,
        collection: &Collection,
        base: Option<Fbin>,
        population: Population,
    ) -> Self {
        let standin = || Vectors::Standin(population.standin());
        Self {
            access: place.access.clone(),
            name: place.collection.clone(),
            schema: collection.settings().schema(),
            control,
            state_file: base.is_none().then(|| place.state_file()),
            vectors: base.map_or_else(standin, Vectors::File),
            population,
            assistants: Vec::new(),
        }
    }

    pub fn standin(&self) -> Arc<Standin> {
        match &self.vectors {
            Vectors::Standin(standin) => standin.clone(),
            Vectors::File(_) => unreachable!("only `recall` takes a file, and it brings queries"),
        }
    }

    /// Queries that no earlier run has asked.
    pub fn new_traffic(&mut self, shape: TrafficShape) -> Result<Queries> {
        let set = self.take_query_set()?;
        Ok(Queries::Endless(Traffic::new(self.standin(), set, shape)))
    }

    pub fn take_query_set(&mut self) -> Result<u32> {
        let set = self.population.take_query_set();
        self.save(&self.population)?;
        Ok(set)
    }

    pub fn save(&self, population: &Population) -> Result<()> {
        self.state_file.as_ref().map_or(Ok(()), |file| file.save(population))
    }

    /// Makes every write that is owed, so that the live set is known exactly.
    pub fn catch_up(&mut self) -> Result<()> {
        self.save(&self.population)?;
        for write in WriteKind::BOTH {
            let writer = Writer { target: self, client: &self.control.client, write };
            self.control.runtime.block_on(writer.insist())?;
            self.population.progress_mut(write).owed.clear();
        }
        self.save(&self.population)
    }

    /// Makes the owed writes, and waits for the cluster to drain the backlogs that earlier writes
    /// caused.
    pub fn settle(&mut self) -> Result<()> {
        const PATIENCE: Duration = Duration::from_secs(300);
        const LIVE_PER_TRICKLING_ITEM: u64 = 500_000;
        self.catch_up()?;
        let started = Instant::now();
        loop {
            let backlog = Backlogs::of(&self.control.cluster()?, &self.name);
            // A small backlog is tolerated. A sweep sends a trickle of vertices to be linked again,
            // and in a large partition it takes minutes.
            let trickle = backlog.live / LIVE_PER_TRICKLING_ITEM;
            if backlog.unlinked + backlog.outbox_messages <= trickle {
                return Ok(());
            }
            ensure!(started.elapsed() < PATIENCE, "the cluster does not drain: {backlog:?}");
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    /// Spot-checks the population against the cluster, where it is most likely to be wrong: at the
    /// ids on either side of each counter.
    fn verify(&self) -> Result<()> {
        let Self { population, control, .. } = self;
        let [inserts, deletes] = WriteKind::BOTH.map(|write| population.progress(write));
        let in_doubt = inserts.owed.len() + deletes.owed.len() > 0;
        let mut expected = vec![(population.id_of(WriteKind::Insert, inserts.next), false)];
        if let Some(last) = deletes.next.checked_sub(1).filter(|_| !in_doubt) {
            expected.push((population.id_of(WriteKind::Delete, last), false));
        }
        if let Some(last) = population.live().checked_sub(1) {
            expected.push((population.live_id(0), true));
            expected.extend((!in_doubt).then(|| (population.live_id(last), true)));
        }
        for (id, live) in expected {
            let found = control.runtime.block_on(control.client.get(&self.name, vec![id]))?;
            let differs = |v| trellis_standin::distance(Metric::L2, v, &self.vectors.of(id)) > 1e-4;
            match found.first() {
                None if live => bail!("id {id} is missing"),
                Some(_) if !live => bail!("id {id} should not be there"),
                Some(point) if differs(&point.vector) => bail!("id {id} has another vector"),
                _ => {}
            }
        }
        Ok(())
    }
}

fn describe(place: &CollectionArgs) -> Result<(BenchClient, Collection)> {
    let control = BenchClient::shared(&place.access)?;
    let collection = control.collection(&place.collection)?;
    ensure!(collection.count > 0, "`{}` is empty; use `trellis bench load`", place.collection);
    Ok((control, collection))
}
