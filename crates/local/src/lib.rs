//! A cluster of real Trellis processes on one host, for the command line, tests and benchmarks.
//!
//! The cluster lives in one directory: a data directory and a log for each server, and
//! `cluster.json`, which lists them and is rewritten whenever a process starts.

mod cluster;
mod cluster_file;
mod cores;
mod credentials;
mod environment;
mod ports;
mod process;

pub use cluster::{ClusterOptions, LocalCluster, init};
pub use cluster_file::LocalServer;
pub use credentials::Credentials;
pub use ports::Ports;
