//! Streams of searches for a collection that cannot be looked up, since the metadata has no majority.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use bytesize::ByteSize;
use trellis_local::ClusterOptions;

use crate::harness::{BINARY, Cluster, PATIENCE};
use crate::import_memory::peak_mib;

/// A batch of one search in `x`, with a vector of one float and ten minutes left.
const BATCH: &[u8] = b"\x0a\x01x\x12\x0c\x12\x04\0\0\0\0\x20\x80\x8c\x8d\x9e\x02";

/// Sends `count` messages on one stream, to the only server that is left of three.
fn stream(message: &[u8], count: usize) -> (Cluster, TcpStream) {
    let memory = Some(ByteSize::mib(64));
    let mut cluster = Cluster::up_as(ClusterOptions { memory, ..ClusterOptions::new(BINARY, 3) });
    (1..3).for_each(|server| cluster.kill(server).unwrap());
    let mut socket = TcpStream::connect(cluster.url(0).trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.set_write_timeout(Some(PATIENCE)).unwrap();
    let framed = [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat();
    let length = count * framed.len();
    let head = "POST /trellis.v1.Trellis/SearchStream HTTP/1.1\r\nContent-Type: application/grpc";
    write!(socket, "{head}\r\nContent-Length: {length}\r\n\r\n").unwrap();
    (0..count).for_each(|_| socket.write_all(&framed).unwrap());
    (cluster, socket)
}

#[test]
fn a_batch_that_waits_for_a_lookup_does_not_keep_its_padding() {
    // An unknown field of 1 MiB.
    let padded = [BATCH, b"\x4a\x80\x80\x40", &vec![1; 1 << 20]].concat();
    let (cluster, _socket) = stream(&padded, 300);
    let peak_mib = peak_mib(&cluster);
    assert!(peak_mib < 150, "the server took {peak_mib} MiB");
}

#[test]
fn tiny_batches_are_charged_for_their_lookups() {
    let (_cluster, socket) = stream(BATCH, 2000);
    let lines = BufReader::new(socket).split(b'\n').map(|line| line.unwrap());
    let mut lines = lines.map(|line| line.escape_ascii().to_string());
    let refusal = lines.find(|line| line.contains("requests")).unwrap();
    assert!(refusal.contains("have used the memory"), "{refusal}");
}
