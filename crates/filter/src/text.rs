//! Matching a string by its words, or by a part of it.

use serde::{Deserialize, Serialize};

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
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TextMatch {
    rule: TextRule,
    /// Under a rule about words, it is [`spaced`].
    pub(crate) text: String,
}

impl TextMatch {
    pub(crate) fn new(rule: TextRule, text: &str) -> Self {
        let is_literal = matches!(rule, TextRule::Prefix | TextRule::Substring);
        Self { rule, text: if is_literal { text.to_owned() } else { spaced(text) } }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.text == Self::new(self.rule, "").text
    }

    pub(crate) fn holds_for(&self, value: &str) -> bool {
        let (text, mut wanted) = (&self.text, self.text.split_whitespace());
        match self.rule {
            TextRule::Prefix => value.starts_with(text),
            TextRule::Substring => value.contains(text),
            _ if text == " " => false,
            TextRule::Phrase => spaced(value).contains(text),
            rule => {
                let value = spaced(value);
                let mut words = Vec::from_iter(value.split_whitespace());
                words.sort_unstable();
                let has = |word| words.binary_search(&word).is_ok();
                if rule == TextRule::AllWords { wanted.all(has) } else { wanted.any(has) }
            }
        }
    }
}

/// A text's runs of letters and digits, in lower case, with one space on either side of each.
fn spaced(text: &str) -> String {
    let words = text.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty());
    words.fold(" ".to_owned(), |all, word| all + word + " ").to_lowercase()
}
