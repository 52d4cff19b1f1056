//! Shares a search thread out between API keys, so that a key that overloads it delays and sheds
//! only its own searches.
//!
//! A search's ticket goes wherever its baton does, and its top bits say whose search it is.
//! See journal/bug-S8-false-overload.md.

use crate::baton::message::SearchTicket;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

/// The rest of a ticket still has to differ from that of any baton from before a restart.
const TAG_SHIFT: u32 = 48;
pub(crate) const NUMBER_MASK: u64 = (1 << TAG_SHIFT) - 1;

/// Stands for one API key on every server. The default stands for all work that has no key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyTag(pub u16);

/// The keys that a server tells apart. With fewer than two there is nothing to share out. Its copies all change
/// together.
#[derive(Clone, Default)]
pub struct KeyTags {
    /// A bit for each possible tag. They are made when first there are two keys.
    bits: Arc<OnceLock<Box<[AtomicU64]>>>,
}

impl KeyTags {
    pub fn new(tags: impl IntoIterator<Item = KeyTag>) -> Self {
        let all = Self::default();
        all.set(tags);
        all
    }

    pub fn set(&self, tags: impl IntoIterator<Item = KeyTag>) {
        let mut words = vec![0u64; (1 << u16::BITS) / 64];
        tags.into_iter().for_each(|KeyTag(tag)| words[usize::from(tag / 64)] |= 1 << (tag % 64));
        if self.is_shared() || words.iter().map(|word| word.count_ones()).sum::<u32>() > 1 {
            let bits =
                self.bits.get_or_init(|| words.iter().copied().map(AtomicU64::new).collect());
            bits.iter().zip(words).for_each(|(shared, word)| shared.store(word, Relaxed));
        }
    }

    fn is_shared(&self) -> bool {
        self.bits.get().is_some()
    }

    /// `tag` if it is one of these, and otherwise the default.
    pub fn known(&self, tag: KeyTag) -> KeyTag {
        let word = self.bits.get().map_or(0, |bits| bits[usize::from(tag.0 / 64)].load(Relaxed));
        if word >> (tag.0 % 64) & 1 == 1 { tag } else { KeyTag::default() }
    }

    /// Whose search this is. A ticket with no tag has random bits there, which name no known key.
    pub fn of(&self, ticket: SearchTicket) -> KeyTag {
        self.known(KeyTag((ticket.0 >> TAG_SHIFT) as u16))
    }

    pub(crate) fn ticket(&self, number: u64, key: KeyTag) -> SearchTicket {
        if !self.is_shared() {
            return SearchTicket(number);
        }
        SearchTicket(u64::from(self.known(key).0) << TAG_SHIFT | number & NUMBER_MASK)
    }
}

/// Whether a key may add to something of which all keys hold `used`. Beyond `limit` there is a
/// reserve for the keys that hold little. What counts as little shrinks with what is left of it, so
/// that many keys that flood together still leave some. `holds` says whether this key holds at least
/// so much.
pub fn has_room(used: usize, limit: usize, holds: impl FnOnce(usize) -> bool) -> bool {
    let left = (limit + limit / 4).saturating_sub(used);
    used < limit || left > 0 && !holds(left.div_ceil(3).min(limit / 16))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_names_its_key_only_where_there_are_several() {
        let (one, two) = (KeyTags::new([KeyTag(7)]), KeyTags::new([9, 7].map(KeyTag)));
        assert_eq!(one.ticket(u64::MAX, KeyTag(7)), SearchTicket(u64::MAX));
        let tagged = two.ticket(u64::MAX, KeyTag(7));
        assert_eq!([two.of(tagged), one.of(tagged)], [KeyTag(7), KeyTag::default()]);
        assert_eq!(two.of(SearchTicket(u64::MAX)), KeyTag::default());
    }

    #[test]
    fn a_printed_ticket_tells_nothing_of_its_key() {
        let keys = KeyTags::new([9, 7].map(KeyTag));
        let printed = |number, key| keys.ticket(number, KeyTag(key)).to_string();
        assert_eq!(printed(1, 7), printed(1, 9));
        assert_ne!(printed(1, 7), printed(2, 7));
    }

    #[test]
    fn only_a_key_that_holds_little_may_pass_a_limit_and_not_by_much() {
        let admitted = |(used, own): (usize, usize)| has_room(used, 160, |much| own >= much);
        assert_eq!(
            [(159, 159), (160, 160), (160, 9), (160, 10), (200, 0)].map(admitted),
            [true, false, true, false, false]
        );
    }

    #[test]
    fn dozens_of_keys_that_flood_together_leave_room_for_another() {
        let mut held = [0; 49];
        let mut add = |key: usize| {
            let is_admitted = has_room(held.iter().sum(), 8192, |much| held[key] >= much);
            held[key] += usize::from(is_admitted);
            is_admitted
        };
        (0..100_000).for_each(|turn| _ = add(1 + turn % 48));
        assert!((0..100).all(|_| add(0)));
    }
}
