//! The members of payloads that filters test, and the filters.
//!
//! Every upsert with a payload, and every change of one, has a number of its own and sets all of these
//! members from it. So whether a point matches depends only on which of them came last.

use trellis_filter::Filter;
use trellis_types::payload::Payload;
use trellis_types::{FieldType, Fields};

use crate::rng::SeededRng;

pub const MEMBERS: [&str; 4] = ["write", "colour", "size", "undeclared"];
const COLOURS: u64 = 3;
const SIZES: u64 = 23;
const UNDECLARED: u64 = 7;

pub fn fields() -> Fields {
    [("colour".into(), FieldType::Keyword), ("size".into(), FieldType::Float)].into()
}

/// The members that the write with this number sets.
pub fn members(write: u64) -> String {
    let (colour, size, undeclared) = (write % COLOURS, write % SIZES, write % UNDECLARED);
    format!(r#""write":{write},"colour":"{colour}","size":{size},"undeclared":{undeclared}"#)
}

/// The number of the write that last set a stored payload's members.
pub fn last_write(stored: &[u8]) -> Option<u64> {
    Payload::decode(stored)?.members()?.get("write")?.parse().ok()
}

#[derive(Clone, Copy, Debug)]
pub enum Wanted {
    Colour(u64),
    /// Points with no payload match too.
    OtherColour(u64),
    SizeBelow(u64),
    SmallOfColour(u64),
    Undeclared(u64),
}

impl Wanted {
    pub fn draw(rng: &mut SeededRng) -> Self {
        let (colour, size) = (rng.below(COLOURS as usize) as u64, rng.pick(&[1, 3, 12]));
        let [one, other, small] =
            [Self::Colour, Self::OtherColour, Self::SmallOfColour].map(|of| of(colour));
        rng.pick(&[one, other, small, Self::SizeBelow(size), Self::Undeclared(colour)])
    }

    pub fn filter(self) -> Filter {
        let colour = |colour| format!(r#"{{"key":"colour","match":{{"value":"{colour}"}}}}"#);
        let below = |size| format!(r#"{{"key":"size","range":{{"lt":{size}}}}}"#);
        let json = match self {
            Self::Colour(wanted) => format!(r#"{{"must":{}}}"#, colour(wanted)),
            Self::OtherColour(unwanted) => format!(r#"{{"must_not":{}}}"#, colour(unwanted)),
            Self::SizeBelow(size) => format!(r#"{{"must":{}}}"#, below(size)),
            Self::SmallOfColour(wanted) => {
                format!(r#"{{"must":[{},{}]}}"#, colour(wanted), below(5))
            }
            Self::Undeclared(value) => {
                format!(r#"{{"must":{{"key":"undeclared","match":{{"value":{value}}}}}}}"#)
            }
        };
        Filter::parse(&json, &|_| unreachable!("it has no ids")).expect("it is valid")
    }

    /// Whether a point matches whose payload, if it has one, was last written by `write`.
    pub fn admits(self, write: Option<u64>) -> bool {
        let Some(write) = write else { return matches!(self, Self::OtherColour(_)) };
        match self {
            Self::Colour(colour) => write % COLOURS == colour,
            Self::OtherColour(colour) => write % COLOURS != colour,
            Self::SizeBelow(size) => write % SIZES < size,
            Self::SmallOfColour(colour) => write % COLOURS == colour && write % SIZES < 5,
            Self::Undeclared(value) => write % UNDECLARED == value,
        }
    }
}
