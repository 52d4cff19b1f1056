//! Golden files: the bytes of every file and message, kept in `tests/golden`, so that no format
//! changes unnoticed. Each crate checks its own formats, in tests whose names contain `golden`.
//!
//! `scripts/golden` runs those tests in a mode that updates the files. It never writes to
//! `tests/golden/released`, which holds what released builds made and this build must still read.

mod bytes;
mod layout;
mod sample;

use std::path::{Path, PathBuf};

use trellis_types::format::{self, Format, FormatVersion};

pub use self::bytes::Samples;
pub use self::layout::{Additions, FieldLayout};

/// Checks a serde format. Its layout and its samples are traced from the type itself, with one
/// sample for each variant of each enum in it, so they cannot fall behind the code.
#[track_caller]
pub fn check<T: Format>() {
    let name = T::NAME.replace(' ', "-");
    or_fail(&name, Store::from_environment().reconcile_format::<T>(&name));
}

#[track_caller]
pub fn check_layout(name: &str, layout: &FieldLayout, additions: Additions) {
    or_fail(name, Store::from_environment().reconcile_layout(name, layout, additions));
}

/// Checks bytes that must always come out the same: a file, or the results of a function that
/// servers must agree on. Every released sample of this name must be among them.
///
/// To change how a file is written, pin the new bytes under a new name, and show with [`released`]
/// that the old ones are still read.
#[track_caller]
pub fn pin<L: ToString>(name: &str, samples: impl IntoIterator<Item = (L, Vec<u8>)>) {
    let samples = samples.into_iter().map(|(label, bytes)| (label.to_string(), bytes)).collect();
    or_fail(name, Store::from_environment().reconcile_samples(name, samples));
}

/// Returns the bytes that a released build made, for a test that they can still be read.
#[track_caller]
#[must_use]
pub fn released(name: &str) -> Samples {
    let samples = Store::from_environment().released().read_samples(name);
    assert!(!samples.is_empty(), "{name} has not been released");
    samples
}

/// Returns bytes that `record` made, for a test that they can still be read. An update makes them
/// again until they are released. Unlike those of [`pin`], a later build need not make the same ones.
#[track_caller]
pub fn recorded(name: &str, record: impl FnOnce() -> Samples) -> Samples {
    let store = Store::from_environment();
    let mut samples = store.released().read_samples(name);
    if samples.is_empty() {
        if store.is_updating {
            pin(name, record());
        }
        samples = store.read_samples(name);
    }
    assert!(!samples.is_empty(), "{name} has not been recorded; {UPDATE}");
    samples
}

/// Numbers between -1 and 1 that look random, and that never change with a library's version.
pub fn floats(seed: u32) -> impl Iterator<Item = f32> {
    let next = |state: &u32| Some(state.wrapping_mul(1_664_525).wrapping_add(1_013_904_223));
    std::iter::successors(Some(seed), next)
        .skip(1)
        .map(|state| (state >> 16) as f32 / 32768.0 - 1.0)
}

const UPDATE: &str = "if that is intended, run scripts/golden";
const GUIDE: &str = "see docs/formats.md";

#[track_caller]
fn or_fail(name: &str, result: Result<(), String>) {
    if let Err(problem) = result {
        panic!("tests/golden/{name}: {problem}");
    }
}

/// The directory of golden files, and what may be done to them.
struct Store {
    dir: PathBuf,
    is_updating: bool,
}

impl Store {
    fn from_environment() -> Self {
        Self {
            dir: Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/golden"),
            is_updating: std::env::var_os("TRELLIS_UPDATE_GOLDEN").is_some(),
        }
    }

    /// The files of released builds, which no update changes.
    fn released(&self) -> Self {
        Self { dir: self.dir.join("released"), is_updating: false }
    }

    fn reconcile_format<T: Format>(&self, name: &str) -> Result<(), String> {
        let (layout, mut samples) = sample::trace::<T>();
        // A released sample is no longer traced once its type has a newer field, but it must still
        // decode, and lose nothing on the way.
        for (label, bytes) in self.released().read_samples(name) {
            let value = format::decode::<T>(&bytes)
                .map_err(|error| format!("released sample {label}: {error}; {GUIDE}"))?;
            let mut again = Vec::new();
            format::append_in(FormatVersion(bytes[0].into()), &value, &mut again);
            samples.insert(label, again);
        }
        self.reconcile_layout(name, &layout, Additions::NeedNewVersion)?;
        self.reconcile_samples(name, samples)
    }

    fn read(&self, name: &str, extension: &str) -> String {
        std::fs::read_to_string(self.dir.join(format!("{name}.{extension}"))).unwrap_or_default()
    }

    /// Succeeds if the file holds `wanted`. During an update, it writes `wanted` to the file
    /// instead.
    fn expect(&self, name: &str, extension: &str, wanted: &str) -> Result<(), String> {
        let kept = self.read(name, extension);
        if kept == wanted {
            return Ok(());
        }
        if self.is_updating {
            let path = self.dir.join(format!("{name}.{extension}"));
            let result = match wanted {
                "" => std::fs::remove_file(path),
                _ => std::fs::write(path, wanted),
            };
            return result.map_err(|error| error.to_string());
        }
        let same = kept.lines().zip(wanted.lines()).take_while(|(a, b)| a == b).count();
        let [was, is] = [&*kept, wanted].map(|text| text.lines().nth(same).unwrap_or("nothing"));
        Err(format!("the .{extension} file has\n  {was}\nwhere the code gives\n  {is}\n{UPDATE}"))
    }
}

#[cfg(test)]
mod tests;
