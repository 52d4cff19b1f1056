//! Shows that the checks notice each kind of change, and that no format is left unchecked.

use std::fs;

use serde::{Deserialize, Serialize};
use trellis_types::format::FormatVersion;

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
version!(Widened { Move { from: u32, to: u64 }, Stop, Go, All(Vec<Widened>) });
version!(NewField { Move { from: u32, to: u32, by: u8 }, Stop, Go, All(Vec<NewField>) });
version!(NewVariant { Move { from: u32, to: u32 }, Stop, Go, All(Vec<NewVariant>), Wait });

/// A released store with the golden files of [`Released`].
fn released_store(dir: &tempfile::TempDir, is_updating: bool) -> Store {
    let dir = dir.path().to_owned();
    let store = Store { dir, is_updating: true, is_released: true };
    reconcile::<Released>(&store).unwrap();
    Store { is_updating, ..store }
}

fn reconcile<T: Format>(store: &Store) -> Result<(), String> {
    let (layout, samples) = sample::trace::<T>();
    store.reconcile_layout("example", &layout, Additions::NeedNewVersion)?;
    store.reconcile_samples("example", samples)
}

#[test]
fn a_released_format_cannot_be_changed_even_by_an_update() {
    for is_updating in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let store = released_store(&dir, is_updating);
        assert_eq!(reconcile::<Released>(&store), Ok(()));
        assert!(reconcile::<FieldsSwapped>(&store).is_err());
        assert!(reconcile::<VariantsSwapped>(&store).is_err());
        assert!(reconcile::<Widened>(&store).is_err());
        assert!(reconcile::<NewField>(&store).is_err());
        assert!(reconcile::<NewVariant>(&store).is_err());
    }
}

#[test]
fn a_rename_leaves_the_bytes_as_they_are() {
    let dir = tempfile::tempdir().unwrap();
    let store = released_store(&dir, true);
    let before = store.read("example", "hex");
    assert_eq!(reconcile::<Renamed>(&store), Ok(()));
    assert_eq!(store.read("example", "hex"), before);
}

#[test]
fn a_new_version_may_add_a_variant_but_not_a_field_that_old_samples_lack() {
    let dir = tempfile::tempdir().unwrap();
    let store = released_store(&dir, true);
    let newest = FormatVersion::NEWEST.0;
    let [now, earlier] = [newest, newest - 1].map(|version| format!("format {version}"));
    let layout = store.read("example", "layout").replace(&now, &earlier);
    let before = store.read_samples("example");

    fs::write(dir.path().join("example.layout"), &layout).unwrap();
    assert!(reconcile::<NewField>(&store).is_err());
    fs::write(dir.path().join("example.layout"), &layout).unwrap();
    assert_eq!(reconcile::<NewVariant>(&store), Ok(()));
    let after = store.read_samples("example");
    assert_eq!(after.len(), before.len() + 1);
    assert!(before.iter().all(|(label, bytes)| after[label] == *bytes));
}

#[test]
fn samples_of_any_length_are_read_back() {
    let dir = tempfile::tempdir().unwrap();
    let store = released_store(&dir, true);
    let long = [vec![0; 200], vec![7; 3], vec![0; 100]].concat();
    let samples =
        Samples::from_iter([0, 1, 48, 49, 303].map(|n| (n.to_string(), long[303 - n..].into())));
    store.reconcile_samples("lengths", samples.clone()).unwrap();
    assert_eq!(store.read_samples("lengths"), samples);
}

/// A layout exists only if some test has checked the format, and nothing can be encoded without
/// implementing [`Format`].
#[test]
fn every_format_in_the_workspace_has_a_layout() {
    let store = Store::from_environment();
    let (mut paths, mut count) = (vec![store.dir.join("../../crates")], 0);
    while let Some(path) = paths.pop() {
        if let Ok(entries) = fs::read_dir(&path) {
            paths.extend(entries.map(|entry| entry.unwrap().path()));
            continue;
        }
        let source = fs::read_to_string(&path).unwrap_or_default();
        for rest in source.split("const NAME: &'static str = \"").skip(1) {
            let name = rest.split('"').next().unwrap().replace(' ', "-");
            let is_checked = name == "example" || !store.read(&name, "layout").is_empty();
            assert!(is_checked, "add trellis_golden::check for the {name} in {}", path.display());
            count += 1;
        }
    }
    assert!(count > 10, "the sources were not found");
}
