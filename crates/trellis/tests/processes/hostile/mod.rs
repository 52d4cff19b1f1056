//! Clients that try to take a server down, and web pages that try to use one. This file has the
//! server that they attack, and the means to speak to it without a well-behaved library.

mod browsers;
mod lookups;
mod memory;
mod names;
mod payloads;
mod shedding;
mod signals;
mod sockets;
mod strangers;

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use tempfile::TempDir;

use crate::harness::{BINARY, Http, PATIENCE, eventually, hit_ids, scratch_dir, succeed, trellis};
use crate::peaks::peak_mib_of;

const MEMORY_MIB: u64 = 600;

/// One server with 1,024 descriptors.
struct Target {
    process: Child,
    address: String,
    dir: Arc<TempDir>,
}

impl Target {
    /// Starts a server with a collection `c`, which has the point 1 at (1, 0).
    fn start(flags: &[&str]) -> Self {
        let target = Self::listening(flags);
        eventually("it is ready", || target.http().get("/readyz").status == 200);
        target.http().create("c", json!({"dim": 2})).ok();
        target.http().save("c", [(1, &[1.0, 0.0][..])]);
        target
    }

    fn listening(flags: &[&str]) -> Self {
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
        let dir = scratch_dir();
        succeed(trellis(["init", "--data", "data"]).current_dir(&dir));
        Self::serve(Arc::new(dir), "127.0.0.1:0", flags)
    }

    fn restart(self, flags: &[&str]) -> Self {
        let (dir, address) = (self.dir.clone(), self.address.clone());
        drop(self);
        let target = Self::serve(dir, &address, &[flags, &["--alone"]].concat());
        eventually("it is ready", || target.http().get("/readyz").status == 200);
        target
    }

    fn serve(dir: Arc<TempDir>, address: &str, flags: &[&str]) -> Self {
        let serve = format!("serve --listen {address} --threads 2 --data data --exit-with-stdin");
        let script = format!(r#"ulimit -c 0; ulimit -n 1024; exec "$0" {serve} "$@""#);
        let mut command = Command::new("sh");
        command.args(["-c", &script, BINARY]).args(flags);
        command.env("TRELLIS_MEMORY", format!("{MEMORY_MIB}MiB"));
        let log = File::create(dir.path().join("log")).unwrap();
        let process =
            command.current_dir(dir.path()).stdin(Stdio::piped()).stderr(log).spawn().unwrap();
        let mut target = Self { process, address: String::new(), dir };
        eventually("it listens", || target.log().contains("memory_mib"));
        let log = target.log();
        target.address = log.split_once(" endpoint=").unwrap().1.split(' ').next().unwrap().into();
        target
    }

    fn log(&self) -> String {
        fs::read_to_string(self.dir.path().join("log")).unwrap()
    }

    fn peak_mib(&self) -> u64 {
        peak_mib_of(self.process.id())
    }

    /// A client with no connection yet.
    fn http(&self) -> Http {
        Http::new(&format!("http://{}", self.address))
    }

    /// Connects, and sends as much of `bytes` as the server takes before it hangs up.
    fn send(&self, bytes: &[u8]) -> TcpStream {
        let mut socket = TcpStream::connect(&self.address).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.set_write_timeout(Some(PATIENCE)).unwrap();
        socket.write_all(bytes).ok();
        socket
    }

    /// Asserts that a new client can check the server's health, write, and search.
    #[track_caller]
    fn serves_a_newcomer(&self) {
        self.http().get("/healthz").ok();
        self.http().save("c", [(2, &[0.0, 5.0][..])]);
        assert_eq!(hit_ids(&self.http().search("c", &[1.0, 0.0], 1)), [1]);
    }
}

impl Drop for Target {
    fn drop(&mut self) {
        self.process.kill().ok();
        self.process.wait().ok();
        if std::thread::panicking() {
            eprintln!("--- the server's log\n{}", self.log());
        }
    }
}

/// Reads the status of an HTTP/1.1 reply, and no more of it. It is 0 if the server hangs up instead.
fn status_of(mut socket: &TcpStream) -> u16 {
    let mut line = [0; 12];
    socket
        .read_exact(&mut line)
        .map_or(0, |()| str::from_utf8(&line[9..]).unwrap().parse().unwrap())
}

fn post(path: &str, body: &str) -> Vec<u8> {
    let length = body.len();
    format!("POST /v1/collections/{path} HTTP/1.1\r\nContent-Length: {length}\r\n\r\n{body}").into()
}
