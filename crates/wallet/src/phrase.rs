//! A wallet's key as twenty-four words (BIP-39), which is all that a backup needs.
//!
//! The words encode the key itself, with a checksum. Every note and channel key is derived from it.
//!
//! The checksum has 8 bits, so 1 wrong reading in 256 passes it. It must therefore never choose between readings: the
//! [layout](sheet) alone says which words are the phrase, and text that leaves a doubt is refused.

mod sheet;

use bip39::Mnemonic;
use tollgate_protocol::SecretKey;

/// The words for a key.
pub fn phrase_of(key: &SecretKey) -> String {
    Mnemonic::from_entropy(&key.seed()).expect("BIP-39 has a form for 32 bytes").to_string()
}

/// The key for some words, however they are spaced, capitalised, punctuated or numbered. A title or advice may be
/// before a colon, beyond an empty line, or on a line that is not shaped like the phrase's.
pub fn key_of(text: &str) -> Result<SecretKey, BadPhrase> {
    let text = text.to_lowercase();
    let sheet::Reading { words, down_columns } = sheet::read(&text)?;
    let seed = decode(&words.join(" "));
    if down_columns.is_some_and(|other| other != words && decode(&other.join(" ")).is_ok()) {
        return Err(BadPhrase::Columns);
    }
    seed.map(SecretKey::from_seed)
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
    #[error("a seed phrase has {WORDS} words, and this has {0}; remove any title or other text")]
    Length(usize),
    #[error("word {0} of the seed phrase is not in the BIP-39 list; check its spelling")]
    UnknownWord(usize),
    #[error("the seed phrase does not add up: a word is wrong, or two are out of order")]
    Checksum,
    #[error("that has more than one seed phrase; give one at a time")]
    Several,
    #[error(
        "the words' numbers do not run from 1 to {WORDS}, once each; correct them, or give the words alone, in order"
    )]
    Numbers,
    #[error(
        "those words could be read across or down; give them in order on one line, or number each"
    )]
    Columns,
    #[error(
        "it is not clear which of those words are the seed phrase; give only its {WORDS}, in order on one line"
    )]
    Unclear,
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
            format!("Wallet 1: {phrase}"),
            format!("Backup 2027-01-10: {phrase}"),
            format!("24 words:\n{}", numbered.join("\n")),
            format!("10 Jan 2027\n{}\n11 January 2027", numbered.join("\n")),
            format!("Wallet 2: {}", numbered.join(" ").replace('.', ":")),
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
            assert_eq!(read.unwrap_err(), BadPhrase::Length(28));
            let other = phrase_of(&SecretKey::from_seed([7; 32]));
            assert_eq!(key_of(&format!("{numbered}{other}")).unwrap_err(), BadPhrase::Several);
        }
    }

    /// 1024 keys, of which about 4 pass the checksum under any one wrong reading.
    fn keys() -> impl Iterator<Item = ([u8; 32], Vec<String>)> {
        (0..1024_u16).map(|number| {
            let seed = tollgate_protocol::Digest::of("test", &number).0;
            (seed, phrase_of(&SecretKey::from_seed(seed)).split(' ').map(String::from).collect())
        })
    }

    #[test]
    fn a_sheet_in_columns_is_read_by_its_numbers_or_refused() {
        let in_script = |number: usize, zero: u32| {
            let digit = |digit: char| char::from_u32(zero + digit.to_digit(10).unwrap()).unwrap();
            String::from_iter(number.to_string().chars().map(digit))
        };
        for (seed, words) in keys() {
            let read = |label: &dyn Fn(usize) -> String| {
                let cell = |place: usize| label(place + 1) + &words[place];
                let rows = (0..12).map(|row| format!("{}\t{}\n", cell(row), cell(row + 12)));
                key_of(&format!("My 24 words\n{}", String::from_iter(rows))).map(|key| key.seed())
            };
            assert_eq!(read(&|number| format!("{number}: ")), Ok(seed));
            assert_eq!(read(&|number| format!("{number:02}\n")), Ok(seed));
            for zero in [0x660, 0x6f0, 0xff10] {
                assert_eq!(read(&|number| in_script(number, zero) + ". "), Ok(seed));
            }
            read(&|_| String::new()).unwrap_err();
            read(&|number| format!("{} ", char::from_u32(0x245f + number as u32).unwrap()))
                .unwrap_err();
            read(&|number| format!("{}. ", number - 1)).unwrap_err();
            read(&|number| if number <= 12 { format!("{number}. ") } else { String::new() })
                .unwrap_err();
        }
    }

    #[test]
    fn a_title_never_stands_in_for_a_word_that_is_misspelt_or_missing() {
        for (_, words) in keys() {
            for place in [0, 23] {
                let mut misspelt = words.clone();
                misspelt[place] += "xx";
                for kept in [&misspelt[..], &words[..22], &words[4..]] {
                    let numbered =
                        (1..).zip(kept).map(|(number, word)| format!("{number}. {word}\n"));
                    for list in [String::from_iter(numbered), kept.join("\n") + "\n"] {
                        key_of(&format!("Seed phrase\n{list}")).unwrap_err();
                        key_of(&format!("{list}Keep this phrase secret")).unwrap_err();
                    }
                }
            }
        }
    }

    #[test]
    fn a_wrapped_phrase_is_read_across_unless_it_adds_up_downwards_too() {
        let mut refused = 0;
        for (seed, words) in keys() {
            let lines = Vec::from_iter(words.chunks(7).map(|line| line.join(" ")));
            let sheet = format!("Tollgate:\n{}\n\nWrite these words on paper.", lines.join("\n"));
            let read = key_of(&sheet).map(|key| key.seed());
            assert!([Ok(seed), Err(BadPhrase::Columns)].contains(&read), "{sheet}");
            refused += usize::from(read.is_err());
        }
        assert!((1..16).contains(&refused), "{refused}");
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
