//! Warns that a server's certificate will expire, which would stop all of its links.

use std::time::{Duration, SystemTime};

const DAY_S: u64 = 24 * 3600;
const NOTICE_S: u64 = 30 * DAY_S;
const LOG_EVERY: Duration = Duration::from_secs(3600);

/// A warning about a certificate that expires at this Unix time, if that is near or past.
pub fn warning(whose: &str, expires_at_s: u64) -> Option<String> {
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let when = match expires_at_s.checked_sub(now_s) {
        None => "has expired".to_owned(),
        Some(left_s) if left_s < 2 * DAY_S => format!("expires in {} hours", left_s / 3600),
        Some(left_s) if left_s <= NOTICE_S => format!("expires in {} days", left_s / DAY_S),
        Some(_) => return None,
    };
    Some(format!("the certificate of {whose}, or its authority's, {when}; renew it, and restart"))
}

/// Runs for ever.
pub async fn keep_warning(expires_at_s: u64) {
    loop {
        if let Some(warning) = warning("this server", expires_at_s) {
            tracing::warn!("{warning}");
        }
        tokio::time::sleep(LOG_EVERY).await;
    }
}
