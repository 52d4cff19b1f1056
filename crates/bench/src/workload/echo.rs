//! A bare TCP echo that is passed on as searches are, to measure a network without Trellis.
//!
//! A message goes to one relay, on to some others, back to the first and then to its sender. It
//! carries that route as numbers: the relays' positions, and beyond those the first relay's callers.

use std::fmt::{self, Display, Formatter};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{self, Receiver, Sender};
use tokio::time::timeout;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::WorkloadReport;
use crate::args::Echo;
use crate::load::{open_loop, poisson};
use crate::measure::{Latencies, Latency, row};

const MAX_STOPS: usize = 32;
/// A message is dropped if so many are waiting for its connection.
const QUEUE: usize = 16_384;
const PATIENCE: Duration = Duration::from_secs(5);

/// It has 1 KiB, between the sizes of a query and a baton. One with no route asks for a reading.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Message {
    due_ns: u64,
    reading: Reading,
    /// How many of `route` are left. It is taken from its end.
    stops: u64,
    route: [u32; MAX_STOPS],
    padding: [u8; 848],
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Reading {
    /// The number by which the relay knows its caller.
    caller: u64,
    messages: u64,
    process_cpu_us: u64,
    machine_cpu_us: u64,
}

#[derive(Serialize)]
pub struct Echoed {
    sent: u64,
    /// These count as taking 5 s.
    lost: u64,
    handoffs: f64,
    latency_ms: Latency,
    /// For receiving one message and sending it on. The second includes all else on the relays' machines.
    relay_cpu_us: f64,
    machine_cpu_us: f64,
}

pub fn run(options: &Echo) -> Result<Echoed> {
    ensure!(options.relays.len() > 1 || options.handoffs == 0.0, "hand-offs need two relays");
    one_thread()?.block_on(measure(options))
}

async fn measure(&Echo { ref relays, rate, handoffs, seconds }: &Echo) -> Result<Echoed> {
    let (arrived, mut arrivals) = mpsc::channel(QUEUE);
    let mut links = Vec::new();
    for relay in relays {
        let advice = || format!("reaching {relay}; start `trellis bench relay` there");
        let (reader, link) = open(TcpStream::connect(relay).await.with_context(advice)?);
        let arrived = arrived.clone();
        tokio::spawn(read(reader, move |message| _ = arrived.try_send(message)));
        links.push(link);
    }
    let before = readings(&links, &mut arrivals).await?;

    let (began, schedule) = (Instant::now(), poisson(rate, seconds, std::process::id().into()));
    let (sent, mut random) = (schedule.clone().count() as u64, Random::seed_from_u64(1));
    let mut all_handoffs = 0;
    let send = |due: Duration| {
        let first = random.random_range(0..links.len());
        let (mut route, mut at) = (Vec::new(), first);
        while route.len() < MAX_STOPS - 2 && random.random_bool(handoffs / (1.0 + handoffs)) {
            at = (at + random.random_range(1..links.len())) % links.len();
            route.push(at as u32);
        }
        all_handoffs += route.len();
        route.extend((at != first).then_some(first as u32));
        route.push(before[first].caller as u32);
        route.reverse();
        let (due_ns, stops) = (due.as_nanos() as u64, route.len() as u64);
        let mut message = Message { due_ns, stops, ..Message::new_zeroed() };
        message.route[..route.len()].copy_from_slice(&route);
        let _ = links[first].try_send(message);
        async {}
    };
    let (mut latencies, mut lost) = (Latencies::default(), sent);
    let receive = timeout(seconds + PATIENCE, async {
        while lost > 0
            && let Some(message) = arrivals.recv().await
        {
            latencies.record(began.elapsed().saturating_sub(Duration::from_nanos(message.due_ns)));
            lost -= 1;
        }
    });
    tokio::join!(open_loop(began, schedule, send, drop), receive).0?;
    (0..lost).for_each(|_| latencies.record(PATIENCE));

    let after = readings(&links, &mut arrivals).await?;
    let rise = |field: fn(&Reading) -> u64| {
        let rises = before.iter().zip(&after).map(|(a, b)| field(b).saturating_sub(field(a)));
        rises.sum::<u64>() as f64
    };
    let cost = |cpu_us: fn(&Reading) -> u64| rise(cpu_us) / rise(|reading| reading.messages);
    Ok(Echoed {
        sent,
        lost,
        handoffs: all_handoffs as f64 / sent.max(1) as f64,
        latency_ms: latencies.in_ms(),
        relay_cpu_us: cost(|reading| reading.process_cpu_us),
        machine_cpu_us: cost(|reading| reading.machine_cpu_us),
    })
}

async fn readings(
    links: &[Sender<Message>],
    arrivals: &mut Receiver<Message>,
) -> Result<Vec<Reading>> {
    let mut readings = Vec::new();
    for (position, link) in links.iter().enumerate() {
        let _ = link.try_send(Message::new_zeroed());
        while readings.len() == position {
            let message = timeout(PATIENCE, arrivals.recv()).await.ok().flatten();
            let message = message.with_context(|| format!("relay {} is silent", position + 1))?;
            readings.extend(Some(message.reading).filter(|reading| reading.caller > 0));
        }
    }
    Ok(readings)
}

/// Passes messages on until the process is ended. It calls no address but those of `relays`.
pub fn relay(listen: &str, relays: &[String]) -> Result<()> {
    one_thread()?.block_on(async {
        let listener =
            TcpListener::bind(listen).await.with_context(|| format!("listening on {listen}"))?;
        println!("relaying at {}", listener.local_addr()?);
        let links = Arc::new(Mutex::new(Vec::from_iter(relays.iter().cloned().map(dial))));
        loop {
            let ((reader, link), links) = (open(listener.accept().await?.0), links.clone());
            let caller = {
                let mut links = links.lock().expect("never poisoned");
                links.push(link);
                links.len() as u32 - 1
            };
            tokio::spawn(read(reader, move |mut message| {
                let next = message.advance(caller);
                if let Some(link) = links.lock().expect("never poisoned").get(next as usize) {
                    let _ = link.try_send(message);
                }
            }));
        }
    })
}

impl Message {
    /// Returns the next stop.
    fn advance(&mut self, caller: u32) -> u32 {
        static MESSAGES: AtomicU64 = AtomicU64::new(0);
        let messages = MESSAGES.fetch_add(1, Ordering::Relaxed);
        self.stops = self.stops.wrapping_sub(1);
        self.route.get(self.stops as usize).copied().unwrap_or_else(|| {
            let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
            self.reading = Reading {
                caller: caller.into(),
                messages,
                process_cpu_us: cpu.unwrap_or_default().as_micros() as u64,
                machine_cpu_us: machine_cpu_us(),
            };
            caller
        })
    }
}

/// The time that all cores have spent in programs, in the kernel and on interrupts.
fn machine_cpu_us() -> u64 {
    const TICK_US: u64 = 10_000;
    let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    let ticks = |column| stat.split_whitespace().nth(column)?.parse::<u64>().ok();
    [1, 2, 3, 6, 7].into_iter().filter_map(ticks).sum::<u64>() * TICK_US
}

fn one_thread() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

fn open(stream: TcpStream) -> (OwnedReadHalf, Sender<Message>) {
    let ((reader, writer), (link, mut queue)) = (stream.into_split(), mpsc::channel(QUEUE));
    tokio::spawn(async move { write(writer, &mut queue).await });
    (reader, link)
}

/// A link to a relay, which need not be up yet.
fn dial(address: String) -> Sender<Message> {
    let (link, mut queue) = mpsc::channel(QUEUE);
    tokio::spawn(async move {
        loop {
            if let Ok(stream) = TcpStream::connect(&address).await {
                write(stream.into_split().1, &mut queue).await;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    link
}

async fn read(reader: OwnedReadHalf, mut handle: impl FnMut(Message)) {
    let mut reader = BufReader::with_capacity(64 << 10, reader);
    let mut message = Message::new_zeroed();
    while reader.read_exact(message.as_mut_bytes()).await.is_ok() {
        handle(message);
    }
}

/// Messages that are waiting share a write, but none waits for another.
async fn write(mut writer: OwnedWriteHalf, queue: &mut Receiver<Message>) {
    let _ = writer.as_ref().set_nodelay(true);
    let mut waiting = Vec::new();
    while queue.recv_many(&mut waiting, 64).await > 0
        && writer.write_all(waiting.as_bytes()).await.is_ok()
    {
        waiting.clear();
    }
}

impl WorkloadReport for Echoed {}

impl Display for Echoed {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { sent, lost, handoffs, latency_ms, relay_cpu_us, machine_cpu_us } = self;
        row!(f, "echoes", "{sent} with {handoffs:.2} hand-offs each, {lost} lost")?;
        row!(f, "latency", "{latency_ms}; {:.3}% over 50 ms", 100.0 * latency_ms.over_50_ms)?;
        row!(f, "CPU a message", "{relay_cpu_us:.1} µs, or {machine_cpu_us:.1} by the machines'")
    }
}
