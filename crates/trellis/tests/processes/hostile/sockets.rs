//! Far more slow or idle sockets than the server has descriptors.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use super::{Target, status_of};
use crate::harness::{scratch_dir, succeed, trellis};

const SOCKETS: usize = 1100;
const HEALTHZ: &[u8] = b"HEAD /healthz HTTP/1.1\r\n\r\n";

fn flood(target: &Target, opening: &[u8]) -> Vec<TcpStream> {
    (0..SOCKETS).map(|_| target.send(opening)).collect()
}

fn is_answered(mut socket: &TcpStream) -> bool {
    let is_ok = socket.write_all(HEALTHZ).is_ok() && status_of(socket) == 200;
    is_ok && BufReader::new(socket).lines().any(|line| line.is_ok_and(|line| line.is_empty()))
}

#[test]
fn sockets_that_never_finish_keep_out_neither_newcomers_nor_a_client_that_was_idle() {
    let target = Target::start(&[]);
    let keep_alive = target.send(b"");
    assert!(is_answered(&keep_alive));
    let mut open = Vec::new();
    for opening in [
        &b""[..],
        b"POST /v1/collections/c/search HTTP/1.1\r\nX-Slow: 1\r\n",
        b"POST /v1/collections/c/upsert HTTP/1.1\r\nContent-Length: 30000000\r\n\r\n{",
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0",
        // The first bytes of a connection between servers, and of one for batons.
        b"\xf7",
        b"\xf8",
    ] {
        // The last flood is kept open too.
        let _previous = std::mem::replace(&mut open, flood(&target, opening));
        target.serves_a_newcomer();
        assert!(is_answered(&keep_alive), "after {:?}", opening.escape_ascii());
    }
    // A new collection needs new files.
    target.http().create("d", serde_json::json!({"dim": 2})).ok();
    assert!(!target.log().contains("Too many open files"));
}

#[test]
fn sockets_that_fall_idle_after_a_request_keep_no_newcomer_out() {
    let target = Target::start(&[]);
    let _idle = flood(&target, HEALTHZ);
    target.serves_a_newcomer();
    assert!(!target.log().contains("Too many open files"));
}

#[test]
fn stalled_tls_handshakes_keep_no_newcomer_out() {
    let dir = scratch_dir();
    succeed(trellis(["certs", "127.0.0.1", "--dir"]).arg(dir.path()));
    let target = Target::listening(&[&format!("--tls={}/127.0.0.1", dir.path().display())]);
    let _stalled = flood(&target, b"\x16\x03\x01");
    assert!(is_answered(&target.send(b"")));
    assert!(!target.log().contains("Too many open files"));
}

#[test]
fn headers_may_reach_their_limit_and_not_pass_it() {
    let target = Target::start(&[]);
    let status = |bytes: usize| {
        let head = |filling: &str| format!("GET /healthz HTTP/1.1\r\nX: {filling}\r\n\r\n");
        status_of(&target.send(head(&"x".repeat(bytes - head("").len())).as_bytes()))
    };
    assert_eq!([64 << 10, (64 << 10) + 1, 100_000].map(status), [200, 431, 431]);
}
