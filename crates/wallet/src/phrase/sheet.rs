//! The words and numbers on a sheet that holds a phrase, whatever its layout.

use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

/// Words in lower case, and numbers, each in the order in which they were written.
#[derive(Default)]
pub(super) struct Sheet {
    pub words: Zeroizing<Vec<String>>,
    numbers: Vec<usize>,
}

impl Sheet {
    pub fn read(text: &str) -> Self {
        // What `wallet new --json` printed.
        #[derive(serde::Deserialize)]
        struct Printed<'a> {
            phrase: &'a str,
        }
        let text = serde_json::from_str(text).map_or(text, |Printed { phrase }| phrase);
        // Undoes the ligatures of a PDF, and full-width letters and digits.
        let text: Zeroizing<String> =
            text.nfkc().flat_map(char::to_lowercase).collect::<String>().into();
        let mut sheet = Self::default();
        for line in text.split(['\n', '\r']).map(without_label) {
            sheet.words.extend(runs(line, char::is_alphabetic).map(str::to_owned));
            let numbers = runs(line, |c| c.is_ascii_digit());
            sheet.numbers.extend(numbers.map(|digits| digits.parse().unwrap_or(usize::MAX)));
        }
        // A column's heading. "phrase" is also a word in the list.
        if sheet.words.len() % 3 == 1 && sheet.words[0] == "phrase" {
            sheet.words.remove(0);
        }
        sheet
    }

    /// The words in the order that their numbers give, unless the numbers leave that in doubt.
    pub fn in_order(&self) -> Option<Vec<&str>> {
        let (numbers, words) = (&self.numbers, self.words.iter().map(String::as_str));
        // Markdown lets every item of a list be "1.".
        let numbers_each = numbers.len() == words.len() && numbers.iter().any(|n| *n != numbers[0]);
        if !numbers_each {
            return numbers.is_sorted().then(|| words.collect());
        }
        let mut numbered: Vec<_> = numbers.iter().copied().zip(words).collect();
        numbered.sort_by_key(|(number, _)| *number);
        let first = numbered[0].0.min(1);
        let complete = numbered.iter().zip(first..).all(|((number, _), due)| *number == due);
        complete.then(|| numbered.into_iter().map(|(_, word)| word).collect())
    }
}

/// Drops a title such as "My recovery phrase:", and the "word" of "Word 7:", which is in the list.
fn without_label(line: &str) -> &str {
    let Some((label, rest)) = line.split_once(':') else { return line };
    let label_words: Vec<_> = runs(label, char::is_alphabetic).collect();
    let numbers_a_word =
        rest.contains(|c: char| c.is_ascii_digit()) && !rest.contains(char::is_alphabetic);
    match label_words[..] {
        _ if numbers_a_word || rest.contains(':') => line,
        [] => line,
        ["word" | "words"] => line.trim_start_matches(|c: char| !c.is_ascii_digit() && c != ':'),
        _ => rest,
    }
}

fn runs(text: &str, belongs: impl Fn(char) -> bool) -> impl Iterator<Item = &str> {
    text.split(move |c| !belongs(c)).filter(|run| !run.is_empty())
}
