//! Matching a string by its words, or by a part of it.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::OnceLock;

use icu_casemap::CaseMapper;
use icu_normalizer::DecomposingNormalizer;
use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, GeneralCategoryGroup};
use serde::{Deserialize, Serialize};

use crate::keys::{Span, text_key};

/// In the order of their names in `parse`.
pub(crate) const TEXT_RULES: [TextRule; 5] = [
    TextRule::AllWords,
    TextRule::AnyWord,
    TextRule::Phrase,
    TextRule::Prefix,
    TextRule::Substring,
];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum TextRule {
    AllWords,
    AnyWord,
    Phrase,
    Prefix,
    Substring,
    /// As `AllWords`, but they may be in different strings. Since format 9.
    AllWordsAnywhere,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TextMatch {
    pub(crate) rule: TextRule,
    /// Under a rule about words, it is [`spaced`].
    pub(crate) text: String,
    #[serde(skip)]
    words: OnceLock<Box<Words>>,
    #[serde(skip)]
    keys: OnceLock<Box<[Span]>>,
}

impl PartialEq for TextMatch {
    fn eq(&self, other: &Self) -> bool {
        (self.rule, &self.text) == (other.rule, &other.text)
    }
}

/// A text that has been cut into words.
#[derive(Clone, Debug)]
pub(crate) struct Words {
    spaced: String,
    /// Where each distinct word lies, in the order of the words.
    places: Vec<Range<usize>>,
}

impl Words {
    fn of(spaced: String) -> Self {
        #[cfg(test)]
        tests::CUT_BYTES.set(tests::CUT_BYTES.get() + spaced.len());
        let spaced = folded(spaced);
        let gaps = Vec::from_iter(spaced.match_indices(' ').map(|(at, _)| at));
        let mut places = Vec::from_iter(gaps.windows(2).map(|gaps| gaps[0] + 1..gaps[1]));
        places.sort_unstable_by_key(|place| &spaced[place.clone()]);
        places.dedup_by_key(|place| &spaced[place.clone()]);
        places.shrink_to_fit();
        Self { spaced, places }
    }

    fn keys(&self) -> impl Iterator<Item = u64> {
        self.places.iter().map(|place| text_key(&self.spaced[place.clone()]))
    }

    /// For each of its words, whether `other` has it too.
    fn shared_with<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = bool> {
        let word = |place: &Range<usize>| &other.spaced[place.clone()];
        let own = self.places.iter().map(|place| &self.spaced[place.clone()]);
        own.map(move |own| other.places.binary_search_by_key(&own, word).is_ok())
    }
}

impl TextMatch {
    pub(crate) fn new(rule: TextRule, text: &str) -> Self {
        let is_literal = matches!(rule, TextRule::Prefix | TextRule::Substring);
        Self {
            rule,
            text: if is_literal { text.to_owned() } else { spaced(text) },
            words: OnceLock::new(),
            keys: OnceLock::new(),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.text == Self::new(self.rule, "").text
    }

    /// The keys of which a matching text has one, and those of which it has each as well.
    #[inline]
    pub(crate) fn needed_keys(&self) -> Option<(&[Span], &[Span])> {
        let keys = self.keys.get_or_init(|| {
            let mut keys =
                Vec::from_iter(self.words().keys().map(|key| Span { first: key, last: key }));
            keys.sort_unstable();
            keys.into()
        });
        match self.rule {
            TextRule::Prefix | TextRule::Substring => None,
            TextRule::AnyWord => Some((keys, &[])),
            _ => Some(keys.split_at(keys.len().min(1))),
        }
    }

    /// Whether those keys are also enough, in a field that may have lists.
    #[inline]
    pub(crate) fn is_decided_by_keys(&self, has_lists: bool) -> bool {
        match self.rule {
            TextRule::AnyWord | TextRule::AllWordsAnywhere => true,
            TextRule::AllWords => !has_lists || self.words().places.len() <= 1,
            _ => false,
        }
    }

    fn words(&self) -> &Words {
        self.words.get_or_init(|| Words::of(self.text.clone()).into())
    }

    /// `words` keeps those of `value` for the other conditions.
    pub(crate) fn holds_for(&self, value: &str, words: &OnceCell<Words>) -> bool {
        let text = &self.text;
        let found = || words.get_or_init(|| Words::of(spaced(value)));
        let wanted = || self.words();
        match self.rule {
            TextRule::Prefix => value.starts_with(text),
            TextRule::Substring => value.contains(text),
            _ if text == " " => false,
            TextRule::Phrase => found().spaced.contains(&wanted().spaced),
            TextRule::AllWords | TextRule::AllWordsAnywhere => {
                wanted().shared_with(found()).all(|has| has)
            }
            TextRule::AnyWord => {
                let mut both = [found(), wanted()];
                both.sort_by_key(|words| words.places.len());
                both[0].shared_with(both[1]).any(|has| has)
            }
        }
    }
}

/// Adds the key of each word. It stops, and returns `false`, once over `most` of the keys are distinct.
pub(crate) fn add_word_keys(mut text: &str, keys: &mut Vec<u64>, most: usize) -> bool {
    const PIECE_BYTES: usize = 4 << 10;
    while !text.is_empty() {
        let ends_word = |byte: u8| byte.is_ascii() && !byte.is_ascii_alphanumeric();
        let gap = text.bytes().skip(PIECE_BYTES).position(ends_word);
        let (piece, rest) = text.split_at(gap.map_or(text.len(), |gap| PIECE_BYTES + gap));
        keys.extend(Words::of(spaced(piece)).keys());
        if keys.len() > most {
            keys.sort_unstable();
            keys.dedup();
        }
        if keys.len() > most {
            return false;
        }
        text = rest;
    }
    true
}

/// A text's words in lower case, with one space on either side of each. A word is a run of letters and
/// digits, with the combining marks that follow them.
fn spaced(text: &str) -> String {
    let is_mark =
        |c| GeneralCategoryGroup::Mark.contains(CodePointMapData::<GeneralCategory>::new().get(c));
    let words = text.split(|c: char| !c.is_alphanumeric() && (c.is_ascii() || !is_mark(c)));
    let words = words.map(|word| word.trim_start_matches(|c: char| !c.is_alphanumeric()));
    words
        .filter(|word| !word.is_empty())
        .fold(" ".to_owned(), |all, word| all + word + " ")
        .to_lowercase()
}

/// One spelling for all those of a text in lower case: Unicode's canonical caseless form, in which
/// "große" is "grosse". The dot that Turkish "İ" leaves on its "i" is dropped too.
fn folded(text: String) -> String {
    if text.is_ascii() {
        return text;
    }
    let decomposer = DecomposingNormalizer::new_nfd();
    let decomposed = decomposer.normalize(&text);
    decomposer.normalize(&CaseMapper::new().fold_string(&decomposed)).replace("i\u{307}", "i")
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use serde_json::json;
    use trellis_types::payload::Payload;
    use trellis_types::{FieldType, Fields};

    use crate::{Dialect, Document, Filter};

    thread_local! {
        pub(super) static CUT_BYTES: Cell<usize> = const { Cell::new(0) };
    }

    #[test]
    fn a_text_with_too_many_words_for_a_column_is_not_cut_to_its_end() {
        let keys_of = |text: String| {
            let json = json!({"a": text}).to_string();
            let document = Document::parse(&Payload { id_text: "", json: &json }.encode());
            document.keys("a", FieldType::Text, &mut Vec::new()).map(<[u64]>::to_vec)
        };
        let words = |count| String::from_iter((0..count).map(|n| format!("Größe{n}Σ, ")));
        assert_eq!(keys_of(words(4000)), None);
        assert!(CUT_BYTES.get() < 10_000, "{}", CUT_BYTES.get());
        assert_eq!(keys_of(words(256).repeat(15)).map(|keys| keys.len()), Some(256));
        assert_eq!(keys_of(words(200).repeat(15)), keys_of(words(200)));
        assert_eq!(keys_of(words(256).repeat(15) + "more"), None);
    }

    #[test]
    fn a_text_is_cut_into_words_once_for_all_conditions() {
        let fields = Fields::from(["a", "b"].map(|name| (name.into(), FieldType::Text)));
        let condition = |key| json!({"key": key, "match": {"text": "rare word"}});
        let filter =
            json!({"must": condition("b"), "must_not": vec![condition("a"); 100]}).to_string();
        let text = "some word ".repeat(1000);
        let json = json!({"a": [text, "more"], "b": "word, rare"}).to_string();
        for dialect in [Dialect::Own, Dialect::Qdrant] {
            let filter = Filter::parse_in(dialect, &fields, &filter, &|_| unreachable!()).unwrap();
            CUT_BYTES.set(0);
            assert!(filter.matches(1.into(), &Payload { id_text: "", json: &json }.encode()));
            assert!(CUT_BYTES.get() < 2 * text.len(), "{}", CUT_BYTES.get());
        }
    }
}
