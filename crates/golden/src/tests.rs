//! Shows that the checks notice each kind of change, and that no format is left unchecked.

use std::fs;

use serde::{Deserialize, Serialize};
use trellis_types::format::{FormatVersion, Since};

use super::*;

/// Declares an enum that stands for one build's version of a format.
macro_rules! version {
    ($name:ident $variants:tt) => {
        #[derive(Serialize, Deserialize)]
        enum $name $variants

        impl Format for $name {
            const NAME: &'static str = "example";
        }
    };
}

version!(Released { Move { from: u32, to: u32 }, Stop, Go, All(Vec<Released>) });
version!(Renamed { Shift { source: u32, target: u32 }, Halt, Run, Each(Vec<Renamed>) });
version!(FieldsSwapped { Move { to: u32, from: u32 }, Stop, Go, All(Vec<FieldsSwapped>) });
version!(VariantsSwapped { Move { from: u32, to: u32 }, Go, Stop, All(Vec<VariantsSwapped>) });
version!(Signed { Move { from: u32, to: i32 }, Stop, Go, All(Vec<Signed>) });
version!(Narrowed { Move { from: u32, to: u16 }, Stop, Go, All(Vec<Narrowed>) });
version!(Widened { Move { from: u32, to: u64 }, Stop, Go, All(Vec<Widened>) });
version!(Dropped { Move { from: u32, to: u32 }, Stop, Go });
version!(NewField { Move { from: u32, to: u32, by: u8 }, Stop, Go, All(Vec<NewField>) });
version!(NewVariant { Move { from: u32, to: u32 }, Stop, Go, All(Vec<NewVariant>), Wait });
version!(MarkedField {
    Move {
        from: u32,
        to: u32,
        #[serde(with = "Since::<{ FormatVersion::NEWEST.0 }>")]
        by: u8
    },
    Stop,
    Go,
    All(Vec<MarkedField>)
});

const EARLIER: FormatVersion = FormatVersion(FormatVersion::NEWEST.0 - 1);

fn updating(dir: &Path) -> Store {
    fs::create_dir_all(dir).unwrap();
    Store { dir: dir.to_owned(), is_updating: true }
}

/// A store that is being updated, after [`Released`] was released in `version`.
fn released_in(version: FormatVersion, dir: &tempfile::TempDir) -> Store {
    let released = updating(&dir.path().join("released"));
    reconcile::<Released>(&released).unwrap();
    let [now, then] = [FormatVersion::NEWEST, version].map(|version| format!("format {version}"));
    let layout = released.read("example", "layout").replace(&now, &then);
    released.expect("example", "layout", &layout).unwrap();
    updating(dir.path())
}

fn reconcile<T: Format>(store: &Store) -> Result<(), String> {
    store.reconcile_format::<T>("example")
}

#[test]
fn a_released_format_cannot_be_changed_even_by_an_update() {
    for version in [EARLIER, FormatVersion::NEWEST] {
        let dir = tempfile::tempdir().unwrap();
        let store = released_in(version, &dir);
        assert_eq!(reconcile::<Released>(&store), Ok(()));
        assert_eq!(reconcile::<Renamed>(&store), Ok(()));
        assert!(reconcile::<FieldsSwapped>(&store).is_err());
        assert!(reconcile::<VariantsSwapped>(&store).is_err());
        assert!(reconcile::<Signed>(&store).is_err());
        assert!(reconcile::<Narrowed>(&store).is_err());
        assert!(reconcile::<Dropped>(&store).is_err());
        assert!(reconcile::<NewField>(&store).is_err());
        assert!(store.reconcile_samples("example", Samples::new()).is_err());
    }
}

#[test]
fn only_a_new_version_may_add_to_a_released_format_and_it_may_take_that_back() {
    for version in [EARLIER, FormatVersion::NEWEST] {
        let dir = tempfile::tempdir().unwrap();
        let store = released_in(version, &dir);
        let before = store.released().read("example", "hex");
        assert_eq!(reconcile::<NewVariant>(&store).is_ok(), version == EARLIER);
        assert_eq!(reconcile::<MarkedField>(&store).is_ok(), version == EARLIER);
        assert_eq!(reconcile::<Widened>(&store).is_ok(), version == EARLIER);
        assert_eq!(reconcile::<Released>(&store), Ok(()));
        assert_eq!(store.released().read("example", "hex"), before);
    }
}

#[test]
fn a_format_that_is_not_released_changes_freely_but_only_by_an_update() {
    let dir = tempfile::tempdir().unwrap();
    let store = updating(dir.path());
    assert_eq!(reconcile::<Released>(&store), Ok(()));
    assert_eq!(reconcile::<Dropped>(&store), Ok(()));
    let store = Store { is_updating: false, ..store };
    assert_eq!(reconcile::<Dropped>(&store), Ok(()));
    assert!(reconcile::<Released>(&store).is_err());
}

#[test]
fn samples_of_any_length_are_read_back() {
    let dir = tempfile::tempdir().unwrap();
    let store = updating(dir.path());
    let long = [vec![0; 200], vec![7; 3], vec![0; 100]].concat();
    let samples =
        Samples::from_iter([0, 1, 48, 49, 303].map(|n| (n.to_string(), long[303 - n..].into())));
    store.reconcile_samples("lengths", samples.clone()).unwrap();
    assert_eq!(store.read_samples("lengths"), samples);
}

/// The path and the text of every source file in the workspace.
fn sources(store: &Store) -> Vec<(PathBuf, String)> {
    let (mut paths, mut sources) = (vec![store.dir.join("../../crates")], Vec::new());
    while let Some(path) = paths.pop() {
        match fs::read_dir(&path) {
            Ok(entries) => paths.extend(entries.map(|entry| entry.unwrap().path())),
            Err(_) => sources.extend(fs::read_to_string(&path).map(|source| (path, source))),
        }
    }
    assert!(sources.len() > 100, "the sources were not found");
    sources
}

/// A layout exists only if some test has checked the format, and nothing can be encoded without
/// implementing [`Format`].
#[test]
fn every_format_in_the_workspace_has_a_layout() {
    let store = Store::from_environment();
    for (path, source) in sources(&store) {
        for rest in source.split("const NAME: &'static str = \"").skip(1) {
            let name = rest.split('"').next().unwrap().replace(' ', "-");
            let is_checked = name == "example" || !store.read(&name, "layout").is_empty();
            assert!(is_checked, "add trellis_golden::check for the {name} in {}", path.display());
        }
    }
}

/// Otherwise deleting a type, or its test, would drop a stored format unnoticed.
#[test]
fn every_released_golden_file_is_still_named_in_the_code() {
    let store = Store::from_environment();
    let sources = sources(&store);
    for entry in fs::read_dir(store.released().dir).unwrap() {
        let path = entry.unwrap().path();
        let name = format!("{:?}", path.file_stem().unwrap());
        let spaced = name.replace('-', " ");
        let is_named = sources.iter().any(|(_, s)| s.contains(&name) || s.contains(&spaced));
        assert!(is_named, "nothing reads {}; {GUIDE}", path.display());
    }
}
