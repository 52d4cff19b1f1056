//! Requests that would take many times the server's memory, if it took them all at once.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread::scope;
use std::time::Instant;

use futures::future::join_all;
use futures::{TryStreamExt, stream};
use serde_json::json;
use trellis_api::proto::trellis_client::TrellisClient;
use trellis_api::{Error, ErrorCode, proto};

use super::{MEMORY_MIB, Target, post, status_of};
use crate::harness::{PATIENCE, PATIENT_MS, Vectors, eventually, succeed, trellis};
use crate::peaks::assert_within;

const CLIENTS: usize = 48;
const BODY_BYTES: usize = 30 << 20;

impl Target {
    #[track_caller]
    fn has_kept_its_budget(&self) {
        assert_within(self.peak_mib(), MEMORY_MIB);
        self.serves_a_newcomer();
    }

    /// While memory is short, the server hangs up on a client that moves under a MiB a second, as
    /// any may on a busy host. Asserts that it has done so, and that there is time to try again.
    #[track_caller]
    fn has_closed_a_slow_client(&self, began: Instant) {
        eventually("it says why it hung up", || {
            self.log().contains("it was slow, and held memory")
        });
        assert!(began.elapsed() < PATIENCE, "it keeps hanging up");
    }

    /// Sends a request until it is answered, and returns the status.
    fn answer_to(&self, request: &[u8]) -> u16 {
        let began = Instant::now();
        loop {
            match status_of(&self.send(request)) {
                0 => self.has_closed_a_slow_client(began),
                status => return status,
            }
        }
    }

    /// Makes a gRPC call until it succeeds, or the server itself refuses it.
    async fn grpc_answer<T>(&self, call: impl AsyncFn() -> tonic::Result<T>) -> Result<T, Error> {
        let began = Instant::now();
        loop {
            match call().await.map_err(|status| Error::sent_by_server(&status)) {
                Ok(reply) => return Ok(reply),
                Err(Some(error)) => return Err(error),
                Err(None) => self.has_closed_a_slow_client(began),
            }
        }
    }

    /// Has many clients send the same request at once. Returns the statuses.
    fn crowd(&self, request: &[u8]) -> Vec<u16> {
        scope(|scope| {
            let clients = [(); CLIENTS].map(|()| scope.spawn(|| self.answer_to(request)));
            self.serves_a_newcomer();
            clients.map(|client| client.join().unwrap()).into()
        })
    }

    /// Makes a collection `ballast`.
    fn import_ballast(&self, rows: usize) {
        let file = self.dir.path().join("ballast.fbin");
        std::fs::write(&file, Vectors { dim: 1, values: vec![1.0; rows] }.fbin()).unwrap();
        let url = format!("http://{}", self.address);
        succeed(trellis(["import", "--url", &url, "--collection", "ballast"]).arg(file));
    }

    /// Makes a collection `lists`, whose points have the same numbers in a field and in a sparse vector.
    fn save_lists(&self, count: u32, list_of: impl Fn(u32) -> Vec<u32>) {
        let settings =
            json!({"dim": 2, "fields": {"n": "integer"}, "sparse_vectors": {"terms": {}}});
        self.http().create("lists", settings).ok();
        let point = |&id: &u32| {
            let list = list_of(id);
            let terms = json!({"indices": list, "values": vec![id + 1; list.len()]});
            json!({"id": id, "vector": [id, 0], "payload": {"n": list}, "vectors": {"terms": terms}})
        };
        for ids in Vec::from_iter(0..count).chunks(50) {
            let points = json!({"points": Vec::from_iter(ids.iter().map(point))});
            let reply = self.http().post("lists", "upsert", points).ok();
            assert!(reply["results"].as_array().unwrap().iter().all(|it| it["outcome"] == "saved"));
        }
    }

    /// Fills the server, and restarts it with 20 MiB more than it takes. Returns that budget too.
    ///
    /// Its size is measured, since a quarter is the program's pages, which vary with the build and the kernel.
    fn crowded(self) -> (Self, u64) {
        self.import_ballast(760_000);
        let mut target = self.restart(&["--memory=128MiB"]);
        assert_within(target.peak_mib(), 128);
        // One start may take 3 MiB more than the last, so the size is measured again at the final budget.
        loop {
            let budget_mib = (target.peak_mib() + 20).max(128);
            target = target.restart(&[&format!("--memory={budget_mib}MiB")]);
            assert_within(target.peak_mib(), 128);
            println!("crowded: {} of {budget_mib} MiB", target.peak_mib());
            if target.peak_mib() + 20 <= budget_mib {
                return (target, budget_mib);
            }
        }
    }

    /// Makes a collection `wide`. Returns a get whose reply is over 30 MB, though it is tiny itself.
    fn large_get(&self) -> String {
        self.http().create("wide", json!({"dim": 4096})).ok();
        self.http().save("wide", [(1, &[-1.234_567_9e-20; 4096][..])]);
        json!({"ids": vec![1; 600]}).to_string()
    }
}

/// Each zero takes two bytes to send, and four to hold.
fn zeros() -> String {
    "0,".repeat(BODY_BYTES / 2) + "0"
}

fn chunked_upsert(body: &str) -> Vec<u8> {
    let head = "POST /v1/collections/c/upsert HTTP/1.1\r\nTransfer-Encoding: chunked";
    format!("{head}\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n", body.len()).into()
}

#[test]
fn huge_searches_are_refused_without_being_held() {
    let target = Target::start(&[]);
    let statuses = target.crowd(&post("c/search", &format!(r#"{{"vector": [{}]}}"#, zeros())));
    target.has_kept_its_budget();
    assert_eq!(statuses, [413; CLIENTS]);
}

#[test]
fn huge_uploads_take_turns_or_are_told_to_try_again_even_if_they_give_no_length() {
    let target = Target::start(&[]);
    let body = format!(r#"{{"points": [{{"id": 1, "vector": [{}]}}]}}"#, zeros());
    let statuses = target.crowd(&chunked_upsert(&body));
    target.has_kept_its_budget();
    // A 400, for the vector's length, shows that a request was parsed.
    assert!(statuses.contains(&400) && statuses.iter().all(|s| [400, 429].contains(s)));
}

#[test]
fn stalled_uploads_keep_out_neither_searches_nor_another_large_upload() {
    let target = Target::start(&[]);
    let upload = post("c/upsert", &format!(r#"{{"points": []{}}}"#, " ".repeat(BODY_BYTES)));
    let _stalled = [(); 3].map(|()| target.send(&upload[..100_000]));
    target.serves_a_newcomer();
    assert_eq!(target.answer_to(&upload), 200);
}

#[test]
fn large_replies_that_nobody_reads_are_counted() {
    let target = Target::start(&[]);
    let get = post("wide/get", &target.large_get());
    let unread = [(); CLIENTS].map(|()| target.send(&get));
    let statuses = unread.each_ref().map(status_of);
    target.has_kept_its_budget();
    assert!(statuses.contains(&200) && statuses.iter().all(|s| [200, 429].contains(s)));
    eventually("a client that reads is served", || status_of(&target.send(&get)) == 200);
}

#[test]
fn the_largest_get_stays_within_the_budget_though_its_json_is_four_times_as_large() {
    let target = Target::start(&["--memory=160MiB"]);
    target.large_get();
    let body = json!({"ids": vec![1; 2048]}).to_string();
    // HTTP/1.0 has no chunks, so the body is all that follows the headers.
    let head = format!("POST /v1/collections/wide/get HTTP/1.0\r\nContent-Length: {}", body.len());
    let mut reply = String::new();
    target.send(format!("{head}\r\n\r\n{body}").as_bytes()).read_to_string(&mut reply).unwrap();
    assert_within(target.peak_mib(), 160);

    let one = target.http().post("wide", "get", json!({"ids": [1]})).ok();
    let one: proto::GetReply = serde_json::from_value(one).unwrap();
    let all: proto::GetReply =
        serde_json::from_str(reply.split_once("\r\n\r\n").unwrap().1).unwrap();
    assert!(all == proto::GetReply { points: vec![one.points[0].clone(); 2048], partial: None });
}

async fn grpc_client(target: &Target) -> TrellisClient<tonic::transport::Channel> {
    let client = TrellisClient::connect(format!("http://{}", target.address)).await.unwrap();
    client.max_decoding_message_size(usize::MAX)
}

/// 84 MiB have room for the 32 MiB of vectors, but not for a copy of them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_largest_get_holds_its_vectors_only_once() {
    let target = Target::start(&["--memory=128MiB"]);
    target.large_get();
    let get = async |ids: &[u64]| {
        let request = proto::IdsRequest {
            collection: "wide".into(),
            ids: ids.to_vec(),
            ..Default::default()
        };
        grpc_client(&target).await.get(request).await.map(tonic::Response::into_inner)
    };
    let ids = [&[7], &[1; 2047][..]].concat();
    let all = target.grpc_answer(async || get(&ids).await).await.unwrap();
    assert_within(target.peak_mib(), 84);
    let one = get(&[1]).await.unwrap().points.remove(0);
    assert!(all == proto::GetReply { points: vec![one; 2047], partial: None });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_largest_requests_are_refused_by_a_server_that_has_no_room_for_them() {
    let target = Target::start(&[]);
    target.large_get();
    let (target, budget_mib) = target.crowded();
    let smaller_get = post("wide/get", &json!({"ids": vec![1; 400]}).to_string());
    let ids =
        proto::IdsRequest { collection: "wide".into(), ids: vec![1; 2048], ..Default::default() };
    let zeros = format!(r#"{{"points": [{{"id": 1, "vector": [{}]}}]}}"#, zeros());
    for request in
        [post("wide/get", &json!({"ids": ids.ids}).to_string()), post("c/upsert", &zeros)]
    {
        assert_eq!(target.answer_to(&request), 429);
    }
    let points = Vec::from_iter((0..2000).map(|id| proto::Point::new(id, vec![1.0; 4096])));
    let points = proto::UpsertRequest { collection: "wide".into(), points, ..Default::default() };
    let get = async || grpc_client(&target).await.get(ids.clone()).await.map(drop);
    let upsert = async || grpc_client(&target).await.upsert(points.clone()).await.map(drop);
    for refusal in [target.grpc_answer(get).await, target.grpc_answer(upsert).await] {
        let Error { code, message, .. } = refusal.unwrap_err();
        assert!(code == ErrorCode::Overloaded && message.contains("smaller batches"), "{message}");
    }
    assert_within(target.peak_mib(), budget_mib);
    eventually("a smaller get is served", || status_of(&target.send(&smaller_get)) == 200);
}

/// So a full server still takes its clients' ordinary batches, at the price of a brief peak.
#[test]
fn a_batch_of_under_6_mib_is_let_in_by_a_server_that_refuses_larger_ones() {
    let target = Target::start(&[]);
    target.large_get();
    let (target, _) = target.crowded();
    let answer_to_batch = |count: u64| {
        let points =
            Vec::from_iter((0..count).map(|id| json!({"id": id, "vector": vec![1; 4096]})));
        target.answer_to(&post("wide/upsert", &json!({"points": points}).to_string()))
    };
    assert_eq!(answer_to_batch(1500), 429);
    assert_eq!(answer_to_batch(350), 200);
}

#[test]
fn a_modest_upload_that_gives_no_length_needs_no_room_for_the_largest() {
    let (target, _) = Target::start(&[]).crowded();
    let body = format!(r#"{{"points": []{}}}"#, " ".repeat(2 << 20));
    assert_eq!(target.answer_to(&chunked_upsert(&body)), 200);
}

#[test]
fn a_server_with_little_memory_takes_an_import_one_batch_at_a_time() {
    let target = Target::start(&["--memory=128MiB"]);
    let file = target.dir.path().join("rows.fbin");
    std::fs::write(&file, Vectors::base(30_000, 96).fbin()).unwrap();
    let url = format!("http://{}", target.address);
    succeed(trellis(["import", "--url", &url, "--collection", "rows"]).arg(file));
    assert_eq!(target.http().describe("rows").ok()["count"], 30_000);
}

/// The columns cannot hold such lists, so the payloads are read. Each call's keys would take 5 MB or more.
#[test]
fn facets_orders_and_sparse_searches_of_long_lists_keep_no_key_that_they_have_read() {
    let target = Target::start(&["--memory=160MiB"]);
    target.save_lists(300, |id| (id..id + 1000).collect());
    let all_terms = json!({"using": "terms", "indices": Vec::from_iter(0..1000), "vector": vec![1; 1000], "k": 1});
    for (call, mut body, pointer, expected) in [
        (
            "facet",
            json!({"field": "n", "limit": 1}),
            "/values/0",
            json!({"value": 299, "count": 300}),
        ),
        (
            "scroll",
            json!({"order_by": "n", "descending": true, "limit": 1}),
            "/points/0/id",
            json!(299),
        ),
        ("search", all_terms, "/hits/0/id", json!(299)),
    ] {
        body["deadline_ms"] = PATIENT_MS.into();
        let statuses = target.crowd(&post(&format!("lists/{call}"), &body.to_string()));
        assert_within(target.peak_mib(), 160);
        assert!(
            statuses.contains(&200) && statuses.iter().all(|s| [200, 429].contains(s)),
            "{statuses:?}"
        );
        assert_eq!(target.http().post("lists", call, body).ok().pointer(pointer), Some(&expected));
    }
}

#[test]
fn a_full_server_makes_small_scans_and_refuses_large_ones_until_it_has_room() {
    let target = Target::start(&[]);
    target.save_lists(400, |id| (250 * id..250 * (id + 1)).collect());
    target.import_ballast(1_100_000);
    let target = target.restart(&["--memory=128MiB"]);
    assert!(target.peak_mib() > 128, "it has room, at {} MiB", target.peak_mib());
    let facet = |end: u32| {
        let filter = json!({"must": {"key": "n", "range": {"lt": end}}});
        target.http().post("lists", "facet", json!({"field": "n", "filter": filter, "limit": 1}))
    };
    let first = json!([{"value": 0, "count": 1}]);
    eventually("it makes a small scan", || facet(1000).status == 200);
    assert_eq!(facet(1000).ok()["values"], first);
    facet(100_000).fails(429, "raise --memory");
    target.http().send("DELETE", "/v1/collections/ballast", "").ok();
    eventually("it has room again", || facet(100_000).status == 200);
    assert_eq!(facet(100_000).ok()["values"], first);
}

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

pub fn http2_frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// Opens an HTTP/2 connection that lets the server send nothing, and posts `body` on many streams.
fn http2_posts(target: &Target, path: &str, body: &[u8], streams: u32) -> TcpStream {
    let no_window = http2_frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]);
    let mut socket = target.send(&[PREFACE, &no_window].concat());
    // In HPACK: POST, http, and a literal path.
    let headers = [&[0x83, 0x86, 4, path.len() as u8], path.as_bytes()].concat();
    for stream in (1..2 * streams).step_by(2) {
        let frames = [http2_frame(1, 4, stream, &headers), http2_frame(0, 1, stream, body)];
        socket.write_all(&frames.concat()).ok();
    }
    socket
}

/// Reads until each stream has had the head of its reply, or the server has hung up.
fn await_http2_replies(mut socket: &TcpStream, mut streams: u32) {
    let mut head = [0; 9];
    while streams > 0 && socket.read_exact(&mut head).is_ok() {
        let length = u32::from_be_bytes([0, head[0], head[1], head[2]]);
        socket.read_exact(&mut vec![0; length as usize]).ok();
        streams -= u32::from(head[3] == 1);
    }
}

#[test]
fn many_http2_streams_with_no_window_are_counted() {
    let target = Target::start(&[]);
    let (get, streams) = (target.large_get(), CLIENTS as u32);
    let socket = http2_posts(&target, "/v1/collections/wide/get", get.as_bytes(), streams);
    await_http2_replies(&socket, streams);
    target.has_kept_its_budget();
    eventually("a client that reads is served", || {
        status_of(&target.send(&post("wide/get", &get))) == 200
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn grpc_messages_are_counted_at_their_decoded_size() {
    let target = Target::start(&[]);
    let connect = async || TrellisClient::connect(format!("http://{}", target.address)).await;
    let code = |status: tonic::Status| Error::sent_by_server(&status).map(|error| error.code);

    // An empty search takes two bytes to send, and 64 to hold.
    let empties = |_| async {
        let searches = vec![proto::TaggedSearch::default(); 1 << 20];
        let batch = proto::SearchBatch { collection: "c".into(), searches };
        let answers = connect().await.unwrap().search_stream(stream::iter([batch])).await?;
        answers.into_inner().try_next().await
    };
    for outcome in join_all((0..4).map(empties)).await {
        assert_eq!(code(outcome.unwrap_err()), Some(ErrorCode::InvalidArgument));
    }

    let rows = proto::RowBatch::new(Vec::new(), vec![0; BODY_BYTES].into());
    let upload = async || {
        let url = format!("http://{}", target.address);
        let mut stub = proto::import_client::ImportClient::connect(url).await.unwrap();
        stub.send_rows(proto::SendRowsRequest { import: 9, round: 0, rows: Some(rows.clone()) })
            .await
    };
    let outcomes = join_all((0..CLIENTS).map(|_| target.grpc_answer(&upload))).await;
    target.has_kept_its_budget();
    for outcome in outcomes {
        let code = outcome.unwrap_err().code;
        assert!(matches!(code, ErrorCode::Overloaded | ErrorCode::Unavailable), "{code:?}");
    }

    let deadline_ms = Some(PATIENT_MS);
    let (collection, vector) = ("c".into(), vec![1.0, 0.0]);
    let search = proto::SearchRequest { collection, vector, deadline_ms, ..Default::default() };
    assert_eq!(connect().await.unwrap().search(search).await.unwrap().get_ref().hits[0].id, 1);
}

fn grpc_upsert(content_type: &str, messages: &[&[u8]]) -> Vec<u8> {
    let framed =
        |message: &&[u8]| [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat();
    let body: Vec<u8> = messages.iter().flat_map(framed).collect();
    let headers = format!("Content-Type: {content_type}\r\nContent-Length: {}", body.len());
    [format!("POST /trellis.v1.Trellis/Upsert HTTP/1.1\r\n{headers}\r\n\r\n").into(), body].concat()
}

#[test]
fn a_false_content_type_or_a_second_message_does_not_escape_the_count_of_fields() {
    let target = Target::start(&["--memory=256MiB"]);
    let empty_points = [0x12, 0].repeat(BODY_BYTES / 2);
    for request in [
        grpc_upsert("text/plain", &[&empty_points]),
        grpc_upsert("application/grpc", &[b"\x0a\x01c", &empty_points]),
    ] {
        status_of(&target.send(&request));
        assert_within(target.peak_mib(), 256);
    }
}

#[test]
fn bursts_of_calls_whose_clients_hang_up_or_fall_idle_stay_within_the_budget() {
    let target = Target::start(&["--memory=128MiB"]);
    let path = "/v1/cluster";
    // In HPACK: GET, http, a literal path, and then headers of one byte each.
    let headers = [&[0x82, 0x86, 4, path.len() as u8], path.as_bytes(), &[0x90; 40]].concat();
    let calls = (0..1000).flat_map(|number| http2_frame(1, 5, 2 * number + 1, &headers));
    let burst = [PREFACE, &http2_frame(4, 0, 0, &[]), &Vec::from_iter(calls)].concat();
    let idle: Vec<_> = (0..200).map(|_| (drop(target.send(&burst)), target.send(&burst))).collect();
    idle.iter().for_each(|(_, socket)| await_http2_replies(socket, 1));
    drop(idle);
    eventually("it has room again", || {
        status_of(&target.send(b"GET /v1/cluster HTTP/1.1\r\n\r\n")) == 200
    });
    assert_within(target.peak_mib(), 128);
}

#[test]
fn headers_that_are_far_larger_in_memory_stay_within_the_budget() {
    let target = Target::start(&["--memory=128MiB"]);
    // In HPACK: GET, http, the path `/`, and then as many headers of one byte as fit.
    let headers = [&[0x82, 0x86, 0x84][..], &[0x90; 250]].concat();
    let calls = (0..1000).flat_map(|number| http2_frame(1, 5, 2 * number + 1, &headers));
    let no_window = http2_frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]);
    let burst = [PREFACE, &no_window, &Vec::from_iter(calls)].concat();
    let sockets: Vec<_> = (0..250).map(|_| target.send(&burst)).collect();
    sockets.iter().for_each(|socket| await_http2_replies(socket, 1));
    assert_within(target.peak_mib(), 128);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn imports_that_wait_for_memory_at_once_all_get_it_in_turn() {
    let target = Target::start(&["--memory=128MiB"]);
    // The server reads the whole of this message before it finds that it comes out of turn.
    let rows = proto::RowBatch { vectors: vec![0; 4 << 20].into(), ..Default::default() };
    let step = proto::ImportStep { step: Some(proto::import_step::Step::Sample(rows)) };
    let import = async || {
        let url = format!("http://{}", target.address);
        let mut stub = proto::import_client::ImportClient::connect(url).await.unwrap();
        let steps = futures::StreamExt::chain(stream::iter([step.clone()]), stream::pending());
        stub.run(steps).await?.into_inner().message().await
    };
    for outcome in join_all((0..16).map(|_| target.grpc_answer(&import))).await {
        let error = outcome.unwrap_err();
        assert!(error.message.contains("out of turn"), "{error}");
    }
}
