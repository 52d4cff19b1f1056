//! Probes of leases, and their answers, as datagrams beside the links between search threads.
//!
//! A busy server exchanges thousands a second, and its replies wait for the slowest. A connection can be
//! read only by its driver, which may be walking or have no core. But any thread can read a UDP socket,
//! so those that keep a core busy [look in](ProbePort::look) now and then. A driver gets a turn only when a
//! whole round has been answered. See journal/probes-by-datagram.md.

mod attentive_gate;
mod sealing;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Once};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tokio::net::lookup_host;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use trellis_search::{ProbeKey, ThreadId};
use trellis_types::{ClockReading, Moment};

pub use self::attentive_gate::AttentiveGate;
use self::sealing::{ANSWER_BYTES, Answerer, Asker, Header};
use super::udp;
use crate::host::clock::now;

/// The least time between two looks, each of which is a system call.
const LOOK_EVERY: Duration = Duration::from_micros(100);
/// The most datagrams that are read before the thread goes on with its other work.
const MOST_AT_ONCE: usize = 64;
/// After so many datagrams from strangers in one period, the socket is not read for the rest of it. So a
/// flood costs next to nothing, and peers use their links meanwhile.
const MOST_STRAYS: u32 = 1000;
const STRAYS_PERIOD: Duration = Duration::from_secs(1);

/// What a port needs of its server.
pub trait Prober {
    /// Names the server's clock.
    fn boot_id(&self) -> u64;
    fn handle_reading(&self, round: u64, reading: ClockReading, now: Moment);
}

/// One driver's socket, with the keys of its links.
pub struct ProbePort {
    socket: UdpSocket,
    state: Mutex<PortState>,
}

#[derive(Default)]
struct PortState {
    /// Both are by the id of the key. An asker has its peer's address once that has been looked up.
    askers: FxHashMap<u64, (Asker, Option<SocketAddr>)>,
    answerers: FxHashMap<u64, Answerer>,
    /// What revokes each key. Its link ends only when the driver has a turn, and other threads must not wait for that.
    revocations: FxHashMap<u64, CancellationToken>,
    next_look: Moment,
    /// The strays of this period, and when that ends.
    strays: (u32, Moment),
}

/// The ids of the keys that have been sent and received on one link. They last as long as it does.
#[derive(Default)]
pub struct LinkKeys {
    sent: Option<u64>,
    received: Option<u64>,
    /// Is cancelled when the certificate of the link's peer is revoked.
    pub revocation: CancellationToken,
}

impl ProbePort {
    pub fn bind_all(address: SocketAddr, drivers: usize) -> io::Result<Vec<Arc<Self>>> {
        let port = |socket| Arc::new(Self { socket, state: Mutex::default() });
        Ok(udp::bind(address, drivers)?.into_iter().map(port).collect())
    }

    /// Draws the key to send on a link, unless it has had one. `endpoint` gives where the peer listens.
    pub fn new_key(
        self: &Arc<Self>,
        keys: &mut LinkKeys,
        [me, peer]: [ThreadId; 2],
        endpoint: impl FnOnce() -> Option<Arc<str>>,
    ) -> Option<ProbeKey> {
        let endpoint = keys.sent.is_none().then(endpoint)??;
        let mut key = ProbeKey { id: getrandom::u64().ok()?, secret: [0; 32] };
        getrandom::fill(&mut key.secret).ok()?;
        keys.sent = Some(key.id);
        let mut state = self.state.lock();
        state.askers.insert(key.id, (Asker::new(&key, me, peer), None));
        state.revocations.insert(key.id, keys.revocation.clone());
        let this = self.clone();
        tokio::spawn(async move {
            let is_ipv6 = this.socket.local_addr().is_ok_and(|own| own.is_ipv6());
            let mut all = lookup_host(&*endpoint).await.into_iter().flatten();
            if let Some((_, address)) = this.state.lock().askers.get_mut(&key.id) {
                *address = all.find(|it| is_ipv6 || it.is_ipv4());
            }
        });
        Some(key)
    }

    /// Answers the probes that are sealed with a key which has come on a link.
    pub fn accept_key(&self, keys: &mut LinkKeys, key: &ProbeKey) {
        let mut state = self.state.lock();
        keys.received.replace(key.id).into_iter().for_each(|former| state.forget(former));
        state.answerers.insert(key.id, Answerer::new(key));
        state.revocations.insert(key.id, keys.revocation.clone());
    }

    /// Forgets the keys of a link that has ended, as one does when its peer's certificate is revoked.
    pub fn forget(&self, keys: LinkKeys) {
        let mut state = self.state.lock();
        keys.sent.into_iter().chain(keys.received).for_each(|id| state.forget(id));
    }

    /// May send a probe to a link's peer. Returns whether the link is spared it.
    pub fn probe(&self, keys: &LinkKeys, round: u64) -> bool {
        let Some((ways, address)) = keys.sent.and_then(|id| self.state.lock().ask(id, round))
        else {
            return false;
        };
        let send = |datagram: [u8; _]| self.socket.send_to(&datagram, address).is_ok();
        ways.datagram.is_some_and(send) && !ways.needs_link
    }

    /// Deals with datagrams as they arrive, whenever this thread's runtime has a turn.
    pub async fn serve(&self, server: &impl Prober) -> io::Result<()> {
        let readiness = udp::register(&self.socket)?;
        loop {
            let mut ready = readiness.readable().await?;
            let flooded_for = self.state.lock().flooded_until() - now();
            if !flooded_for.is_zero() {
                sleep(flooded_for).await;
            } else if self.read(server) {
                ready.clear_ready();
            } else {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Deals with the datagrams that have arrived. Any thread may call this, as often as it likes.
    pub fn look(&self, server: &impl Prober) {
        let is_due = |state: &mut PortState| {
            let (now, due) = (now(), state.next_look.max(state.flooded_until()));
            (now >= due).then(|| state.next_look = now + LOOK_EVERY).is_some()
        };
        if self.state.try_lock().is_some_and(|mut state| is_due(&mut state)) {
            self.read(server);
        }
    }

    /// Returns whether the socket is empty.
    fn read(&self, server: &impl Prober) -> bool {
        // One byte more shows that a datagram is too long.
        let mut buffer = [0; ANSWER_BYTES + 1];
        for _ in 0..MOST_AT_ONCE {
            let received = self.socket.recv_from(&mut buffer);
            if received.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
                return true;
            }
            let take = |(bytes, from)| self.take(&buffer[..bytes], from, server);
            if received.ok().and_then(take).is_none() {
                self.state.lock().count_stray(now());
            }
        }
        false
    }

    /// Answers a probe, or passes an answer on. Returns `None` for anything else.
    fn take(&self, datagram: &[u8], from: SocketAddr, server: &impl Prober) -> Option<()> {
        let (id, now) = (Header::of(datagram)?.key_id, now());
        if let Ok(probe) = datagram.try_into() {
            let boot = server.boot_id();
            let answer = self.honouring(id)?.answerers.get_mut(&id)?.answer(probe, boot, now)?;
            // An answer that cannot be sent is asked for again on the link.
            _ = self.socket.send_to(&answer, from);
        } else {
            let answer = datagram.try_into().ok()?;
            let (round, reading) = self.honouring(id)?.askers.get_mut(&id)?.0.hear(answer)?;
            server.handle_reading(round, reading, now);
            static FIRST: Once = Once::new();
            FIRST.call_once(|| tracing::info!("leases are confirmed over UDP"));
        }
        Some(())
    }

    /// The state, unless the key is unknown or revoked.
    fn honouring(&self, id: u64) -> Option<MutexGuard<'_, PortState>> {
        let state = self.state.lock();
        (!state.revocations.get(&id)?.is_cancelled()).then_some(state)
    }
}

impl PortState {
    fn forget(&mut self, id: u64) {
        self.askers.remove(&id);
        self.answerers.remove(&id);
        self.revocations.remove(&id);
    }

    fn ask(&mut self, id: u64, round: u64) -> Option<(sealing::Ways, SocketAddr)> {
        let (asker, Some(address)) = self.askers.get_mut(&id)? else { return None };
        Some((asker.ask(round, now()), *address))
    }

    fn count_stray(&mut self, now: Moment) {
        if now >= self.strays.1 {
            self.strays = (0, now + STRAYS_PERIOD);
        }
        self.strays.0 += 1;
    }

    fn flooded_until(&self) -> Moment {
        if self.strays.0 < MOST_STRAYS { Moment::ZERO } else { self.strays.1 }
    }
}

#[cfg(test)]
mod tests {
    use trellis_types::ServerId;

    use super::*;

    /// A server with one link, whose driver never has a turn.
    struct End {
        port: Arc<ProbePort>,
        keys: LinkKeys,
        heard: Mutex<Vec<u64>>,
    }

    impl Prober for End {
        fn boot_id(&self) -> u64 {
            7
        }

        fn handle_reading(&self, round: u64, reading: ClockReading, _: Moment) {
            assert_eq!((reading.server, reading.boot), (ServerId(2), 7));
            self.heard.lock().push(round);
        }
    }

    impl End {
        /// Waits for a datagram, and looks in as another thread would.
        async fn look(&self) {
            _ = udp::register(&self.port.socket).unwrap().readable().await;
            sleep(LOOK_EVERY).await;
            self.port.look(self);
        }

        fn has_unread(&self) -> bool {
            self.port.socket.peek(&mut []).is_ok()
        }
    }

    /// An asker and an answerer, whose first datagram has been a trial.
    async fn proven_pair() -> [End; 2] {
        let [mut asker, mut answerer] = [(); 2].map(|()| {
            let port = ProbePort::bind_all("127.0.0.1:0".parse().unwrap(), 1).unwrap().remove(0);
            End { port, keys: LinkKeys::default(), heard: Mutex::default() }
        });
        let threads = [1, 2].map(|id| ThreadId { server: ServerId(id), thread: 0 });
        let endpoint = || Some(answerer.port.socket.local_addr().unwrap().to_string().into());
        assert!(asker.port.new_key(&mut asker.keys, threads, || None).is_none());
        let key = asker.port.new_key(&mut asker.keys, threads, endpoint).unwrap();
        assert!(asker.port.new_key(&mut asker.keys, threads, endpoint).is_none());
        answerer.port.accept_key(&mut answerer.keys, &key);
        tokio::task::yield_now().await;
        assert!(!asker.port.probe(&asker.keys, 1));
        answerer.look().await;
        asker.look().await;
        [asker, answerer]
    }

    #[tokio::test]
    async fn any_thread_can_answer_but_only_while_the_link_lasts() {
        let [asker, mut answerer] = proven_pair().await;
        assert_eq!(*asker.heard.lock(), [1]);
        answerer.port.forget(std::mem::take(&mut answerer.keys));
        assert!(asker.port.probe(&asker.keys, 2));
        answerer.look().await;
        assert!(!answerer.has_unread() && !asker.has_unread());
        assert!(!asker.port.probe(&asker.keys, 3), "the link was not used");
    }

    /// Bug 5204.
    #[tokio::test]
    async fn no_thread_honours_a_revoked_peers_keys_although_its_driver_has_had_no_turn() {
        let [asker, answerer] = proven_pair().await;
        asker.keys.revocation.cancel();
        assert!(asker.port.probe(&asker.keys, 2));
        answerer.look().await;
        asker.look().await;
        assert_eq!(*asker.heard.lock(), [1]);

        let [asker, answerer] = proven_pair().await;
        answerer.keys.revocation.cancel();
        assert!(asker.port.probe(&asker.keys, 2));
        answerer.look().await;
        assert_eq!(answerer.port.state.lock().strays.0, 1);
    }

    #[tokio::test]
    async fn a_flooded_port_is_left_unread() {
        let [asker, answerer] = proven_pair().await;
        let address = answerer.port.socket.local_addr().unwrap();
        answerer.port.state.lock().strays = (MOST_STRAYS - 3, Moment::NEVER);
        for (bytes, is_read) in [(0, true), (sealing::PROBE_BYTES, true), (999, true), (1, false)] {
            asker.port.socket.send_to(&vec![0; bytes], address).unwrap();
            answerer.look().await;
            assert_eq!(answerer.has_unread(), !is_read);
        }
    }
}
