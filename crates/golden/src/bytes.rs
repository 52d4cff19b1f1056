//! A `.hex` file: labelled samples of bytes. It holds no name from the Rust code, so renaming a
//! type, a field or a variant leaves it as it is.
//!
//! A short sample is one line: its label, its length and its bytes. The bytes of a longer one follow
//! in indented rows, each after its offset. Rows of zeroes are left out.

use std::collections::BTreeMap;

use crate::{GUIDE, Store};

const ROW_BYTES: usize = 48;

/// Bytes by label. A label has no spaces.
pub type Samples = BTreeMap<String, Vec<u8>>;

impl Store {
    pub(crate) fn read_samples(&self, name: &str) -> Samples {
        let samples = parse(&self.read(name, "hex"));
        samples.unwrap_or_else(|| panic!("{name}.hex in {} is malformed", self.dir.display()))
    }

    /// Checks that `samples` has every released sample as it was. The file holds the others.
    pub(crate) fn reconcile_samples(&self, name: &str, mut samples: Samples) -> Result<(), String> {
        for (label, released) in self.released().read_samples(name) {
            if samples.remove(&label) != Some(released) {
                return Err(format!("the released bytes of {label} have changed; {GUIDE}"));
            }
        }
        self.expect(name, "hex", &render(&samples))
    }
}

fn render(samples: &Samples) -> String {
    let hex = |row: &[u8]| row.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    let mut text = String::new();
    for (label, bytes) in samples {
        assert!(!label.is_empty() && !label.contains(' '), "bad label {label:?}");
        if (1..=ROW_BYTES).contains(&bytes.len()) {
            text += &format!("{label} {} {}\n", bytes.len(), hex(bytes));
            continue;
        }
        text += &format!("{label} {}\n", bytes.len());
        for (offset, row) in (0..).step_by(ROW_BYTES).zip(bytes.chunks(ROW_BYTES)) {
            if row.iter().any(|&byte| byte != 0) {
                text += &format!("  {offset} {}\n", hex(row));
            }
        }
    }
    text
}

fn parse(text: &str) -> Option<Samples> {
    let mut samples: Vec<(String, Vec<u8>)> = Vec::new();
    for line in text.lines() {
        let mut words = line.split_whitespace();
        let mut offset = 0;
        if line.starts_with(' ') {
            offset = words.next()?.parse().ok()?;
        } else {
            samples.push((words.next()?.to_owned(), vec![0; words.next()?.parse().ok()?]));
        }
        let (digits, (_, bytes)) = (words.next().unwrap_or(""), samples.last_mut()?);
        for at in 0..digits.len() / 2 {
            let byte = u8::from_str_radix(digits.get(2 * at..2 * at + 2)?, 16).ok()?;
            *bytes.get_mut(offset + at)? = byte;
        }
    }
    Some(samples.into_iter().collect())
}
