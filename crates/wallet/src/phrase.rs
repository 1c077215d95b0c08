//! A wallet's key as twenty-four words (BIP-39), which is all that a backup needs.
//!
//! The words encode the key itself, with a checksum. Every note and channel key is derived from it.

use bip39::{Language, Mnemonic};
use tollgate_protocol::SecretKey;

/// The words for a key.
pub fn phrase_of(key: &SecretKey) -> String {
    Mnemonic::from_entropy(&key.seed()).expect("BIP-39 has a form for 32 bytes").to_string()
}

/// The key for some words, however they are spaced, capitalised, punctuated or numbered. A title or advice may be
/// on other lines, or before a colon.
pub fn key_of(text: &str) -> Result<SecretKey, BadPhrase> {
    let text = text.to_lowercase();
    let lines = text.split(['\n', '\r', ':']).map(words_in).filter(|words| !words.is_empty());
    let lines: Vec<_> = lines.collect();
    let mut found = Err(BadPhrase::Length(lines.iter().map(Vec::len).sum()));
    let mut fewest_unknown = WORDS / 2;
    let (mut found_end, mut found_layout) = (0, Layout::Ragged);
    for first in 0..lines.len() {
        let (mut words, mut end) = (Vec::new(), first);
        while words.len() < WORDS && end < lines.len() {
            words.extend(&lines[end]);
            end += 1;
        }
        if words.len() != WORDS {
            continue;
        }
        let is_even = lines[first..end].iter().all(|line| line.len() == lines[first].len());
        let mut layout = if is_even { Layout::Even } else { Layout::Ragged };
        // A sheet that has them in columns is read across.
        let mut by_number = words.clone();
        by_number.sort();
        if by_number.iter().zip(1..).all(|(&(number, _), place)| number == Some(place)) {
            (words, layout) = (by_number, Layout::Numbered);
        }
        let words: Vec<_> = words.into_iter().map(|(_, word)| word).collect();
        let unknown = words.iter().filter(|it| Language::English.find_word(it).is_none()).count();
        match (&found, decode(&words.join(" "))) {
            (Ok(seed), Ok(other)) if *seed != other => {
                // Words of a title can add up with most of a phrase by chance.
                if first >= found_end || layout == found_layout {
                    return Err(BadPhrase::Several);
                }
                if layout > found_layout {
                    (found, found_end, found_layout) = (Ok(other), end, layout);
                }
            }
            (Err(_), decoded) if unknown <= fewest_unknown || lines.len() == 1 => {
                fewest_unknown = unknown;
                (found, found_end, found_layout) = (decoded, end, layout);
            }
            _ => {}
        }
    }
    found.map(SecretKey::from_seed)
}

/// How some words stand on their lines. A later kind is likelier to have been written as one phrase.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Layout {
    Ragged,
    Even,
    Numbered,
}

/// Each word of a line, with the number that stands before it.
fn words_in(line: &str) -> Vec<(Option<usize>, &str)> {
    let mut words = Vec::new();
    let mut number = None;
    for token in line.split(|character: char| !character.is_alphanumeric()) {
        let word = token.trim_start_matches(char::is_numeric);
        number = token[..token.len() - word.len()].parse().ok().or(number);
        if !word.is_empty() {
            words.push((number.take(), word));
        }
    }
    words
}

fn decode(phrase: &str) -> Result<[u8; 32], BadPhrase> {
    let words = Mnemonic::parse_normalized(phrase).map_err(|error| match error {
        bip39::Error::UnknownWord(place) => BadPhrase::UnknownWord(place + 1),
        _ => BadPhrase::Checksum,
    })?;
    words.to_entropy().try_into().or(Err(BadPhrase::Length(words.word_count())))
}

/// Why some words are not a wallet. It never repeats them, since they may nearly be one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadPhrase {
    #[error("a seed phrase has {WORDS} words, and this has {0}")]
    Length(usize),
    #[error("word {0} of the seed phrase is not in the BIP-39 list; check its spelling")]
    UnknownWord(usize),
    #[error("the seed phrase does not add up: a word is wrong, or two are out of order")]
    Checksum,
    #[error("that has more than one seed phrase; give one at a time")]
    Several,
}

const WORDS: usize = 24;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phrase_copied_untidily_restores_the_same_key() {
        let key = SecretKey::generate();
        let copied = format!("  {}\n", phrase_of(&key).to_uppercase().replace(' ', "\n  "));
        assert_eq!(key_of(&copied).unwrap().public(), key.public());
    }

    #[test]
    fn a_phrase_is_read_in_the_forms_in_which_people_keep_it() {
        let key = SecretKey::from_seed([9; 32]);
        let phrase = phrase_of(&key);
        let numbered = (1..).zip(phrase.split(' ')).map(|(n, word)| format!("{n}. {word}"));
        let numbered: Vec<_> = numbered.collect();
        let columns = (0..12).map(|row| format!("{}\t{}\r", numbered[row], numbered[row + 12]));
        for kept in [
            format!("{phrase}\n\nWrite these words on paper. Whoever has them has your credit.\n"),
            format!("Seed phrase: \u{200e}“{phrase}”"),
            format!("seed phrase\r\n{}", numbered.join("\r\n")),
            columns.collect(),
            phrase.replace(' ', ", "),
            format!(r#"{{"phrase":"{phrase}"}}"#),
        ] {
            assert_eq!(key_of(&kept).map(|it| it.public()), Ok(key.public()), "{kept}");
        }
        let two = format!("{phrase}\n{}", phrase_of(&SecretKey::from_seed([7; 32])));
        assert_eq!(key_of(&two).unwrap_err(), BadPhrase::Several);
    }

    #[test]
    fn a_title_whose_words_are_in_the_list_makes_no_second_phrase() {
        // About 16 of these also add up with the title and their first 22 words, and as many with the advice.
        for number in 0..4096_u16 {
            let mut seed = [3; 32];
            seed[8..10].copy_from_slice(&number.to_le_bytes());
            let key = SecretKey::from_seed(seed);
            let column = phrase_of(&key).replace(' ', "\n");
            let words = Vec::from_iter(column.lines());
            let numbered = (1..).zip(column.lines()).map(|(n, word)| format!("{n}. {word}\n"));
            let numbered = String::from_iter(numbered);
            for kept in [
                format!("Seed phrase\n{column}"),
                format!("{column}\nKeep safe"),
                format!("Phrase\n{numbered}"),
            ] {
                assert_eq!(key_of(&kept).map(|it| it.seed()), Ok(seed), "{kept}");
            }
            // The last 20 words and the advice look as much like a wrapped phrase as the true one does.
            let wrapped = [&words[..4], &words[4..14], &words[14..]].map(|line| line.join(" "));
            let read = key_of(&format!("{}\nKeep this phrase secret.", wrapped.join("\n")));
            assert!([Ok(seed), Err(BadPhrase::Several)].contains(&read.map(|it| it.seed())));
            let other = phrase_of(&SecretKey::from_seed([7; 32]));
            assert_eq!(key_of(&format!("{numbered}{other}")).unwrap_err(), BadPhrase::Several);
        }
    }

    #[test]
    fn each_slip_of_the_pen_has_its_own_error() {
        let phrase = phrase_of(&SecretKey::from_seed([7; 32]));
        let with = |change: fn(&mut Vec<&str>)| {
            let mut words: Vec<_> = phrase.split(' ').collect();
            change(&mut words);
            key_of(&words.join(" ")).unwrap_err()
        };
        assert_eq!(with(|words| words.truncate(23)), BadPhrase::Length(23));
        assert_eq!(with(|words| words[4] = "tollgate"), BadPhrase::UnknownWord(5));
        assert_eq!(with(|words| words.swap(0, 1)), BadPhrase::Checksum);
    }
}
