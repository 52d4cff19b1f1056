//! Clusters with TLS and API keys. Everything works for callers with the right credentials, and
//! nothing for any other.

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::Command;

use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, Issuer, KeyPair};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use trellis_client::{Access, Client, ErrorCode, Outcome, Point, SearchRequest};
use trellis_security::crypto;

use crate::harness::*;

/// The first bytes of Raft's connections, and of batons'.
const PEER_PREFIXES: [u8; 2] = [0xF7, 0xF8];

fn access(cluster: &Cluster, api_key: Option<&str>) -> Access {
    let ca = Some(cluster.credentials().unwrap().ca.clone());
    Access {
        url: cluster.url(0).to_owned(),
        ca,
        api_key: api_key.map(str::to_owned),
        ..Access::default()
    }
}

fn own_key(cluster: &Cluster) -> &str {
    &cluster.credentials().unwrap().api_key
}

fn tcp(cluster: &Cluster) -> TcpStream {
    let socket = TcpStream::connect(cluster.servers()[0].address()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

/// A connection to the first server, which is shown the certificate in `identity`.
fn tls(cluster: &Cluster, identity: Option<&Path>) -> impl Read + Write + use<> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(&cluster.credentials().unwrap().ca).unwrap()).unwrap();
    let config =
        ClientConfig::builder_with_provider(crypto()).with_safe_default_protocol_versions();
    let config = config.unwrap().with_root_certificates(roots);
    let config = match identity {
        None => config.with_no_client_auth(),
        Some(dir) => {
            let chain = vec![CertificateDer::from_pem_file(dir.join("cert.pem")).unwrap()];
            let key = PrivateKeyDer::from_pem_file(dir.join("key.pem")).unwrap();
            config.with_client_auth_cert(chain, key).unwrap()
        }
    };
    let session = ClientConnection::new(config.into(), "127.0.0.1".try_into().unwrap());
    StreamOwned::new(session.unwrap(), tcp(cluster))
}

/// Sends `bytes`, and returns all that comes back before the server closes the connection.
#[track_caller]
fn exchange(mut connection: impl Read + Write, bytes: &[u8]) -> String {
    let mut reply = Vec::new();
    let ended = connection.write_all(bytes).and_then(|()| connection.read_to_end(&mut reply));
    assert!(!ended.is_err_and(|e| e.kind() == io::ErrorKind::WouldBlock), "it was kept open");
    String::from_utf8_lossy(&reply).into_owned()
}

fn http(connection: impl Read + Write, call: &str, key: &str) -> String {
    let headers = format!("Host: t\r\nConnection: close\r\nAuthorization: Bearer {key}");
    exchange(connection, format!("{call} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes())
}

fn status(connection: impl Read + Write, call: &str, key: &str) -> u16 {
    http(connection, call, key).split(' ').nth(1).unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_write_that_has_waited_in_tls_for_a_paused_server_is_refused() {
    let cluster = Cluster::up_secured(1);
    let key = own_key(&cluster);
    let client = Client::connect(access(&cluster, Some(key))).await.unwrap();
    client.create_collection("c", trellis_client::CollectionSettings::new(2)).await.unwrap();
    let mut connection = tls(&cluster, None);
    // This makes the handshake.
    connection.flush().unwrap();
    cluster.pause(0).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(LONG_PAUSE);
            cluster.resume(0).unwrap();
        });
        assert_eq!(status(connection, "DELETE /v1/collections/c", key), 503);
    });
    client.collection("c").await.unwrap();
}

#[tokio::test]
async fn a_secured_cluster_imports_writes_searches_and_rebuilds() {
    let mut cluster = Cluster::up_secured(4);
    let vectors = Vectors::base(12_000, 16);
    cluster.import("c", &vectors, &[]);
    cluster.kill(3).unwrap();
    fs::remove_dir_all(&cluster.servers()[3].data_dir).unwrap();
    cluster.start().unwrap();

    let client = Client::pinned(access(&cluster, Some(own_key(&cluster)))).await.unwrap();
    let point = Point::new(12_000, vectors.row(0).iter().map(|x| -x).collect());
    assert_eq!(client.upsert("c", vec![point]).await.unwrap()[0].outcome, Outcome::Saved);
    let mut left_the_coordinator = false;
    for id in (0..12_000).step_by(60) {
        let search = SearchRequest::new(vectors.row(id).to_vec());
        let search = SearchRequest { deadline_ms: PATIENT_MS, trace: true, ..search };
        let reply = client.search("c", search).await.unwrap();
        assert_eq!((reply.hits[0].id, reply.partial), (id, false));
        let coordinator = cluster.servers()[0].id;
        left_the_coordinator |= reply.trace.unwrap().servers.iter().any(|&id| id != coordinator);
    }
    assert!(left_the_coordinator);
    let servers = client.cluster().await.unwrap().servers;
    assert!(servers.iter().filter(|server| server.rss_bytes > 0).count() > 1, "{servers:?}");
    assert_eq!(cluster.check("c")["live"], 12_001);
}

#[tokio::test]
async fn leases_are_confirmed_over_udp_and_without_it_where_that_goes_unanswered() {
    let (mut cluster, vectors) = (Cluster::up_secured(3), Vectors::base(100, 4));
    cluster.import("c", &vectors, &[]);
    let search_until = async |cluster: &Cluster, is_done: &dyn Fn() -> bool| {
        let client = Client::pinned(access(cluster, Some(own_key(cluster)))).await.unwrap();
        let (began, mut searches_since) = (std::time::Instant::now(), 0);
        while searches_since < 20 {
            let search = SearchRequest::new(vectors.row(7).to_vec());
            let search = SearchRequest { deadline_ms: PATIENT_MS, ..search };
            let reply = client.search("c", search).await.unwrap();
            assert_eq!((reply.hits[0].id, reply.partial), (7, false));
            assert!(began.elapsed() < PATIENCE, "no datagram has arrived");
            searches_since += u32::from(is_done());
        }
    };
    let log = || fs::read_to_string(cluster.servers()[0].log_path()).unwrap();
    search_until(&cluster, &|| log().contains("leases are confirmed over UDP")).await;

    cluster.down().unwrap();
    let take_port = |at: usize| UdpSocket::bind(cluster.servers()[at].address()).unwrap();
    let taken = [1, 2].map(take_port);
    taken.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
    cluster.start().unwrap();
    search_until(&cluster, &|| taken.iter().any(|socket| socket.peek(&mut [0]).is_ok())).await;
}

#[tokio::test]
async fn a_client_needs_a_key_and_a_write_needs_a_read_write_one() {
    let mut cluster = Cluster::up_secured(1);
    let reader = succeed(trellis(["key", "read-only", "--file"]).arg(cluster.path("keys")));
    let (reader, stranger) = (reader.trim(), &*"0".repeat(32));
    cluster.down().unwrap();
    cluster.start().unwrap();
    let vectors = Vectors::base(100, 4);
    cluster.import("c", &vectors, &[]);

    for key in [None, Some(stranger)] {
        let refusal = Client::connect(access(&cluster, key)).await.err().unwrap();
        assert_eq!(refusal.code, ErrorCode::Unauthenticated);
    }
    let client = Client::connect(access(&cluster, Some(reader))).await.unwrap();
    assert_eq!(client.delete("c", vec![7]).await.unwrap_err().code, ErrorCode::PermissionDenied);
    let mut import = cluster.command("import", "d");
    fail(import.arg(cluster.path("c.fbin")).env("TRELLIS_API_KEY", reader), "is read-only");

    // These calls have no body, so a 400 shows that a POST was authorised.
    for (call, as_stranger, as_reader, as_writer) in [
        ("GET /readyz", 200, 200, 200),
        ("GET /openapi.json", 200, 200, 200),
        ("GET /metrics", 401, 200, 200),
        ("GET /v1/cluster", 401, 200, 200),
        ("GET /v1/slow-log", 401, 200, 200),
        ("POST /v1/collections/c/search", 401, 400, 400),
        ("POST /v1/collections/c/search/batch", 401, 400, 400),
        ("POST /v1/collections/c/upsert", 401, 403, 400),
        ("DELETE /v1/collections/absent", 401, 403, 404),
        ("POST /v1/servers/x/drain", 401, 403, 400),
        ("POST /trellis.v1.Import/Build", 403, 403, 403),
    ] {
        let keys = [stranger, reader, own_key(&cluster)];
        let statuses = keys.map(|key| status(tls(&cluster, None), call, key));
        assert_eq!(statuses, [as_stranger, as_reader, as_writer], "{call}");
    }
    assert_eq!(status(tcp(&cluster), "GET /readyz", ""), 200);
    assert!(http(tcp(&cluster), "GET /v1/cluster", own_key(&cluster)).contains("use https://"));

    let search = SearchRequest::new(vectors.row(7).to_vec());
    let reply = client.search("c", SearchRequest { deadline_ms: PATIENT_MS, ..search }).await;
    assert_eq!(reply.unwrap().hits[0].id, 7);
}

/// A certificate that the cluster's own authority has signed, but not for a server.
fn client_certificate(cluster: &Cluster, name: &str) -> PathBuf {
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "Trellis cluster authority");
    let authority_key = fs::read_to_string(cluster.path("certs/ca-key.pem")).unwrap();
    let issuer = Issuer::new(authority, KeyPair::from_pem(&authority_key).unwrap());
    let mut params = CertificateParams::new([name.to_owned()]).unwrap();
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    let dir = cluster.path("certs");
    let key = KeyPair::generate().unwrap();
    fs::write(dir.join("cert.pem"), params.signed_by(&key, &issuer).unwrap().pem()).unwrap();
    fs::write(dir.join("key.pem"), key.serialize_pem()).unwrap();
    dir
}

#[test]
fn only_a_server_of_the_cluster_may_speak_as_one() {
    let cluster = Cluster::up_secured(1);
    succeed(trellis(["certs", "127.0.0.1", "--dir"]).arg(cluster.path("foreign")));
    let foreign = cluster.path("foreign/127.0.0.1");
    let client = client_certificate(&cluster, "127.0.0.1");
    assert_eq!(status(tls(&cluster, Some(&client)), "GET /v1/cluster", ""), 401);

    for prefix in PEER_PREFIXES {
        exchange(tcp(&cluster), &[prefix]);
        for identity in [None, Some(&*client), Some(&*foreign)] {
            exchange(tls(&cluster, identity), &[prefix]);
        }
    }
    eventually("all eight are counted as refused", || {
        let metrics = http(tls(&cluster, None), "GET /metrics", own_key(&cluster));
        metrics.contains("trellis_refused_connections_total 8\n")
    });

    // With a server's certificate, the same connections get as far as the check of their protocol
    // version.
    succeed(trellis(["certs", "newcomer", "--dir"]).arg(cluster.path("certs")));
    for (prefix, version) in PEER_PREFIXES.into_iter().zip([200, 201]) {
        let greeting = [&[prefix, b'T', b'R', version][..], &[0; 64]].concat();
        eventually("the log names the unknown version", || {
            exchange(tls(&cluster, Some(&cluster.path("certs/newcomer"))), &greeting);
            let log = fs::read_to_string(cluster.servers()[0].log_path()).unwrap();
            log.contains(&format!("it speaks version {version} of the protocol"))
        });
    }
}

#[test]
fn neither_a_wildcard_nor_a_revoked_certificate_is_a_servers() {
    let mut cluster = Cluster::up_secured(1);
    let wildcard = client_certificate(&cluster, "*.trellis.internal");
    succeed(trellis(["certs", "drained", "kept", "--dir"]).arg(cluster.path("certs")));
    let (drained, kept) = (cluster.path("certs/drained"), cluster.path("certs/kept"));
    fs::copy(drained.join("cert.pem"), cluster.path("certs/127.0.0.1/revoked.pem")).unwrap();
    cluster.down().unwrap();
    cluster.start().unwrap();
    let status = |dir: PathBuf| status(tls(&cluster, Some(&dir)), "GET /v1/cluster", "");
    assert_eq!([wildcard, drained, kept].map(status), [401, 401, 200]);
}

#[test]
fn a_drained_servers_certificate_is_revoked_unless_others_have_it() {
    let mut cluster = Cluster::up_secured(5);
    let (shared, own) = (cluster.path("certs/127.0.0.1"), cluster.path("own"));
    // Only the last server starts while the directory has another certificate.
    fs::rename(&shared, cluster.path("aside")).unwrap();
    succeed(trellis(["certs", "127.0.0.1", "--dir"]).arg(cluster.path("certs")));
    cluster.kill(4).unwrap();
    cluster.start().unwrap();
    fs::rename(&shared, &own).unwrap();
    fs::rename(cluster.path("aside"), &shared).unwrap();
    let status = |cluster: &Cluster, dir| status(tls(cluster, Some(dir)), "GET /v1/cluster", "");
    assert_eq!(status(&cluster, &own), 200);

    let mut open = tls(&cluster, Some(&own));
    open.write_all(b"GET /v1/cluster HTTP/1.1\r\nHost: t\r\n\r\n").unwrap();
    for server in &cluster.servers()[3..] {
        let mut drain = trellis(["drain", "--url", cluster.url(0), &server.id.to_string()]);
        drain.env("TRELLIS_CA", cluster.path("certs/ca.pem"));
        succeed(drain.env("TRELLIS_API_KEY", own_key(&cluster)));
    }
    assert!(exchange(open, b"").starts_with("HTTP/1.1 200"));
    assert_eq!([status(&cluster, &own), status(&cluster, &shared)], [401, 200]);
    cluster.kill(0).unwrap();
    cluster.launch(0).unwrap();
    eventually("it listens", || TcpStream::connect(cluster.servers()[0].address()).is_ok());
    eventually("it is revoked after a restart", || status(&cluster, &own) == 401);
}

#[test]
fn a_joiner_on_another_host_is_refused_until_it_has_a_key_of_its_own() {
    let cluster = Cluster::up_secured(1);
    let mut ports = trellis_local::Ports::default();
    let port = ports.consecutive(None, 1).unwrap()[0];
    let join = |identity: &str| {
        let mut command = trellis(["serve", "--memory=256MiB", "--threads=1", "--data=joiner"]);
        command.args(["--keys=keys", "--tls", identity, "--join", cluster.servers()[0].address()]);
        command
            .args([format!("--listen=127.0.0.1:{port}"), format!("--advertise=localhost:{port}")]);
        let log = fs::File::create(cluster.path("joiner.log")).unwrap();
        KillOnDrop(command.current_dir(cluster.path("")).stderr(log).spawn().unwrap())
    };
    let is_member =
        || http(tls(&cluster, None), "GET /v1/cluster", own_key(&cluster)).contains("localhost");
    let joiner = join("certs/127.0.0.1");
    eventually("it is told why it cannot join", || {
        assert!(!is_member());
        fs::read_to_string(cluster.path("joiner.log")).unwrap().contains("has the private key of")
    });
    drop(joiner);
    succeed(trellis(["certs", "localhost", "--dir"]).arg(cluster.path("certs")));
    let _joiner = join("certs/localhost");
    eventually("it has joined", is_member);
}

#[tokio::test]
async fn a_running_clients_searches_follow_each_edit_of_its_key() {
    let cluster = Cluster::up_secured(1);
    let vectors = Vectors::base(100, 4);
    cluster.import("c", &vectors, &[]);
    let (key, others) = ("k".repeat(32), fs::read_to_string(cluster.path("keys")).unwrap());
    // A new call shows when the server has read the file.
    let edit = |line: String, statuses: [u16; 2]| {
        fs::write(cluster.path("keys"), format!("{others}{line}\n")).unwrap();
        let calls = ["GET /v1/collections/c", "POST /v1/collections/c/upsert"];
        let is_read = || calls.map(|call| status(tls(&cluster, None), call, &key)) == statuses;
        eventually("the server has read its keys", is_read);
    };
    edit(format!("write {key} collections=c"), [200, 400]);
    let client = Client::connect(access(&cluster, Some(&key))).await.unwrap();
    let search =
        SearchRequest { deadline_ms: PATIENT_MS, ..SearchRequest::new(vectors.row(7).to_vec()) };
    for (line, statuses, expected) in [
        (format!("write {key} collections=c"), [200, 400], Ok(7)),
        (format!("read-only {key} name=web collections=c,d"), [200, 403], Ok(7)),
        (format!("read-only {key} collections=d"), [403, 403], Err(ErrorCode::PermissionDenied)),
        (String::new(), [401, 401], Err(ErrorCode::Unauthenticated)),
        (format!("read-only {key}"), [200, 403], Ok(7)),
    ] {
        edit(line.clone(), statuses);
        // It takes a few searches to open the streams.
        for _ in 0..20 {
            let reply = client.search("c", search.clone()).await;
            assert_eq!(reply.map(|it| it.hits[0].id).map_err(|it| it.code), expected, "{line}");
        }
    }
}

#[tokio::test]
async fn a_running_client_follows_a_change_of_authority() {
    let mut cluster = Cluster::up_secured(1);
    let client = Client::connect(access(&cluster, Some(own_key(&cluster)))).await.unwrap();
    cluster.down().unwrap();
    fs::remove_dir_all(cluster.path("certs")).unwrap();
    succeed(trellis(["certs", "127.0.0.1", "--dir"]).arg(cluster.path("certs")));
    cluster.start().unwrap();
    let reconnected = async { while client.collections().await.is_err() {} };
    tokio::time::timeout(PATIENCE, reconnected).await.unwrap();
}

#[test]
fn a_certificate_that_will_soon_expire_is_told_of_in_the_log_the_status_and_the_metrics() {
    let mut cluster = Cluster::up_secured(2);
    let get = |cluster: &Cluster, call| http(tls(cluster, None), call, own_key(cluster));
    assert!(!get(&cluster, "GET /v1/cluster").contains("certificate"));
    succeed(trellis(["certs", "127.0.0.1", "--days=20", "--dir"]).arg(cluster.path("certs")));
    cluster.down().unwrap();
    cluster.start().unwrap();
    eventually("the status warns of both servers", || {
        get(&cluster, "GET /v1/cluster").matches("expires in").count() == 2
    });
    assert!(get(&cluster, "GET /metrics").contains("trellis_certificate_expiry_timestamp_seconds"));
    eventually("it is in the log", || {
        fs::read_to_string(cluster.servers()[0].log_path()).unwrap().contains("expires in")
    });
}

#[test]
fn a_client_does_not_trust_a_server_of_another_authority() {
    let cluster = Cluster::up_secured(1);
    succeed(trellis(["certs", "127.0.0.1", "--dir"]).arg(cluster.path("foreign")));
    let mut check = cluster.command("check", "c");
    fail(check.env("TRELLIS_CA", cluster.path("foreign/ca.pem")), "invalid peer certificate");
}

#[test]
fn an_unprotected_server_does_not_listen_beyond_loopback() {
    let dir = scratch_dir();
    let run = |args: &str| -> Command {
        let mut command = trellis(args.split(' '));
        command.current_dir(&dir).env_remove("TRELLIS_INSECURE");
        command
    };
    succeed(&mut run("certs --dir certs host"));
    succeed(&mut run("key read-write --file keys"));
    // With so little memory, a server that got past the check would fail for another reason.
    let serve = |flags| run(&format!("serve --memory 1 --data d --listen 0.0.0.0:0{flags}"));
    fail(&mut serve(""), "--insecure");
    fail(&mut serve(" --tls certs/host"), "--insecure");
    fail(&mut serve(" --keys keys --insecure"), "--keys needs --tls");
    fail(&mut serve(" --insecure"), "--memory must be");
    fs::write(dir.path().join("open.toml"), "insecure = true").unwrap();
    fail(&mut serve(" --config open.toml"), "--memory must be");
    fail(serve(" --config open.toml").env("TRELLIS_INSECURE", "false"), "--insecure");
    fail(&mut serve(" --tls certs/host --keys keys --advertise other:1"), "would not accept");
    fail(&mut serve(" --tls certs/host --keys keys --advertise host:1"), "--memory must be");
}

#[test]
fn a_client_beyond_the_limit_displaces_the_one_that_has_been_idle_longest() {
    let cluster = Cluster::up_with(1, &["--max-connections=2", "--log-json"]);
    let [mut first, second, third] = [(); 3].map(|()| {
        let mut socket = tcp(&cluster);
        socket.write_all(b"HEAD /healthz HTTP/1.1\r\nHost: t\r\n\r\n").unwrap();
        let head = BufReader::new(&socket).lines().map(Result::unwrap);
        assert!(head.take_while(|line| !line.is_empty()).count() > 0);
        socket
    });
    assert_eq!(first.read(&mut [0]).unwrap(), 0);
    assert_eq!([second, third].map(|socket| status(socket, "GET /healthz", "")), [200; 2]);

    eventually("the log names the limit", || {
        let log = fs::read_to_string(cluster.servers()[0].log_path()).unwrap();
        let mut whole = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        whole.any(|line| json(line)["message"].as_str().unwrap().contains("--max-connections"))
    });
}
