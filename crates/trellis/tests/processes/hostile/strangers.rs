//! Callers with no key or a read-only one, and sometimes no TLS, at a server that asks for both.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::time::{Duration, Instant};

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use trellis_security::crypto;

use super::memory::{PREFACE, http2_frame};
use super::{Target, status_of};
use crate::harness::{eventually, scratch_dir, succeed, trellis};

const MEMORY_MIB: u64 = 128;
/// More than the 256 connections that a server with that memory admits.
const SOCKETS: usize = 300;

type Tls = StreamOwned<ClientConnection, TcpStream>;

struct Secured {
    target: Target,
    tls: std::sync::Arc<ClientConfig>,
    key: String,
    read_key: String,
}

impl Secured {
    fn start() -> Self {
        let dir = scratch_dir();
        let (certs, keys) = (dir.path().display(), dir.path().join("keys"));
        succeed(trellis(["certs", "127.0.0.1", "--dir"]).arg(dir.path()));
        let [key, read_key] = ["read-write", "read-only"]
            .map(|right| succeed(trellis(["key", right, "--file"]).arg(&keys)).trim().to_owned());
        let target = Target::listening(&[
            &format!("--tls={certs}/127.0.0.1"),
            &format!("--keys={}", keys.display()),
            &format!("--memory={MEMORY_MIB}MiB"),
        ]);
        let secured =
            Self { target, tls: trusting(&dir.path().join("ca.pem")).into(), key, read_key };
        eventually("it is ready", || secured.lists(&mut secured.connect()));
        secured
    }

    fn connect(&self) -> Tls {
        let session = ClientConnection::new(self.tls.clone(), "127.0.0.1".try_into().unwrap());
        StreamOwned::new(session.unwrap(), self.target.send(b""))
    }

    /// Whether a call with the key is answered on this connection.
    fn lists(&self, tls: &mut Tls) -> bool {
        let request =
            format!("HEAD /v1/collections HTTP/1.1\r\nAuthorization: Bearer {}", self.key);
        let (mut reply, mut byte) = (Vec::new(), [0]);
        tls.write_all(format!("{request}\r\n\r\n").as_bytes()).ok();
        while !reply.ends_with(b"\r\n\r\n") && tls.read_exact(&mut byte).is_ok() {
            reply.extend(byte);
        }
        reply.starts_with(b"HTTP/1.1 200")
    }

    /// Sends a thousand requests of HTTP/2 on each of many connections, and reads no reply.
    fn burst(&self, more_headers: &[u8], uses_tls: bool) -> Vec<TcpStream> {
        // In HPACK: GET, http, and the path `/`.
        let headers = [&[0x82, 0x86, 0x84], more_headers].concat();
        let requests = (0..1000).flat_map(|number| http2_frame(1, 5, 2 * number + 1, &headers));
        let no_window = http2_frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]);
        let burst = [PREFACE, &no_window, &Vec::from_iter(requests)].concat();
        let send = |_| {
            let mut tls = self.connect();
            if uses_tls { tls.write_all(&burst) } else { tls.sock.write_all(&burst) }.ok();
            tls.sock
        };
        (0..SOCKETS).map(send).collect()
    }
}

fn trusting(authority: &Path) -> ClientConfig {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(authority).unwrap()).unwrap();
    let config =
        ClientConfig::builder_with_provider(crypto()).with_safe_default_protocol_versions();
    config.unwrap().with_root_certificates(roots).with_no_client_auth()
}

#[test]
fn bursts_of_requests_with_no_key_take_little_memory_and_displace_no_client() {
    let server = Secured::start();
    let (mut client, before_mib) = (server.connect(), server.target.peak_mib());
    assert!(server.lists(&mut client));
    // Each further byte is a header from HPACK's static table, and a hundred bytes in memory.
    for (more_headers, uses_tls) in [(&[][..], false), (&[], true), (&[0x90; 40], false)] {
        let _open = server.burst(more_headers, uses_tls);
        assert!(server.lists(&mut server.connect()) && server.lists(&mut client));
    }
    let taken_mib = server.target.peak_mib() - before_mib;
    assert!(taken_mib < MEMORY_MIB / 4, "they took {taken_mib} MiB");
}

#[test]
fn idle_sockets_with_no_key_displace_no_client() {
    let server = Secured::start();
    let mut client = server.connect();
    assert!(server.lists(&mut client));
    let check_health = |_| {
        let socket = server.target.send(b"HEAD /healthz HTTP/1.1\r\n\r\n");
        assert_eq!(status_of(&socket), 200);
        socket
    };
    let _idle: Vec<_> = (0..SOCKETS).map(check_health).collect();
    assert!(server.lists(&mut client));
}

#[test]
fn no_body_is_asked_of_a_caller_with_no_key() {
    let request = b"POST /healthz HTTP/1.1\r\nContent-Length: 9999\r\nExpect: 100-continue\r\n\r\n";
    assert_eq!(status_of(&Secured::start().target.send(request)), 405);
}

#[test]
fn a_replayed_hello_is_not_answered() {
    let (server, mut hello) = (Secured::start(), Vec::new());
    server.connect().conn.write_tls(&mut hello).unwrap();
    let is_answered = || server.target.send(&hello).read_exact(&mut [0]).is_ok();
    assert!(is_answered() && !is_answered());
    assert!(server.lists(&mut server.connect()));
}

#[test]
fn hellos_that_are_split_into_tiny_records_are_not_taken_for_replays() {
    let server = Secured::start();
    // Their first 43 bytes hold only one of the random ones, which is made the same in both.
    for _ in 0..2 {
        let mut hello = Vec::new();
        server.connect().conn.write_tls(&mut hello).unwrap();
        hello[11] = 0;
        let records = hello[5..].iter().flat_map(|&byte| [0x16, 3, 1, 0, 1, byte]);
        let mut first = [0];
        server.target.send(&Vec::from_iter(records)).read_exact(&mut first).unwrap();
        assert_eq!(first, [0x16]);
    }
}

/// The payload of the next frame of this kind, unless the server hangs up first.
fn next_frame(tls: &mut Tls, kind: u8) -> Option<Vec<u8>> {
    loop {
        let mut head = [0; 9];
        tls.read_exact(&mut head).ok()?;
        let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
        tls.read_exact(&mut payload).ok()?;
        if head[3] == kind {
            return Some(payload);
        }
    }
}

#[test]
fn writes_that_a_read_only_key_may_not_make_take_nothing_from_the_budget_for_writes() {
    let server = Secured::start();
    let upsert = |key: &str| {
        let (path, key) = ("/v1/collections/c/upsert", format!("Bearer {key}"));
        // In HPACK: POST, http, a literal path, and a literal `authorization`.
        let path = [&[0x83, 0x86, 4, path.len() as u8], path.as_bytes()].concat();
        [&path, &[15, 8, key.len() as u8][..], key.as_bytes()].concat()
    };
    let forbidden = upsert(&server.read_key);
    let leave_unread = |_| {
        let (mut tls, no_window) = (server.connect(), http2_frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]));
        tls.write_all(&[PREFACE, &no_window].concat()).ok();
        (0..1000).try_for_each(|number| {
            tls.write_all(&http2_frame(1, 5, 2 * number + 1, &forbidden)).ok()?;
            next_frame(&mut tls, 1).map(drop)
        });
        tls
    };
    let _unread = [0, 1].map(leave_unread);

    // A body of unknown length is charged 4 MiB. This one is read whole, and found not to be JSON.
    let mut tls = server.connect();
    let head = http2_frame(1, 4, 1, &upsert(&server.key));
    let body = http2_frame(0, 1, 1, &[b' '; 16_000]);
    tls.write_all(&[PREFACE, &http2_frame(4, 0, 0, &[]), &head, &body].concat()).unwrap();
    let reply = String::from_utf8(next_frame(&mut tls, 0).unwrap()).unwrap();
    assert!(reply.contains("send a JSON object"), "{reply}");
}

#[test]
fn hasty_searches_with_a_read_only_key_have_no_writes_of_another_key_refused() {
    let server = Secured::start();
    let request = |call: &str, key: &str, body: &str| {
        let headers = format!("Authorization: Bearer {key}\r\nContent-Length: {}", body.len());
        format!("{call} HTTP/1.1\r\n{headers}\r\n\r\n{body}")
    };
    let ask = |call: &str, body: &str| {
        let request = request(call, &server.key, body).replacen('\n', "\nConnection: close\r\n", 1);
        let (mut tls, mut reply) = (server.connect(), String::new());
        tls.write_all(request.as_bytes()).unwrap();
        tls.read_to_string(&mut reply).ok();
        reply
    };
    let created = ask("PUT /v1/collections/c", r#"{"dim": 2}"#);
    assert!(created.starts_with("HTTP/1.1 20"), "{created}");

    let hasty = r#"{"vector": [0, 1], "deadline_ms": 1}"#;
    let searches = request("POST /v1/collections/c/search", &server.read_key, hasty).repeat(50);
    let (began, span) = (Instant::now(), Duration::from_secs(5));
    let flood = || {
        let mut tls = server.connect();
        while began.elapsed() < span && tls.write_all(searches.as_bytes()).is_ok() {
            // Each reply has one line that ends its headers.
            let lines = BufReader::new(&mut tls).lines().map_while(Result::ok);
            lines.filter(String::is_empty).take(50).for_each(drop);
        }
    };
    std::thread::scope(|scope| {
        (0..128).for_each(|_| drop(scope.spawn(flood)));
        while began.elapsed() < span {
            let points = r#"{"points": [{"id": 1, "vector": [1, 0]}]}"#;
            let reply = ask("POST /v1/collections/c/upsert", points);
            assert!(reply.contains("outcome") && !reply.contains("send fewer"), "{reply}");
        }
    });
}
