//! Two ends of the control plane, over real sockets.

use std::net::TcpListener;

use mio::{Events, Poll};

use super::*;

struct End {
    peers: PeerConnections,
    poll: Poll,
    listener: TcpListener,
    heard: Vec<(Token, Bytes)>,
}

impl End {
    fn new(nonce: Nonce) -> Self {
        let poll = Poll::new().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let registry = poll.registry().try_clone().unwrap();
        let inbox = ControlInbox::new(&registry).unwrap();
        let peers = PeerConnections::new(registry, inbox, Transport::new(None), nonce);
        Self { peers, poll, listener, heard: Vec::new() }
    }

    fn address(&self) -> Endpoint {
        self.listener.local_addr().unwrap().to_string().into()
    }

    fn turn(&mut self) {
        self.peers.flush();
        while let Ok((stream, _)) = self.listener.accept() {
            stream.set_nonblocking(true).unwrap();
            self.peers.accept(Socket::new(stream, None, &Transport::new(None)));
        }
        for event in self.peers.inbox.take() {
            if let InboxEvent::Dialed(token, socket) = event {
                self.peers.handle_dialed(token, socket);
            }
        }
        let mut events = Events::with_capacity(16);
        self.poll.poll(&mut events, Some(Duration::from_millis(1))).unwrap();
        for ready in &events {
            self.peers.handle_ready(ready, |message| self.heard.push((ready.token(), message)));
        }
    }

    /// Whether the last message came over a connection that this end dialled.
    fn heard_on_own(&self) -> Option<bool> {
        Some(!self.peers.accepted.contains_key(&self.heard.last()?.0))
    }
}

/// Has each end write to the other until `low` hears on its own connection or on the other's.
fn talk_until(low: &mut End, high: &mut End, channel: Channel, on_own: bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    low.heard.clear();
    high.heard.clear();
    while low.heard_on_own() != Some(on_own) || high.heard_on_own() != Some(false) {
        assert!(Instant::now() < deadline, "the two did not settle on a connection");
        low.peers.send(high.address(), channel, "up".into(), false);
        high.peers.send(low.address(), channel, "down".into(), false);
        low.turn();
        high.turn();
    }
    assert!(low.heard.iter().all(|(_, message)| message == "down"));
    assert!(high.heard.iter().all(|(_, message)| message == "up"));
}

#[test]
fn two_servers_share_a_connection_and_share_another_when_it_breaks() {
    let (mut low, mut high) = (End::new(1), End::new(2));
    talk_until(&mut low, &mut high, Channel::Control, true);
    low.peers.close(low.heard.last().unwrap().0);
    talk_until(&mut low, &mut high, Channel::Control, true);
}

#[test]
fn silent_strangers_are_bounded_in_number_and_time_and_displace_no_peer() {
    let (mut low, mut high) = (End::new(1), End::new(2));
    talk_until(&mut low, &mut high, Channel::Control, true);
    let peers: Vec<Token> = low.peers.accepted.keys().copied().collect();
    low.peers.max_accepted = 8;
    let mut strangers = Vec::new();
    for _ in 0..50 {
        strangers.push(std::net::TcpStream::connect(low.listener.local_addr().unwrap()).unwrap());
        low.turn();
    }
    assert_eq!(low.peers.accepted.len(), 8);
    low.peers.close_silent_strangers(Instant::now() + 2 * STRANGER_TIMEOUT);
    assert!(low.peers.accepted.keys().eq(&peers));
}

#[test]
fn a_connection_is_dialled_again_once_another_process_answers_at_its_address() {
    for channel in [Channel::Control, Channel::Bulk] {
        let (mut sender, mut wrong, mut right) = (End::new(1), End::new(2), End::new(3));
        let address = wrong.address();
        let deadline = Instant::now() + Duration::from_secs(30);
        let mut turn = |channels: &[Channel], wrong: &mut End, right: &mut End| {
            assert!(Instant::now() < deadline, "messages still go to the wrong process");
            for &on in channels {
                let text = if on == channel { "wanted" } else { "other" };
                sender.peers.send(address.clone(), on, text.into(), false);
            }
            if channel == Channel::Bulk {
                sender.peers.set_reached([address.clone()].into());
            }
            sender.peers.check_routes(Instant::now());
            [&mut sender, wrong, right].into_iter().for_each(End::turn);
        };
        while wrong.heard.is_empty() {
            turn(&[channel], &mut wrong, &mut right);
        }
        std::mem::swap(&mut wrong.listener, &mut right.listener);
        while !right.heard.iter().any(|(_, message)| message == "wanted") {
            turn(&[Channel::Control, Channel::Bulk], &mut wrong, &mut right);
        }
    }
}

#[test]
fn checks_leave_a_connection_that_is_right_alone() {
    let (mut sender, mut receiver) = (End::new(1), End::new(2));
    while sender.peers.last_token < WAKE_TOKEN.0 + 5 || receiver.heard.is_empty() {
        sender.peers.send(receiver.address(), Channel::Control, "up".into(), false);
        sender.peers.check_routes(Instant::now());
        sender.turn();
        receiver.turn();
    }
    assert!(sender.peers.links.contains_key(&Token(WAKE_TOKEN.0 + 1)));
}

#[test]
fn only_the_other_end_hangs_up() {
    use io::ErrorKind::{ConnectionRefused, HostUnreachable, TimedOut};
    for (kind, expected) in [(TimedOut, false), (HostUnreachable, false), (ConnectionRefused, true)]
    {
        let (mut one, other) = (End::new(1), End::new(2));
        let token = one.peers.route(other.address(), Channel::Control).unwrap();
        one.peers.handle_dialed(token, Err(kind.into()));
        let told = one.peers.inbox.take().into_iter().find_map(|event| match event {
            InboxEvent::Input(Input::Disconnected { has_hung_up, .. }) => Some(has_hung_up),
            _ => None,
        });
        assert_eq!(told, Some(expected), "{kind}");
    }
}
