//! A simple fuzzer for `cargo test`, which needs no libFuzzer. It makes a few seeded edits to a
//! target's samples.

use std::path::Path;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::{Edit, FuzzTarget};

impl FuzzTarget {
    /// Runs this many inputs, times `FUZZ_SCALE`. A failing input may abort the process, so each is
    /// first saved in `directory` under the target's name, where `scripts/fuzz TARGET FILE` can
    /// replay it.
    pub fn run_mutations(&self, inputs: usize, directory: &str) {
        let scale = std::env::var("FUZZ_SCALE").map_or(1, |scale| scale.parse().expect("a number"));
        let samples = (self.samples)();
        let evidence = Path::new(directory).join(self.name);
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..scale * inputs {
            let mut input = samples.choose(&mut rng).expect("a sample").clone();
            for _ in 0..rng.random_range(0..4) {
                Edit::new(rng.random()).apply(&mut input);
            }
            std::fs::write(&evidence, &input).expect("room for an input");
            (self.run)(&input);
        }
        std::fs::remove_file(evidence).expect("it was just written");
    }
}
