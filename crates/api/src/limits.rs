//! The bounds on what a request may ask for, and the defaults for what it leaves out.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::time::Duration;

pub use trellis_types::{MAX_DIM, MAX_K};

use crate::{Error, ErrorCode};

pub const MAX_BODY_BYTES: usize = 32 << 20;
/// The most points or ids in one call.
pub const MAX_BATCH: usize = 10_000;
pub const MAX_NAME_BYTES: usize = 128;

pub const DIM: RangeInclusive<u32> = 1..=MAX_DIM as u32;
pub const TARGET_RECALL: RangeInclusive<f32> = 0.5..=1.0;
pub const K: RangeInclusive<u32> = 1..=MAX_K as u32;
pub const BEAM: RangeInclusive<u32> = 1..=4096;
pub const DEADLINE_MS: RangeInclusive<u32> = 1..=600_000;

pub const DEFAULT_TARGET_RECALL: f32 = 0.95;
pub const DEFAULT_K: u32 = 10;
pub const DEFAULT_DEADLINE_MS: u32 = 50;

/// How long a server waits for a batch of writes before it reports the rest as unknown. Writers are
/// slowed to the pace of wiring, so a large batch takes long even when all is well.
pub fn write_timeout(items: usize) -> Duration {
    Duration::from_secs(5) + Duration::from_millis(2) * items.min(MAX_BATCH) as u32
}

/// How long servers may work on a search. The rest of its deadline is for the reply's journey.
/// This is taken off once, where the deadline is first known.
pub fn search_time(deadline: Duration) -> Duration {
    deadline - (deadline / 12).min(Duration::from_millis(40))
}

/// Checks the value of the field `name`.
pub fn within<T>(name: &str, value: T, range: RangeInclusive<T>) -> Result<(), Error>
where
    T: PartialOrd + Display,
{
    if range.contains(&value) {
        return Ok(());
    }
    let (least, most) = range.into_inner();
    Err(Error::invalid(format!("`{name}` is {value}; use a value from {least} to {most}")))
}

/// Checks the length of the list `name`.
pub fn batch(name: &str, items: usize) -> Result<(), Error> {
    if items <= MAX_BATCH {
        return Ok(());
    }
    Err(Error::invalid(format!("`{name}` has {items} items; send at most {MAX_BATCH} in one call")))
}

/// Checks the size of a request.
pub fn body(bytes: usize) -> Result<(), Error> {
    if bytes <= MAX_BODY_BYTES { Ok(()) } else { Err(body_too_large()) }
}

pub fn body_too_large() -> Error {
    let most_mib = MAX_BODY_BYTES >> 20;
    let message = format!("the request is larger than {most_mib} MiB; send smaller batches");
    Error::new(ErrorCode::TooLarge, message)
}
