//! The readers of the files that `trellis import` takes, as a library so that they can be fuzzed.

pub mod files;
