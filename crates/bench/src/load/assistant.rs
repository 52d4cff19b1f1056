//! Load generators on other machines, for more searches than one machine can send.
//!
//! The *principal* generator makes all of the writes, so only it has the history of which ids were
//! live when. Its *assistants* send equal shares of the searches, make the checks that need no
//! history, and send back their tallies. Recall is sampled from the principal's share.
//!
//! Each trial uses one connection to each assistant, which carries four lines of JSON: an
//! [`Assignment`], the assistant's signal that it is ready, the principal's signal to start, and
//! the tally.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trellis_client::Access;
use trellis_standin::Standin;

use super::searches::{Searches, connect_threads};
use super::trial::Trial;
use crate::data::{Queries, Traffic, TrafficShape};
use crate::target::Target;

#[derive(Serialize, Deserialize)]
struct Assignment {
    collection: String,
    seed: u64,
    dim: usize,
    query_set: u32,
    shape: TrafficShape,
    trial: Trial,
    /// The assistant's number among the generators. The principal's is 0.
    generator: u64,
}

/// Either end of one trial's connection between the principal and an assistant.
pub struct Connection(BufReader<TcpStream>);

impl Connection {
    /// Sends the trial to each of the target's assistants, and returns once all have connected to
    /// the cluster.
    pub fn assign_all(target: &Target, trial: &Trial, queries: &Queries) -> Result<Vec<Self>> {
        let Queries::Endless(traffic) = queries else { return Ok(Vec::new()) };
        let assign = |(generator, address): (u64, &String)| {
            let advice = || format!("reaching {address}; start `trellis bench assist` there");
            let mut connection = Self::new(TcpStream::connect(address).with_context(advice)?)?;
            connection.send(&Assignment {
                collection: target.name.clone(),
                seed: target.population.seed,
                dim: target.population.dim,
                query_set: traffic.set,
                shape: traffic.shape,
                trial: Trial { samples: 0, ..*trial },
                generator,
            })?;
            Ok(connection)
        };
        let mut all: Vec<_> = (1..).zip(&target.assistants).map(assign).collect::<Result<_>>()?;
        all.iter_mut().try_for_each(Self::receive::<()>)?;
        Ok(all)
    }

    fn new(stream: TcpStream) -> Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self(BufReader::new(stream)))
    }

    /// Sends the signal to start, or from an assistant the signal that it is ready.
    pub fn signal(&mut self) -> Result<()> {
        self.send(&())
    }

    fn send(&mut self, message: &impl Serialize) -> Result<()> {
        Ok(self.0.get_mut().write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut text = String::new();
        self.0.read_line(&mut text)?;
        serde_json::from_str(&text).context("the other generator gave up; see its output")
    }
}

/// Runs as an assistant: serves one trial after another, for any principal that connects, until the
/// process is ended.
pub fn assist(access: &Access, address: &str) -> Result<()> {
    let listener = TcpListener::bind(address).with_context(|| format!("listening on {address}"))?;
    println!("assisting at {}", listener.local_addr()?);
    loop {
        if let Err(error) = take_part(access, listener.accept()?.0) {
            eprintln!("a trial failed: {error:#}");
        }
    }
}

fn take_part(access: &Access, stream: TcpStream) -> Result<()> {
    let mut connection = Connection::new(stream)?;
    let Assignment { collection, seed, dim, query_set, shape, trial, generator } =
        connection.receive()?;
    let traffic = Traffic::new(Arc::new(Standin::with_dim(seed, dim)), query_set, shape);
    let connections = connect_threads(&trial, access, &collection)?;
    connection.signal()?;
    connection.receive::<()>()?;
    let searches = Searches {
        trial: &trial,
        collection: &collection,
        queries: &Queries::Endless(traffic),
        history: None,
        began: Instant::now(),
        stop: &AtomicBool::new(false),
        generator,
    };
    connection.send(&searches.drive(&connections)?)
}
