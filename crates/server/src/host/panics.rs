//! What a panic ends.
//!
//! It aborts the process, since a server that had lost one thread would still look alive to its peers. But
//! work that changes no replica fails alone: a request that met a bug would meet it on each server in turn.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::task::Poll;

use trellis_api::{Error, Result};
use trellis_types::misfit;

pub fn abort_unless_contained() {
    misfit::CONTAINS_REQUESTS.store(true, Ordering::Relaxed);
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !misfit::is_contained() {
            std::process::abort();
        }
    }));
}

/// Turns a panic in one request's work into an error.
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T> {
    misfit::contain_request(work)
        .ok_or_else(|| Error::internal("this request met a bug, which is in the server's log"))
}

/// The same for a future.
pub async fn contained<T>(work: impl Future<Output = T>) -> Result<T> {
    let mut work = pin!(work);
    poll_fn(|context| match contain(|| work.as_mut().poll(context)) {
        Ok(polled) => polled.map(Ok),
        Err(error) => Poll::Ready(Err(error)),
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    /// The hook is the whole process's, so the test runs a copy of itself.
    #[tokio::test]
    async fn a_panic_in_a_request_fails_only_that_and_any_other_aborts() {
        const IS_COPY: &str = "TRELLIS_TEST_IS_COPY";
        if std::env::var_os(IS_COPY).is_some() {
            let no_core = rustix::process::Rlimit { current: Some(0), maximum: Some(0) };
            rustix::process::setrlimit(rustix::process::Resource::Core, no_core).unwrap();
            abort_unless_contained();
            let request = async {
                tokio::task::yield_now().await;
                panic!("in a request")
            };
            println!("{}", contained::<()>(request).await.unwrap_err());
            panic!("elsewhere");
        }
        let mut copy = Command::new(std::env::current_exe().unwrap());
        let copy = copy.args(["a_panic_in_a_request", "--nocapture"]).env(IS_COPY, "1");
        let copy = copy.output().unwrap();
        assert!(String::from_utf8_lossy(&copy.stdout).contains("met a bug"), "{copy:?}");
        assert_eq!(copy.status.signal(), Some(libc::SIGABRT));
    }
}
