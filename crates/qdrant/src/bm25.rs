//! The model `qdrant/bm25`, which makes a sparse vector of a text. Its indices and values are those that Qdrant gives,
//! so vectors made there or here can be searched together. The inverse document frequency is the search's part.

use std::collections::BTreeMap;

use qdrant_rust_stemmers::{Algorithm, Stemmer};
use serde::Deserialize;
use trellis_api::{Error, Result, Vector};

use crate::unsupported;
use crate::values::Unsupported;

const MAX_TEXT_BYTES: usize = 256 << 10;
/// The rest of a word is left out.
const MAX_WORD_CHARS: usize = 1024;
/// NLTK's for English, without those that have an apostrophe, at which words are split.
const STOP_WORDS: &str = "a about above after again against ain all am an and any are aren as at be because been before \
    being below between both but by can couldn d did didn do does doesn doing don down during each few for from further \
    had hadn has hasn have haven having he her here hers herself him himself his how i if in into is isn it its itself \
    just ll m ma me mightn more most mustn my myself needn no nor not now o of off on once only or other our ours \
    ourselves out over own re s same shan she should shouldn so some such t than that the their theirs them themselves \
    then there these they this those through to too under until up ve very was wasn we were weren what when where which \
    while who whom why will with won wouldn y you your yours yourself yourselves";

#[derive(Deserialize, Default)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    k: Option<f64>,
    b: Option<f64>,
    avg_len: Option<f64>,
    /// With `none`, no word is left out or stemmed.
    language: Option<String>,
    tokenizer: Option<String>,
    lowercase: Option<bool>,
    ascii_folding: Unsupported,
    min_token_len: Unsupported,
    max_token_len: Unsupported,
}

pub fn embed(model: &str, text: &str, options: Options) -> Result<Vector> {
    if !["qdrant/bm25", "bm25"].iter().any(|name| name.eq_ignore_ascii_case(model)) {
        return Err(unsupported("a model other than `qdrant/bm25`"));
    }
    let is_english = match options.language.as_deref() {
        None | Some("english" | "en") => true,
        Some("none") => false,
        Some(_) => return Err(unsupported("a `language` other than `english` or `none`")),
    };
    if options.tokenizer.is_some_and(|it| it != "word") || options.lowercase == Some(false) {
        return Err(unsupported("a tokenizer other than `word` in lower case"));
    }
    let (k, b, usual_length) =
        (options.k.unwrap_or(1.2), options.b.unwrap_or(0.75), options.avg_len.unwrap_or(256.0));
    if k < 0.0 || !(0.0..=1.0).contains(&b) || usual_length <= 0.0 || text.len() > MAX_TEXT_BYTES {
        return Err(Error::invalid(
            "give up to 256 KiB of text, a `b` from 0 to 1, and a positive `k` and `avg_len`",
        ));
    }
    let counts = count_words(text, is_english);
    let saturation = k * (1.0 - b + b * counts.values().sum::<f64>() / usual_length);
    let term = |(index, count)| (index, (count * (k + 1.0) / (count + saturation)) as f32);
    let (indices, values) = counts.into_iter().map(term).unzip();
    Ok(Vector::sparse(indices, values))
}

fn count_words(text: &str, is_english: bool) -> BTreeMap<u32, f64> {
    static SORTED: std::sync::LazyLock<Vec<&str>> =
        std::sync::LazyLock::new(|| STOP_WORDS.split_whitespace().collect());
    let (stemmer, mut counts) = (Stemmer::create(Algorithm::English), BTreeMap::new());
    for word in text.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()) {
        let word = word[..word.char_indices().nth(MAX_WORD_CHARS).map_or(word.len(), |it| it.0)]
            .to_lowercase();
        let term = match is_english {
            true if SORTED.binary_search(&&word[..]).is_ok() => continue,
            true => stemmer.stem(&word),
            false => word.as_str().into(),
        };
        *counts.entry(murmur3(term.as_bytes()).cast_signed().unsigned_abs()).or_default() += 1.0;
    }
    counts
}

/// MurmurHash3 in 32 bits, with a seed of zero.
fn murmur3(bytes: &[u8]) -> u32 {
    let scramble =
        |word: u32| word.wrapping_mul(0xcc9e_2d51).rotate_left(15).wrapping_mul(0x1b87_3593);
    let (words, rest) = bytes.as_chunks();
    let mix = |hash: u32, &word| {
        (hash ^ scramble(u32::from_le_bytes(word)))
            .rotate_left(13)
            .wrapping_mul(5)
            .wrapping_add(0xe654_6b64)
    };
    let last = rest.iter().rfold(0, |word, &byte| word << 8 | u32::from(byte));
    let hash = words.iter().fold(0, mix) ^ scramble(last) ^ bytes.len() as u32;
    let hash = (hash ^ hash >> 16).wrapping_mul(0x85eb_ca6b);
    let hash = (hash ^ hash >> 13).wrapping_mul(0xc2b2_ae35);
    hash ^ hash >> 16
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_has_the_terms_that_qdrant_gives_it() {
        assert!(STOP_WORDS.split_whitespace().is_sorted());
        let vector = embed("Qdrant/bm25", "Hello, it's the WORLDS", Options::default()).unwrap();
        assert_eq!(vector.indices, [74_040_069, 613_153_351]);
        assert!(vector.values.iter().all(|value| (value - 1.6832).abs() < 1e-4));
    }
}
