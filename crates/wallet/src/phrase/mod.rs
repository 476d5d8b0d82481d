//! Recovery phrases: BIP 39 English words, read as people copy them.

mod sheet;

use std::fmt;
use std::str::FromStr;

use bip39::{Language, Mnemonic};
use veil_protocol::{Seed, ViewKey};
use zeroize::Zeroizing;

use self::sheet::Sheet;

/// The words from which all of an owner's keys follow. `Display` shows them; `Debug` does not.
#[derive(Clone, PartialEq, Eq)]
pub struct Phrase(Mnemonic);

/// Why some text is not a phrase. Words are secret, so errors give only their places.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PhraseError {
    /// Too many or too few words.
    #[error("a recovery phrase has 24 words (or 12, 15, 18 or 21), and this one has {0}")]
    WordCount(usize),
    /// A word, counted from 1, is in no phrase.
    #[error("word {0} of the phrase is not in the BIP 39 English list; check its spelling")]
    UnknownWord(usize),
    /// The numbers beside the words do not give one order.
    #[error(
        "the numbers beside the words repeat, or some are missing; number each word once, or \
         write the words in order with no numbers"
    )]
    Numbering,
    /// The last word does not fit the others.
    #[error(
        "the phrase fails its checksum: a word is wrong or out of order; if the words stand in \
         columns, number them"
    )]
    Checksum,
    /// It was given in the place of a phrase.
    #[error("this is a view key, not a recovery phrase; give it to `veil wallet watch`")]
    ViewKey,
}

/// The seed of a directory, whose `secret` is a phrase or a view key.
pub(crate) fn seed_in(secret: &str) -> Result<Seed, PhraseError> {
    match ViewKey::is_meant_by(secret).then(|| secret.parse()) {
        Some(Ok(view_key)) => Ok(Seed::watching(view_key)),
        _ => Ok(secret.parse::<Phrase>()?.seed()),
    }
}

impl Phrase {
    /// The words in a new phrase, and the most in any.
    pub const WORDS: usize = 24;

    /// A new phrase of 24 words.
    pub fn generate() -> Self {
        Self::from_entropy(&rand::random())
    }

    /// The 24 words that encode `entropy`.
    pub fn from_entropy(entropy: &[u8; 32]) -> Self {
        Self(Mnemonic::from_entropy(entropy).expect("32 bytes make 24 words"))
    }

    /// Takes one hash: with at least 128 bits of entropy there is nothing to stretch.
    pub fn seed(&self) -> Seed {
        Seed::from_entropy(&Zeroizing::new(self.0.to_entropy()))
    }

    /// How many words `text` holds, for a prompt that must know whether more will come.
    pub fn count_words(text: &str) -> usize {
        Sheet::read(text).words.len()
    }
}

/// Ignores case, labels, punctuation and line breaks, and puts numbered words in order. The first
/// four letters of a word are enough.
impl FromStr for Phrase {
    type Err = PhraseError;

    fn from_str(text: &str) -> Result<Self, PhraseError> {
        if ViewKey::is_meant_by(text) {
            return Err(PhraseError::ViewKey);
        }
        let sheet = Sheet::read(text);
        if ![12, 15, 18, 21, Self::WORDS].contains(&sheet.words.len()) {
            return Err(PhraseError::WordCount(sheet.words.len()));
        }
        let typed = sheet.in_order().ok_or(PhraseError::Numbering)?;
        let words: Vec<_> = (typed.iter().zip(1..))
            .map(|(word, place)| complete(word).ok_or(PhraseError::UnknownWord(place)))
            .collect::<Result<_, _>>()?;
        let words = Zeroizing::new(words.join(" "));
        let parsed = Mnemonic::parse_in_normalized(Language::English, &words);
        parsed.map(Self).map_err(|_| PhraseError::Checksum)
    }
}

fn complete(typed: &str) -> Option<&'static str> {
    let word = Language::English.words_by_prefix_iter(typed).next()?;
    (word == typed || typed.len() >= 4).then_some(word)
}

impl fmt::Display for Phrase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Debug for Phrase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Phrase(hidden)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn words() -> (Phrase, Vec<String>) {
        let phrase = Phrase::from_entropy(&std::array::from_fn(|i| i as u8 * 7));
        let words = phrase.to_string().split(' ').map(str::to_owned).collect();
        (phrase, words)
    }

    #[test]
    fn reads_a_phrase_however_it_was_written_down() {
        let (phrase, words) = words();
        let numbered = words.iter().zip(1..).map(|(word, n)| format!("{n}. {word}\r\n"));
        let full_width = |c| char::from_u32(c as u32 + 0xfee0).filter(|_| c != ' ').unwrap_or(c);
        let clipped = words.iter().map(|word| format!("{word:.4}, "));
        for text in [
            format!("\u{feff}  {}\n", words.join("\t").to_uppercase()),
            format!("{{\"phrase\": \"{phrase}\"}}"),
            format!("{{\"account\": \"veil1qq\", \"phrase\": \"{phrase}\"}}"),
            format!("My 24-word recovery phrase:\n{phrase}"),
            format!("17,{phrase}"),
            words.join(":"),
            phrase.to_string().chars().map(full_width).collect(),
            numbered.collect(),
            clipped.collect(),
        ] {
            assert_eq!(text.parse(), Ok(phrase.clone()));
        }
    }

    #[test]
    fn numbers_decide_the_order_in_any_layout() {
        let (phrase, words) = words();
        let items: [fn(usize, &str) -> String; 7] = [
            |at, word| format!("{}. {word}\t", at + 1),
            |at, word| format!("{:02}){word}", at + 1),
            |at, word| format!("{}: {word} ", at + 1),
            |at, word| format!("Word #{}: {word}\r\n", at + 1),
            |at, word| format!("{word},{}\n", at + 1),
            |at, word| format!("{word}: {}\n", at + 1),
            |at, word| format!("{at},{word}\n"),
        ];
        let in_columns =
            |count: usize| (0..24).map(|n| n % count * (24 / count) + n / count).collect();
        let backwards: Vec<usize> = (0..24).rev().collect();
        for order in [in_columns(1), in_columns(2), in_columns(3), in_columns(4), backwards] {
            for item in items {
                let text: String = order.iter().map(|&at| item(at, &words[at])).collect();
                assert_eq!(text.parse(), Ok(phrase.clone()), "{text}");
            }
        }
    }

    #[test]
    fn numbers_that_leave_the_order_in_doubt_are_refused() {
        let (phrase, words) = words();
        let numbered = |words: &[String], number: fn(usize) -> usize| {
            let items = words.iter().zip(1..).map(|(word, n)| format!("{}. {word}\n", number(n)));
            items.collect::<String>().parse::<Phrase>()
        };
        assert_eq!(numbered(&words, |_| 1), Ok(phrase));
        assert_eq!(numbered(&words, |n| n % 12), Err(PhraseError::Numbering));
        assert_eq!(numbered(&words[12..], |n| n + 12), Err(PhraseError::Numbering));
        let rows = format!("2. {}\n1. {}", words[12..].join(" "), words[..12].join(" "));
        assert_eq!(rows.parse::<Phrase>(), Err(PhraseError::Numbering));
    }

    /// The library wipes its words only if its `zeroize` feature is on.
    const _: fn(&Phrase) -> &dyn zeroize::ZeroizeOnDrop = |phrase| &phrase.0;

    #[test]
    fn says_what_is_wrong_without_showing_a_word() {
        let (_, mut words) = words();
        assert_eq!("".parse::<Phrase>(), Err(PhraseError::WordCount(0)));
        assert_eq!(words[1..].join(" ").parse::<Phrase>(), Err(PhraseError::WordCount(23)));
        words.swap(2, 3);
        assert_eq!(words.join(" ").parse::<Phrase>(), Err(PhraseError::Checksum));
        words[6] = "abandom".into();
        assert_eq!(words.join(" ").parse::<Phrase>(), Err(PhraseError::UnknownWord(7)));
    }
}
