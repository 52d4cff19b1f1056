//! What a server asks of its machine and its process: cores, memory, time, signals and panics.

pub mod clock;
#[allow(unsafe_code)]
pub mod cores;
pub mod cpu_times;
pub mod memory;
pub mod panics;
pub mod pauses;
#[allow(unsafe_code)]
pub mod priority;
#[allow(unsafe_code)]
pub mod signals;
pub mod traffic;
