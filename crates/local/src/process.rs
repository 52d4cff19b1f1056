//! Looking at, and signalling, a server's process when all that is known is a recorded pid.
//!
//! The pid may be days old, and reused by another process since. So it is trusted only while the
//! process's command line is `serve --data` with this server's data directory, or with an earlier
//! name of the directory that it has open.

use std::fs;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

use crate::LocalServer;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessState {
    Running,
    Paused,
    /// The process has released its memory, and so has no command line, but may still hold its port
    /// and its files.
    Exiting,
    Gone,
}

pub fn state(server: &LocalServer) -> ProcessState {
    let read = |file| fs::read(format!("/proc/{}/{file}", server.pid)).unwrap_or_default();
    let (command, status) = (read("cmdline"), read("status"));
    let status = String::from_utf8_lossy(&status);
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or("").trim();

    let expected = [b"serve", &b"--data"[..], server.data_dir.as_os_str().as_bytes()];
    let words = || command.split(|&byte| byte == 0).skip(1);
    let is_renamed = || {
        words().take(2).eq(expected[..2].iter().copied())
            && has_opened_data_dir(server) == Some(true)
    };
    if words().take(expected.len()).eq(expected) || is_renamed() {
        let is_paused = field("State:").starts_with('T');
        return if is_paused { ProcessState::Paused } else { ProcessState::Running };
    }
    let only_awaits_reaping = field("State:").starts_with('Z') && field("Threads:") == "1";
    if command.is_empty() && is_user_process(&read("stat")) && !only_awaits_reaping {
        ProcessState::Exiting
    } else {
        ProcessState::Gone
    }
}

/// Whether this `/proc/PID/stat` is of a process that exists and is no kernel thread, which never has
/// a command line. The name tells nothing, since the binary may have any.
fn is_user_process(stat: &[u8]) -> bool {
    const PF_KTHREAD: u64 = 0x0020_0000;
    let stat = String::from_utf8_lossy(stat);
    let flags = stat.rsplit_once(')').and_then(|(_, fields)| fields.split_whitespace().nth(6));
    flags.and_then(|flags| flags.parse::<u64>().ok()).is_some_and(|flags| flags & PF_KTHREAD == 0)
}

/// Whether the process holds the server's data directory, or `None` if this user may not know.
pub fn has_opened_data_dir(server: &LocalServer) -> Option<bool> {
    let Ok(data_dir) = server.data_dir.canonicalize() else { return Some(false) };
    match fs::read_dir(format!("/proc/{}/fd", server.pid)) {
        Ok(open) => {
            let mut paths = open.flatten().filter_map(|entry| fs::read_link(entry.path()).ok());
            Some(paths.any(|path| path == data_dir))
        }
        Err(error) => (error.kind() == std::io::ErrorKind::NotFound).then_some(false),
    }
}

/// Sends a signal to the server's process. Does nothing if the process is exiting or gone.
pub fn signal(server: &LocalServer, signal: Signal) -> Result<()> {
    if matches!(state(server), ProcessState::Exiting | ProcessState::Gone) {
        return Ok(());
    }
    let pid = i32::try_from(server.pid).ok().and_then(Pid::from_raw).context("not a pid")?;
    match kill_process(pid, signal) {
        Ok(()) | Err(Errno::SRCH) => Ok(()),
        Err(error) => Err(error).with_context(|| format!("cannot signal process {}", server.pid)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pid_that_now_belongs_to_another_program_is_left_alone() {
        let pid = std::process::id();
        let stale = LocalServer {
            id: 1,
            pid,
            url: String::new(),
            data_dir: "/data/1".into(),
            drained: false,
        };
        assert_eq!(state(&stale), ProcessState::Gone);
        signal(&stale, Signal::KILL).unwrap();
    }

    #[test]
    fn a_process_whose_last_thread_has_yet_to_end_is_exiting_whatever_its_name() {
        // The main thread ends alone, and the other once its input is closed.
        let script = "import ctypes, os, threading; \
            threading.Thread(target=lambda: (os.read(0, 1), os._exit(0))).start(); \
            ctypes.CDLL(None).pthread_exit(None)";
        let mut python = std::process::Command::new("python3");
        let mut child =
            python.args(["-c", script]).stdin(std::process::Stdio::piped()).spawn().unwrap();
        let pid = child.id();
        while !fs::read_to_string(format!("/proc/{pid}/status")).unwrap().contains("State:\tZ") {
            std::thread::yield_now();
        }
        let data_dir = "/data/1".into();
        let server = LocalServer { id: 1, pid, url: String::new(), data_dir, drained: false };
        assert_eq!(state(&server), ProcessState::Exiting);
        child.wait().unwrap();
        assert_eq!(state(&server), ProcessState::Gone);
        assert!(!is_user_process(b"2 (kthreadd) S 0 0 0 0 -1 2129984 0 0"));
    }
}
