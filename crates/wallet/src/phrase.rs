//! A wallet's key as twenty-four words (BIP-39), which is all that a backup needs.
//!
//! The words encode the key itself, with a checksum. Every note and channel key is derived from it.

use bip39::Mnemonic;
use tollgate_protocol::SecretKey;

/// The words for a key.
pub fn phrase_of(key: &SecretKey) -> String {
    Mnemonic::from_entropy(&key.seed()).expect("BIP-39 has a form for 32 bytes").to_string()
}

/// The key for some words, however they are spaced or capitalised.
pub fn key_of(phrase: &str) -> Result<SecretKey, BadPhrase> {
    let count = phrase.split_whitespace().count();
    if count != WORDS {
        return Err(BadPhrase::Length(count));
    }
    let words =
        Mnemonic::parse_normalized(&phrase.to_lowercase()).map_err(|error| match error {
            bip39::Error::UnknownWord(place) => BadPhrase::UnknownWord(place + 1),
            _ => BadPhrase::Checksum,
        })?;
    let seed = words.to_entropy().try_into().map_err(|_| BadPhrase::Length(count))?;
    Ok(SecretKey::from_seed(seed))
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
