//! Tests of the `trellis` program as its users meet it: real processes, over real sockets.
//!
//! They share one binary so that it is linked once. Each starts a small cluster of its own.

mod aliases;
mod backup;
mod bad_input;
mod batches;
mod bench;
mod by_filter;
mod export;
mod filters;
mod growth;
mod grpc;
mod guide;
mod harness;
mod hostile;
mod http;
mod identity;
mod import;
mod import_failures;
mod import_memory;
mod life_cycle;
mod long_vectors;
mod magnitudes;
mod monitoring;
mod named_vectors;
mod operate;
mod payloads;
mod peaks;
mod recall;
mod recovery;
mod resize;
mod restart;
mod security;
mod slow_log;
mod upgrade;
mod witness;
mod writes;
mod zones;
