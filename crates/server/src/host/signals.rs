//! What signals do to a server. Only SIGKILL ends it without a line in its log.

use std::io;

use futures::stream::{self, Stream, StreamExt};
use libc::c_int;
use tokio::signal::unix::{SignalKind, signal};

/// These begin an orderly shutdown.
const STOPPING: [(c_int, &str); 5] = [
    (libc::SIGTERM, "SIGTERM"),
    (libc::SIGINT, "SIGINT"),
    (libc::SIGQUIT, "SIGQUIT"),
    (libc::SIGXCPU, "SIGXCPU"),
    (libc::SIGPWR, "SIGPWR"),
];

/// These would end the process by default, but mean nothing to a server. Neither do the real-time
/// signals. SIGHUP comes from a terminal that has closed, or from a tool that rotates logs.
const IGNORED: [(c_int, &str); 9] = [
    (libc::SIGHUP, "SIGHUP"),
    (libc::SIGUSR1, "SIGUSR1"),
    (libc::SIGUSR2, "SIGUSR2"),
    (libc::SIGALRM, "SIGALRM"),
    (libc::SIGVTALRM, "SIGVTALRM"),
    (libc::SIGPROF, "SIGPROF"),
    (libc::SIGIO, "SIGIO"),
    (libc::SIGXFSZ, "SIGXFSZ"),
    (libc::SIGSTKFLT, "SIGSTKFLT"),
];

/// The process cannot go on after one of these.
const FATAL: [(c_int, &str); 7] = [
    (libc::SIGABRT, "SIGABRT"),
    (libc::SIGSEGV, "SIGSEGV"),
    (libc::SIGBUS, "SIGBUS"),
    (libc::SIGILL, "SIGILL"),
    (libc::SIGFPE, "SIGFPE"),
    (libc::SIGSYS, "SIGSYS"),
    (libc::SIGTRAP, "SIGTRAP"),
];

/// Installs handlers for the signals that are not fatal. The stream yields the name of each signal
/// that asks the server to stop. While it is polled, it also logs the ignored signals.
pub fn listen() -> io::Result<impl Stream<Item = &'static str> + Unpin> {
    let real_time = (libc::SIGRTMIN()..=libc::SIGRTMAX()).map(|number| (number, "SIGRT"));
    let mut streams = Vec::new();
    for (number, name) in STOPPING.into_iter().chain(IGNORED).chain(real_time) {
        let mut signal = signal(SignalKind::from_raw(number))?;
        streams.push(stream::poll_fn(move |cx| signal.poll_recv(cx)).map(move |()| (number, name)));
    }
    Ok(stream::select_all(streams).filter_map(|received @ (_, name)| {
        let stops = STOPPING.contains(&received);
        if !stops {
            tracing::info!("ignoring {name}; SIGTERM stops the server");
        }
        std::future::ready(stops.then_some(name))
    }))
}

/// Has the process write a line to standard error before a crash ends it. This replaces any other
/// handlers, so it is for a program that only runs a server.
pub fn log_fatal_signals() -> io::Result<()> {
    FATAL.into_iter().try_for_each(|(number, _)| log_before_dying(number))
}

fn log_before_dying(number: c_int) -> io::Result<()> {
    // SAFETY: all zeroes is a valid `sigaction`, and the handler is async-signal-safe.
    let result = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = log_and_die as extern "C" fn(c_int) as usize;
        // The alternate stack lets the handler run after a stack overflow too.
        action.sa_flags = libc::SA_RESETHAND | libc::SA_ONSTACK;
        libc::sigaction(number, &action, std::ptr::null_mut())
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// A signal handler may neither lock nor allocate, so this bypasses the logger. Its line is JSON,
/// which suits either format of the log.
extern "C" fn log_and_die(number: c_int) {
    let name = FATAL.iter().find(|fatal| fatal.0 == number).map_or("a signal", |fatal| fatal.1);
    for part in [r#"{"level":"ERROR","message":"killed by "#, name, "\"}\n"] {
        // SAFETY: the pointer and the length are those of a string.
        unsafe { libc::write(libc::STDERR_FILENO, part.as_ptr().cast(), part.len()) };
    }
    // The kernel drops such a signal for a container's first process.
    if std::process::id() == 1 {
        // SAFETY: `_exit` takes no pointer, and is async-signal-safe.
        unsafe { libc::_exit(128 + number) };
    }
    // SAFETY: `raise` takes no pointer. The default action is back, and runs when this returns.
    unsafe { libc::raise(number) };
}
