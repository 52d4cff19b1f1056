//! Seeded mutations of requests. They have their own process, since a server aborts on any panic.

use trellis_fuzz::{Frugal, FuzzTarget};

#[global_allocator]
static ALLOCATOR: Frugal = Frugal;

fn survives(target: &str, inputs: usize) {
    FuzzTarget::named(target).run_mutations(inputs, env!("CARGO_TARGET_TMPDIR"));
}

#[test]
fn any_json_gets_a_result_or_an_error_that_explains() {
    survives("json", 1000);
}

#[test]
fn any_protobuf_gets_a_reply() {
    survives("grpc", 500);
}

#[test]
fn a_server_outlives_any_connection() {
    survives("socket", 300);
}
