//! Which connections are closed, and when, and what they may hold. No time passes in these tests:
//! the sweep is told what time it is.

use futures::executor::block_on;
use futures::future::{join_all, select_all};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::unconstrained;
use tokio::time::timeout;
use trellis_security::{Authority, Identity};

use super::budget::ALLOWANCE_BYTES;
use super::*;
use crate::host::memory::Memory;
use crate::net::listener::{self, Listener};
use crate::net::transport::Transport;

const MIB: usize = 1 << 20;

/// Each pool has about 160 MiB.
fn connections(permits: usize) -> Arc<Connections> {
    Connections::new(permits, false, Budget::new(Arc::new(Memory::new(1 << 30)), 0))
}

fn connect(connections: &Arc<Connections>, host: u8) -> ConnectionPermit {
    block_on(connections.permit(([10, 0, 0, host], 1).into(), Line::Unfamiliar))
}

/// A connection that has had a request answered.
fn keep_alive(connections: &Arc<Connections>, host: u8) -> ConnectionPermit {
    let permit = connect(connections, host);
    permit.connection.note_request(false);
    drop(permit.connection.begin_work());
    permit
}

/// Opens connections that never finish a request, and drops those that are closed.
fn flood(connections: &Arc<Connections>, host: u8, count: usize) -> Vec<ConnectionPermit> {
    let mut open = Vec::<ConnectionPermit>::new();
    for _ in 0..count {
        open.push(connect(connections, host));
        open.retain(|permit| !permit.connection.is_closing());
    }
    open
}

fn is_closed_after(connections: &Connections, permit: &ConnectionPermit, seconds: u64) -> bool {
    connections.sweep(now() + Duration::from_secs(seconds));
    permit.connection.is_closing()
}

fn charge(permit: &ConnectionPermit, side: Side, bytes: usize) -> Option<Charge> {
    let mut charge = Charge::new(permit.connection.clone(), side);
    charge.resize(bytes).ok().map(|()| charge)
}

#[test]
fn a_request_that_trickles_in_is_cut_off_but_an_idle_connection_is_kept() {
    let connections = connections(10);
    let (silent, idle) = (connect(&connections, 1), keep_alive(&connections, 1));
    let slow_second_request = keep_alive(&connections, 1);
    (0..3).for_each(|_| slow_second_request.connection.note_head(false, true));
    assert!(!is_closed_after(&connections, &silent, 20));
    assert!(is_closed_after(&connections, &silent, 31));
    assert!(slow_second_request.connection.is_closing());
    assert!(!is_closed_after(&connections, &idle, 500));
    assert!(is_closed_after(&connections, &idle, 601));
}

#[test]
fn a_transfer_gets_time_for_its_own_bytes_and_work_gets_any_time() {
    let connections = connections(10);
    let (reading, working) = (keep_alive(&connections, 1), keep_alive(&connections, 1));
    let _work = working.connection.begin_work();
    let _reply = reading.connection.begin_transfer(Direction::Reply, MIB);
    // Other traffic on the connection earns no more than the reply itself could.
    reading.connection.note_written(100 * MIB);
    assert!(!is_closed_after(&connections, &reading, 50));
    assert!(is_closed_after(&connections, &reading, 63));
    assert!(!is_closed_after(&connections, &working, 10_000));
}

#[test]
fn a_flood_of_unfinished_requests_displaces_only_itself() {
    let connections = connections(100);
    let idle: Vec<_> = (0..50).map(|_| keep_alive(&connections, 1)).collect();
    assert_eq!(flood(&connections, 1, 1000).len(), 50);
    assert!(idle.iter().all(|permit| !permit.connection.is_closing()));
}

#[test]
fn newcomers_to_a_table_full_of_idle_connections_do_not_displace_each_other() {
    let connections = connections(40);
    let idle: Vec<_> = (0..40).map(|_| keep_alive(&connections, 1)).collect();
    assert_eq!(flood(&connections, 1, 10).len(), 10);
    assert!(idle[..10].iter().all(|permit| permit.connection.is_closing()));
}

#[test]
fn a_flood_from_one_address_spares_the_others() {
    let connections = connections(100);
    let newcomer = connect(&connections, 2);
    flood(&connections, 1, 1000);
    assert!(!newcomer.connection.is_closing());
}

#[test]
fn large_requests_leave_room_for_small_ones_and_for_the_other_side() {
    let connections = connections(1000);
    let (hog, other) = (connect(&connections, 1), connect(&connections, 2));
    let large: Vec<_> = std::iter::from_fn(|| charge(&hog, Side::Reads, MIB)).collect();
    assert!((100..128).contains(&large.len()), "{} MiB were granted", large.len());
    assert!(charge(&other, Side::Reads, MIB).is_none());
    assert!(charge(&other, Side::Writes, 60 * MIB).is_some());
    let small: Option<Vec<_>> = (0..100).map(|_| charge(&other, Side::Reads, 16 << 10)).collect();
    assert!(small.is_some());

    // Enough connections can use up even the room for small requests, but not another's allowance.
    let hogs: Vec<_> = (0..100).map(|_| connect(&connections, 1)).collect();
    let fill = |hog| std::iter::from_fn(move || charge(hog, Side::Reads, 1024));
    let _rest: Vec<_> = hogs.iter().flat_map(fill).collect();
    assert!(charge(&connect(&connections, 3), Side::Reads, ALLOWANCE_BYTES).is_some());
    drop(large);
    assert!(charge(&other, Side::Reads, MIB).is_some());
}

#[test]
fn a_stalled_upload_is_closed_early_only_if_its_memory_is_wanted() {
    let connections = connections(10);
    let (stalled, other) = (keep_alive(&connections, 1), keep_alive(&connections, 2));
    let _upload = stalled.connection.begin_transfer(Direction::Request, 32 * MIB);
    let _held = charge(&stalled, Side::Writes, 128 * MIB).unwrap();
    assert!(!is_closed_after(&connections, &stalled, 2));
    assert!(charge(&other, Side::Writes, 128 * MIB).is_none());
    assert!(is_closed_after(&connections, &stalled, 2));
    assert!(!other.connection.is_closing());
}

fn secured(permits: usize) -> Arc<Connections> {
    with_keys(permits, 3)
}

fn with_keys(permits: usize, keys: usize) -> Arc<Connections> {
    Connections::new(permits, true, Budget::new(Arc::new(Memory::new(1 << 30)), keys))
}

fn stranger(connections: &Arc<Connections>, address: u32, stage: Stage) -> ConnectionPermit {
    let from = SocketAddr::from((address.to_be_bytes(), 1));
    let line = connections.handshakes.line_of(from.ip());
    let permit = block_on(unconstrained(connections.permit(from, line)));
    match stage {
        Stage::Keyless => _ = connections.note_keyless(&permit.connection),
        _ => connections.note_stage(&permit.connection, stage),
    }
    permit
}

/// Opens 2,000 connections that stall at `stage`, and returns those that are left open.
fn strangers(
    connections: &Arc<Connections>,
    address: impl Fn(u32) -> u32,
    stage: Stage,
) -> Vec<ConnectionPermit> {
    let mut open = Vec::<ConnectionPermit>::new();
    for number in 0..2000 {
        open.push(stranger(connections, address(number), stage));
        open.retain(|permit| !permit.connection.is_closing());
    }
    open
}

#[test]
fn strangers_have_a_few_places_of_their_own_and_displace_no_client() {
    let connections = secured(400);
    let client = |_| {
        let permit = stranger(&connections, 1, Stage::Secured);
        connections.recognize(&permit.connection, None);
        permit
    };
    let clients: Vec<_> = (0..400).map(client).collect();
    for (stage, places) in [(Stage::Connected, 100), (Stage::Secured, 100), (Stage::Keyless, 50)] {
        assert_eq!(strangers(&connections, |number| number << 16, stage).len(), places);
    }
    assert!(clients.iter().all(|permit| !permit.connection.is_closing()));
}

#[test]
fn strangers_borrow_unused_places_only_briefly() {
    let connections = secured(400);
    let open = strangers(&connections, |_| 1, Stage::Secured);
    assert_eq!(open.len(), 400);
    connections.sweep(now() + Duration::from_secs(6));
    assert_eq!(open.iter().filter(|permit| !permit.connection.is_closing()).count(), 100);
}

#[test]
fn a_flood_spares_newcomers_at_another_stage_or_in_another_range_of_addresses() {
    let connections = secured(400);
    let newcomers = [(); 8].map(|()| stranger(&connections, 0x0a00_0001, Stage::Handshaking));
    for stage in [Stage::Connected, Stage::Secured, Stage::Plain, Stage::Keyless] {
        strangers(&connections, |_| 0x0a00_0001, stage);
    }
    strangers(&connections, |number| 0x0a09_0000 + 31 * number, Stage::Handshaking);
    assert!(newcomers.iter().all(|permit| !permit.connection.is_closing()));
}

#[test]
fn a_stranger_takes_nothing_from_the_pools() {
    let connections = secured(400);
    let permit = stranger(&connections, 1, Stage::Keyless);
    assert_eq!(charge(&permit, Side::Writes, MIB).unwrap().bytes(), 0);
}

#[test]
fn hanging_up_and_connecting_again_earns_no_end_of_allowances() {
    let connections = connections(10);
    let abandon = || charge(&connect(&connections, 1), Side::Reads, ALLOWANCE_BYTES);
    let abandoned: Vec<_> = std::iter::from_fn(abandon).take(16 << 10).collect();
    assert!(abandoned.len() * ALLOWANCE_BYTES < 256 * MIB, "{} were granted", abandoned.len());
    drop(abandoned);
    assert_eq!(connections.budget.abandoned_bytes.lock().values().sum::<usize>(), 0);
}

#[test]
fn a_client_keeps_its_allowance_whatever_others_abandon() {
    let connections = connections(10);
    let client = connect(&connections, 2);
    drop(charge(&client, Side::Reads, 1));
    let abandon = || charge(&connect(&connections, 1), Side::Reads, ALLOWANCE_BYTES);
    let _abandoned: Vec<_> = std::iter::from_fn(abandon).take(16 << 10).collect();
    assert!(charge(&client, Side::Reads, ALLOWANCE_BYTES).is_some());
}

#[test]
fn frames_that_have_waited_at_once_stay_charged_and_those_that_were_taken_in_turn_are_free() {
    let unread = Some(now());
    for (frames, turns, unread_since, is_charged) in
        [(2000, 1, None, true), (20, 100, unread, true), (20, 100, None, false)]
    {
        let permit = connect(&connections(1), 1);
        let mut intake = Intake::new(&permit.connection);
        let arrivals = framing::Arrivals { frames, data_frames: frames, ..Default::default() };
        for _ in 0..turns {
            intake.charge(0, &arrivals, 1, unread_since).unwrap();
            intake.begin_turn();
        }
        let held = permit.connection.pools_used[Side::Reads as usize].load(Relaxed);
        assert!(if is_charged { held > 400 << 10 } else { held == 0 }, "{held}");
    }
}

#[tokio::test]
async fn handshakes_wait_for_a_flood_unless_their_address_has_shown_a_key_or_a_certificate() {
    let connections = secured(400);
    connections.recognize(&stranger(&connections, 1, Stage::Secured).connection, Some(0));
    stranger(&connections, 2, Stage::Peer);
    let _flood = connections.handshakes.head_of(Line::Unfamiliar).await;
    let is_answered = async |(address, within_s)| {
        let permit = stranger(&connections, address, Stage::Connected);
        timeout(Duration::from_secs(within_s), permit.await_handshake()).await.is_ok()
    };
    assert_eq!(join_all([(1, 600), (2, 600), (3, 1)].map(is_answered)).await, [true, true, false]);
}

#[tokio::test]
async fn a_hello_in_many_records_is_not_parsed_before_its_turn() {
    let dir = tempfile::tempdir().unwrap();
    let issued = Authority::open(dir.path()).unwrap().issue(&["host"], 1).unwrap();
    let transport = Transport::new(Some(Identity::load(&issued, "host").unwrap()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    // This hello is empty, so parsing it would end the handshake with another error.
    let records = [1, 0, 0, 0].map(|byte| [0x16, 3, 1, 0, 1, byte]).concat();
    caller.write_all(&records).await.unwrap();

    let (connections, (socket, from)) = (secured(400), listener.accept().await.unwrap());
    let _flood = connections.handshakes.head_of(Line::Unfamiliar).await;
    let permit = connections.permit(from, Line::Unfamiliar).await;
    let error = transport.accept(socket, &permit).await.err().unwrap();
    assert_eq!(error.kind(), std::io::ErrorKind::TimedOut, "{error}");
}

#[tokio::test]
async fn hellos_from_all_the_addresses_of_one_key_neither_displace_nor_hold_up_another_keys() {
    let connections = secured(400);
    let show = |address: u32, key| {
        connections.handshakes.note_familiar(address.to_be_bytes().into(), Some(key));
    };
    let everywhere = |number: u32| number.wrapping_mul(0x9e37_79b1);
    show(7, 0);
    (0..5000).for_each(|number| show(everywhere(number), 1));
    let client = stranger(&connections, 7, Stage::Queued);
    let flood = strangers(&connections, |number| everywhere(4500 + number % 500), Stage::Queued);
    assert!(!client.connection.is_closing() && client.line != Line::Unfamiliar);
    let answered = Mutex::new(0);
    let answer = async |permit: &ConnectionPermit| {
        permit.await_handshake().await;
        *answered.lock() += 1;
        *answered.lock()
    };
    let places = join_all(flood[..25].iter().chain([&client]).map(answer)).await;
    assert_eq!(places.last(), Some(&2));
}

#[test]
fn only_a_familiar_address_becomes_a_crowd_and_not_for_ever() {
    let (connections, address) = (secured(400), IpAddr::from([0, 0, 0, 1]));
    let flood =
        || Vec::from_iter((0..99).flat_map(|_| connections.handshakes.note_arrival(address)));
    assert!(flood().is_empty());
    connections.handshakes.note_familiar(address, None);
    assert_eq!(flood(), [[address]]);
    (0..40).for_each(|_| connections.sweep(now()));
    assert_eq!(connections.handshakes.note_arrival(address), Some(Vec::new()));
}

/// Whether a client at `host` is accepted while a flood's hellos wait. The flood is from host 1, which
/// has shown a key. It is accepted no further meanwhile, so that nobody is turned away.
async fn is_accepted_beside_a_flood(host: u8) -> bool {
    let (connections, first) = (secured(400), listener::bind("127.0.0.1:0").await.unwrap());
    let (address, listeners) = (first.local_addr().unwrap(), Listener::all(first, true));
    let dial = async |host| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        socket.connect(address).await.unwrap()
    };
    let accept = async || {
        let accepts = listeners.iter().map(|listener| Box::pin(listener.accept(&connections)));
        select_all(accepts).await.0.unwrap().1
    };
    connections.handshakes.note_familiar([127, 0, 0, 1].into(), Some(0));
    for _ in 0..100 {
        let _socket = dial(1).await;
        accept().await;
    }
    let _hellos = connections.handshakes.head_of(Line::Crowds).await;
    let (_flood, client) = (join_all([1; 100].map(dial)).await, dial(host).await);
    let next = timeout(Duration::from_secs(2), accept()).await;
    next.is_ok_and(|from| from == client.local_addr().unwrap())
}

#[tokio::test]
async fn a_flood_from_an_address_that_has_shown_a_key_holds_up_no_other_address() {
    assert!(is_accepted_beside_a_flood(2).await);
}

#[tokio::test]
#[should_panic(expected = "known issue S1")]
async fn known_issue_s1_a_flood_holds_up_no_client_at_its_own_address() {
    assert!(is_accepted_beside_a_flood(1).await, "known issue S1: the client waits behind it");
}

#[test]
#[should_panic(expected = "known issue S1")]
fn known_issue_s1_hellos_from_everywhere_displace_no_client_at_a_new_address() {
    let (connections, everywhere) = (secured(400), |number: u32| number.wrapping_mul(0x9e37_79b1));
    let client = stranger(&connections, 7, Stage::Queued);
    let _flood = strangers(&connections, everywhere, Stage::Queued);
    assert!(!client.connection.is_closing(), "known issue S1: it shares the flood's line");
}

#[test]
fn a_flood_with_one_key_spares_the_idle_connections_of_another_key_at_its_address() {
    let connections = secured(100);
    let idle_with = |key| {
        let permit = stranger(&connections, 1, Stage::Secured);
        permit.connection.note_request(false);
        connections.recognize(&permit.connection, Some(key));
        permit
    };
    let lasting = [0; 8].map(idle_with);
    let mut flood = Vec::new();
    for _ in 0..1000 {
        flood.push(idle_with(1));
        flood.retain(|permit| !permit.connection.is_closing());
        assert!(lasting.iter().all(|permit| !permit.connection.is_closing()));
    }
    assert_eq!(flood.len(), 92);
}

#[test]
fn a_flood_with_one_key_from_many_addresses_spares_a_quarter_of_the_places_for_another_key() {
    for (held, kept) in [(8, 8), (60, 24)] {
        let connections = secured(100);
        let idle_with = |address, key| {
            let permit = stranger(&connections, address, Stage::Secured);
            permit.connection.note_request(false);
            connections.recognize(&permit.connection, Some(key));
            permit
        };
        let lasting = Vec::from_iter((0..held).map(|_| idle_with(1, 0)));
        let mut flood = Vec::new();
        for address in 2..1000 {
            flood.push(idle_with(address, 1));
            flood.retain(|permit| !permit.connection.is_closing());
        }
        assert_eq!(lasting.iter().filter(|permit| !permit.connection.is_closing()).count(), kept);
    }
}

#[test]
fn what_one_key_abandons_leaves_new_connections_with_another_their_allowances() {
    let connections = with_keys(10, 100);
    let charge_with = |key| {
        let permit = stranger(&connections, 1, Stage::Secured);
        connections.recognize(&permit.connection, Some(key));
        charge(&permit, Side::Reads, ALLOWANCE_BYTES)
    };
    let flood = |key| std::iter::from_fn(move || charge_with(key)).take(16 << 10);
    let mut abandoned: Vec<_> = flood(1).collect();
    assert!(charge_with(0).is_some() && charge_with(1).is_none());
    abandoned.extend((2..100).flat_map(flood));
    assert!(abandoned.len() * ALLOWANCE_BYTES < 384 * MIB, "{} were granted", abandoned.len());
}

#[test]
fn a_key_that_fills_a_pool_leaves_other_keys_a_reserve_which_has_an_end() {
    let [(whole_pool, _), (hoard, others)] = [0, 100].map(mib_of_one_key_and_of_the_rest);
    // Floors come out of the first key's part, and add nothing to what the others may have.
    assert!(hoard <= whole_pool && whole_pool <= 1024 / 6 * 5 / 4, "{hoard}, of {whole_pool} MiB");
    assert!(others <= whole_pool / 8, "{others} MiB more were granted");
}

/// Has one key fill a pool, and then 98 others, on a server that keeps so many keys' `floors`.
fn mib_of_one_key_and_of_the_rest(floors: usize) -> (usize, usize) {
    let connections = with_keys(400, floors);
    let with_key = |key| {
        let permit = stranger(&connections, 1, Stage::Secured);
        connections.recognize(&permit.connection, Some(key));
        permit
    };
    // This is how HTTP/2's streams are charged, which costs their client nothing to keep up.
    let fill = |key| {
        let take = || {
            let mut kept = Charge::lasting(with_key(key).connection.clone(), Side::Reads);
            kept.resize_or_close(MIB).ok().map(|()| kept)
        };
        Vec::from_iter(std::iter::from_fn(take))
    };
    let hoard = fill(1);
    assert!(charge(&with_key(1), Side::Reads, MIB).is_none());
    for _ in 0..10 {
        assert!(charge(&with_key(0), Side::Reads, 10 * MIB).is_some());
    }
    let others: Vec<_> = (2..100).flat_map(fill).collect();
    (hoard.len(), others.len())
}

/// Whether a key can have 1 MiB of a pool, once 48 others have tried to `take` all they can, in
/// turns of `run` charges each.
fn has_room_beside_dozens(run: usize, take: impl Fn(&mut Charge, usize) -> bool) -> bool {
    let connections = with_keys(400, 49);
    let with_key = |key| {
        let permit = stranger(&connections, 1, Stage::Secured);
        connections.recognize(&permit.connection, Some(key));
        permit
    };
    let callers = Vec::from_iter((1..=48).map(with_key));
    let mut flood = Vec::new();
    let turns = callers.iter().flat_map(|permit| std::iter::repeat_n(permit, run));
    for permit in turns.cycle().take(48 * 1000) {
        let mut held = Charge::new(permit.connection.clone(), Side::Reads);
        flood.extend(take(&mut held, 16 << 10).then_some(held));
    }
    charge(&with_key(0), Side::Reads, MIB).is_some()
}

#[test]
fn dozens_of_keys_whose_requests_fill_a_pool_leave_room_for_another() {
    assert!(has_room_beside_dozens(1, |charge, bytes| charge.resize(bytes).is_ok()));
}

#[test]
fn dozens_of_keys_whose_unread_replies_fill_a_pool_leave_room_for_another() {
    assert!(has_room_beside_dozens(1, |charge, bytes| charge.resize_or_close(bytes).is_ok()));
}

#[test]
fn dozens_of_keys_that_fill_a_pool_one_after_another_leave_room_for_another() {
    assert!(has_room_beside_dozens(1000, |charge, bytes| charge.resize(bytes).is_ok()));
}
