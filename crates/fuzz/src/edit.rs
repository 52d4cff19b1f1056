//! One small change to some bytes.
//!
//! A message or a file is meaningful only in the cluster state that it was made for. So a target
//! that needs a live cluster reads its input as a *script*, a list of edits, and applies them to
//! real traffic or files.

/// Lengths, counts and floats at their limits.
const EXTREMES: [u32; 8] =
    [0, u32::MAX, 1 << 31, 1 << 24, 0xffff, 0x7f80_0000, 0x7f7f_ffff, 0x7fc0_0000];

#[derive(Clone, Copy, Debug)]
pub struct Edit {
    subject: u16,
    position: u16,
    kind: u8,
    value: u8,
}

impl Edit {
    pub const BYTES: usize = 6;

    pub fn new([s0, s1, p0, p1, kind, value]: [u8; Self::BYTES]) -> Self {
        let subject = u16::from_le_bytes([s0, s1]);
        let position = u16::from_le_bytes([p0, p1]);
        Self { subject, position, kind, value }
    }

    /// Applies those of a script's edits that are aimed at subject `nth` of `count`. A subject is
    /// one message, record or file.
    pub(crate) fn run_script(script: &[u8], nth: usize, count: usize, bytes: &mut Vec<u8>) {
        let edits = script.as_chunks().0.iter().copied().map(Self::new);
        edits.filter(|edit| usize::from(edit.subject) % count == nth).for_each(|e| e.apply(bytes));
    }

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        let byte = |seed: u32| crc32fast::hash(&seed.to_le_bytes()) as u8;
        let script = |n: u32| (0..(1 + n % 3) * Self::BYTES as u32).map(move |i| byte(n << 8 | i));
        (0..1000).map(|n| script(n).collect()).collect()
    }

    pub fn apply(self, bytes: &mut Vec<u8>) {
        let Some(at) = usize::from(self.position).checked_rem(bytes.len()) else { return };
        let value = usize::from(self.value);
        match self.kind % 12 {
            0 | 1 => bytes[at] = self.value,
            2 => bytes[at] = self.value % 8,
            3 => bytes[at] ^= 1 << (value % 8),
            4 => bytes[at] = bytes[at].wrapping_add(1),
            5 => bytes[at] = bytes[at].wrapping_sub(1),
            6 => bytes.insert(at, self.value),
            7 => drop(bytes.drain(at..bytes.len().min(at + 1 + value % 8))),
            8 => bytes.truncate(at),
            9 => {
                let extreme = EXTREMES[value % EXTREMES.len()].to_le_bytes();
                bytes[at..].iter_mut().zip(extreme).for_each(|(byte, new)| *byte = new);
            }
            // A varint of one byte becomes the largest of 16, 28, 32 or 64 bits.
            10 => {
                let (length, last) = [(2, 3), (3, 0x7f), (4, 0x0f), (9, 1)][value % 4];
                bytes.splice(at..=at, std::iter::repeat_n(0xff, length).chain([last]));
            }
            _ => {
                let piece = bytes[at..bytes.len().min(at + 1 + value % 32)].to_vec();
                bytes.splice(at..at, piece);
            }
        }
    }
}
