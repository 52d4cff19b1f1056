//! Requests to a real server, which runs in this process and aborts it if any thread panics.
//! The first byte of an input picks the call, and the rest is its body.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use prost::Message;
use trellis_api::{pack_vector, proto};
use trellis_server::Config;
use trellis_store::RealDisk;

const PATIENCE: Duration = Duration::from_secs(60);

/// Each call's method, its path under `/v1/collections/`, and a valid body.
const JSON_CALLS: [(&str, &str, &str); 9] = [
    ("PUT", "c", r#"{"dim": 2, "metric": "cosine", "datatype": "f16", "target_recall": 0.9}"#),
    ("POST", "c/upsert", r#"{"points": [{"id": 1, "vector": [1, 6e4]}]}"#),
    ("POST", "c/upsert", r#"{"points": [{"id": 18446744073709551615, "vector": [1e-7, -0.0]}]}"#),
    ("POST", "c/search", r#"{"vector": [1e18, 1e-30], "k": 999, "beam": 9, "deadline_ms": 50}"#),
    ("POST", "c/get", r#"{"ids": [1, 1, 20]}"#),
    ("POST", "c/delete", r#"{"ids": [20, 20]}"#),
    ("POST", "c/upsert", r#"{"points": [{"id": "2", "vector": [1, 2], "payload": {"a": [1]}}]}"#),
    ("POST", "c/payload", r#"{"points": [{"id": 2, "set": {"a": null, "b": {"c": "\u00e9"}}}]}"#),
    ("POST", "c/search", r#"{"vector": [1, 2], "with_payload": true, "deadline_ms": 5000}"#),
];

pub fn json_samples() -> Vec<Vec<u8>> {
    (0..).zip(JSON_CALLS).map(|(call, (.., body))| [&[call], body.as_bytes()].concat()).collect()
}

pub fn json(input: &[u8]) {
    let Some((&call, body)) = input.split_first() else { return };
    let (method, path, _) = JSON_CALLS[usize::from(call) % JSON_CALLS.len()];
    let reply = exchange(&http(method, &format!("/v1/collections/{path}"), body));
    let is_explained = reply.contains(r#"{"error":{"code":"#) && !reply.starts_with("HTTP/1.1 500");
    assert!(reply.starts_with("HTTP/1.1 2") || is_explained, "{reply}");
}

fn grpc_calls() -> [(&'static str, Vec<u8>); 10] {
    let collection = || "c".to_owned();
    let vector = || vec![1.0, 2.0];
    let ids = || vec![1, 2];
    let settings = Some(proto::CollectionSettings { dim: 2, ..Default::default() });
    let create =
        proto::CreateCollectionRequest { collection: collection(), settings: settings.clone() };
    let points = vec![proto::Point::new(2, vector())];
    let upsert = proto::UpsertRequest { collection: collection(), points, ..Default::default() };
    let by_id = proto::IdsRequest { collection: collection(), ids: ids(), ..Default::default() };
    let k = Some(3);
    let deadline_ms = Some(50);
    let beam = Some(9);
    let trace = true;
    let search = proto::SearchRequest {
        collection: collection(),
        vector: vector(),
        k,
        deadline_ms,
        beam,
        trace,
        ..Default::default()
    };
    let (vector, time_left_us) = (pack_vector(&vector()), 50_000);
    let tagged = proto::TaggedSearch { tag: 1, vector, k: 3, time_left_us, ..Default::default() };
    let rows = Some(proto::RowBatch::new(vec![1], tagged.vector.clone()));
    let batch = proto::SearchBatch { collection: collection(), searches: vec![tagged] };
    let routes = proto::RoutesRequest {
        collection: collection(),
        map_version: Some(1),
        format: 4,
        omit_map: false,
    };
    let start =
        proto::ImportStart { collection: "d".into(), settings, rows: 2, ..Default::default() };
    let step = proto::ImportStep { step: Some(proto::import_step::Step::Start(start)) };
    let command = proto::BuildMessage::new(1, vec![0; 4].into(), "rows".into());
    [
        ("Trellis/CreateCollection", create.encode_to_vec()),
        ("Trellis/Upsert", upsert.encode_to_vec()),
        ("Trellis/Get", by_id.encode_to_vec()),
        ("Trellis/Delete", by_id.encode_to_vec()),
        ("Trellis/Search", search.encode_to_vec()),
        ("Trellis/SearchStream", batch.encode_to_vec()),
        ("Trellis/GetRoutes", routes.encode_to_vec()),
        ("Import/Run", step.encode_to_vec()),
        ("Import/SendRows", proto::SendRowsRequest { import: 1, round: 0, rows }.encode_to_vec()),
        ("Import/Build", command.encode_to_vec()),
    ]
}

pub fn grpc_samples() -> Vec<Vec<u8>> {
    (0..).zip(grpc_calls()).map(|(call, (_, body))| [&[call], &body[..]].concat()).collect()
}

/// Sends a gRPC call over HTTP/1.1. The services accept that, so the fuzzer needs no HTTP/2 client.
pub fn grpc(input: &[u8]) {
    let (Some((&call, message)), calls) = (input.split_first(), grpc_calls()) else { return };
    let path = format!("/trellis.v1.{}", calls[usize::from(call) % calls.len()].0);
    let frame = [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat();
    let reply = exchange(&http("POST", &path, &frame));
    assert!(reply.starts_with("HTTP/1.1 200"), "{reply}");
}

/// The first bytes of connections: HTTP/1.1, HTTP/2, and the two kinds of connection between
/// servers.
pub fn socket_samples() -> Vec<Vec<u8>> {
    let join_request = b"\0\x03a:1\0\x01\x01\0";
    vec![
        http("GET", "/v1/collections/%63?x", b""),
        http("GET", "/metrics", b""),
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0\0\0\x03\x01\x05\0\0\0\x01\x82\x84\x86".into(),
        [&b"\xf7TR\x02\x0d\0\0\0"[..], join_request, &crc32fast::hash(join_request).to_le_bytes()].concat(),
        b"\xf8TR\x02clusterserver\0\0\0\0\0\x04\x01\x01\0\x01".into(),
    ]
}

/// Sends arbitrary bytes on a new connection, and checks that the server still answers afterwards.
pub fn socket(bytes: &[u8]) {
    let mut stream = connect(*SERVER).expect("the server listens");
    stream.write_all(bytes).and_then(|()| stream.shutdown(Shutdown::Write)).ok();
    let closed = stream.read_to_end(&mut Vec::new());
    assert!(closed.err().is_none_or(|error| error.kind() != ErrorKind::WouldBlock), "it hangs");
    assert!(exchange(&http("GET", "/healthz", b"")).starts_with("HTTP/1.1 200"));
}

static SERVER: LazyLock<SocketAddr> = LazyLock::new(|| {
    let free = TcpListener::bind("127.0.0.1:0").and_then(|listener| listener.local_addr());
    let address = free.expect("a free port");
    let data = tempfile::tempdir().expect("a directory");
    let disk = RealDisk::open(data.path()).expect("a directory");
    trellis_node::init(&(Arc::new(disk) as _)).expect("a new directory");
    let config = Config {
        data: Some(data.path().into()),
        marker_dir: Some("off".into()),
        listen: Some(address.to_string()),
        threads: 1.try_into().ok(),
        memory: "4GiB".parse().ok(),
        ..Config::default()
    };
    std::thread::spawn(move || {
        trellis_server::serve(config, "fuzz").expect("the server runs");
        drop(data);
    });
    let create = http("PUT", "/v1/collections/c", JSON_CALLS[0].2.as_bytes());
    let start = Instant::now();
    while !exchange_with(address, &create).is_ok_and(|reply| reply.starts_with("HTTP/1.1 2")) {
        assert!(start.elapsed() < PATIENCE, "the server did not start");
        std::thread::sleep(Duration::from_millis(20));
    }
    address
});

fn http(method: &str, path: &str, body: &[u8]) -> Vec<u8> {
    let headers = format!("Connection: close\r\nContent-Length: {}", body.len());
    [format!("{method} {path} HTTP/1.1\r\nHost: h\r\n{headers}\r\n\r\n").as_bytes(), body].concat()
}

fn connect(address: SocketAddr) -> std::io::Result<TcpStream> {
    let stream = TcpStream::connect(address)?;
    stream.set_read_timeout(Some(PATIENCE))?;
    Ok(stream)
}

fn exchange(request: &[u8]) -> String {
    exchange_with(*SERVER, request).expect("the server answers")
}

fn exchange_with(address: SocketAddr, request: &[u8]) -> std::io::Result<String> {
    let (mut stream, mut reply) = (connect(address)?, Vec::new());
    stream.write_all(request)?;
    stream.read_to_end(&mut reply)?;
    Ok(String::from_utf8_lossy(&reply).into())
}
