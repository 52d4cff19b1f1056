//! Seeded mutations of messages between servers, and of every file format.

use trellis_fuzz::{Frugal, FuzzTarget};

#[global_allocator]
static ALLOCATOR: Frugal = Frugal;

fn survives(target: &str, inputs: usize) {
    FuzzTarget::named(target).run_mutations(inputs, env!("CARGO_TARGET_TMPDIR"));
}

#[test]
fn nodes_survive_garbled_messages() {
    survives("control", 100);
}

#[test]
fn engines_survive_garbled_batons() {
    survives("batons", 100);
}

#[test]
fn builders_survive_garbled_deliveries() {
    survives("deliveries", 300);
}

#[test]
fn a_server_survives_damaged_files() {
    survives("files", 100);
}

#[test]
fn a_server_survives_a_garbled_log() {
    survives("log", 100);
}

#[test]
fn a_server_survives_garbled_blobs() {
    survives("blobs", 100);
}

#[test]
fn a_server_survives_a_garbled_enrolment() {
    survives("enrolment", 100);
}

#[test]
fn a_router_is_refused_or_usable() {
    survives("router", 5000);
}

#[test]
fn an_fbin_file_is_refused_or_read() {
    survives("fbin", 1000);
}

#[test]
fn an_npy_file_is_refused_or_read() {
    survives("npy", 3000);
}

#[test]
fn a_parquet_file_is_refused_or_read() {
    survives("parquet", 3000);
}
