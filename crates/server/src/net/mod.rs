//! The server's port, and what protects it: listening, TLS and certificates.

#[allow(unsafe_code)]
mod age;
pub mod expiry;
pub mod listener;
pub mod probes;
pub mod refusals;
pub mod revocation;
#[allow(unsafe_code)]
mod steering;
pub mod transport;
#[allow(unsafe_code)]
mod udp;
