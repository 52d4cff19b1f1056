//! Runs the target that `FUZZ_TARGET` names. One program for all of them is linked only once.

#![no_main]

use std::sync::LazyLock;

use trellis_fuzz::{Frugal, Target};

#[global_allocator]
static ALLOCATOR: Frugal = Frugal;

static TARGET: LazyLock<&Target> =
    LazyLock::new(|| Target::named(&std::env::var("FUZZ_TARGET").expect("FUZZ_TARGET")));

libfuzzer_sys::fuzz_target!(init: write_samples(), |input: &[u8]| (TARGET.run)(input));

fn write_samples() {
    let corpus = format!("fuzz/corpus/{}", TARGET.name);
    std::fs::create_dir_all(&corpus).expect("to be run from the repository's root");
    for (number, sample) in (TARGET.samples)().iter().enumerate() {
        std::fs::write(format!("{corpus}/sample-{number}"), sample).expect("room for a sample");
    }
}
