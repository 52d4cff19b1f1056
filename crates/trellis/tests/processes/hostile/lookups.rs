//! Streams of searches that wait for lookups, and gets that wait for a partition, with no majority.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use bytesize::ByteSize;
use serde_json::json;
use trellis_local::ClusterOptions;

use super::status_of;
use crate::harness::{BINARY, Cluster, PATIENCE};
use crate::import_memory::peak_mib;
use crate::peaks::assert_within;

/// A batch of one search in `x`, with a vector of one float, a `k` of 1 and ten minutes left.
const BATCH: &[u8] = b"\x0a\x01x\x12\x0e\x12\x04\0\0\0\0\x18\x01\x20\x80\x8c\x8d\x9e\x02";

/// A collection's name of nearly 1 MiB, which a later one in its message replaces.
fn replaced_name() -> Vec<u8> {
    [&b"\x0a\x80\x80\x3f"[..], &vec![b'a'; 63 << 14]].concat()
}

/// Three servers with a collection `c`, of which only the first is left.
fn one_of_three() -> Cluster {
    let memory = Some(ByteSize::mib(128));
    let mut cluster = Cluster::up_as(ClusterOptions { memory, ..ClusterOptions::new(BINARY, 3) });
    cluster.http(0).create("c", json!({"dim": 1})).ok();
    (1..3).for_each(|server| cluster.kill(server).unwrap());
    cluster
}

fn stream(messages: &[&[u8]]) -> (Cluster, TcpStream) {
    let cluster = one_of_three();
    let socket = call(&cluster, "SearchStream", messages);
    (cluster, socket)
}

/// Sends the messages in one call.
fn call(cluster: &Cluster, method: &str, messages: &[&[u8]]) -> TcpStream {
    let mut socket = TcpStream::connect(cluster.url(0).trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.set_write_timeout(Some(PATIENCE)).unwrap();
    let length: usize = messages.iter().map(|message| 5 + message.len()).sum();
    let head =
        format!("POST /trellis.v1.Trellis/{method} HTTP/1.1\r\nContent-Type: application/grpc");
    write!(socket, "{head}\r\nContent-Length: {length}\r\n\r\n").unwrap();
    for message in messages {
        let framed = [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat();
        socket.write_all(&framed).unwrap();
    }
    socket
}

#[test]
fn a_batch_that_waits_for_a_lookup_is_charged_for_the_room_that_its_name_keeps() {
    let (cluster, _socket) = stream(&[&[&replaced_name(), BATCH].concat()[..]; 300]);
    assert_within(peak_mib(&cluster), 149);
}

#[test]
fn a_get_that_waits_does_not_keep_the_room_of_a_replaced_name() {
    // The name `c`, and the id 1.
    let (cluster, get) = (one_of_three(), [&replaced_name()[..], b"\x0a\x01c\x10\x01"].concat());
    let before_mib = peak_mib(&cluster);
    let sockets = [(); 120].map(|()| call(&cluster, "Get", &[&get]));
    sockets.iter().for_each(|socket| assert_eq!(status_of(socket), 200));
    let taken_mib = peak_mib(&cluster) - before_mib;
    assert!(taken_mib < 70, "they took {taken_mib} MiB");
}

#[test]
fn a_batch_that_waits_for_a_lookup_does_not_keep_its_padding() {
    // An unknown field of 1 MiB.
    let padded = [BATCH, b"\x4a\x80\x80\x40", &vec![1; 1 << 20]].concat();
    let (cluster, _socket) = stream(&[&padded[..]; 300]);
    assert_within(peak_mib(&cluster), 149);
}

#[test]
fn tiny_batches_are_charged_for_their_lookups() {
    // The first batches leave less of the pool than the most lookups would take. They also make room in
    // the stream's buffer for all the rest, since a stream ends if that must grow while memory is short.
    let large = [&replaced_name(), BATCH].concat();
    let (_cluster, socket) = stream(&[&[&large[..]; 8][..], &[BATCH; 2000]].concat());
    let lines = BufReader::new(socket).split(b'\n').map(|line| line.unwrap());
    let mut lines = lines.map(|line| line.escape_ascii().to_string());
    let refusal = lines.find(|line| line.contains("requests")).unwrap();
    assert!(refusal.contains("have used the memory"), "{refusal}");
}
