//! Accounts as people see them: bech32m (BIP-350), whose checksum catches any four wrong characters.
//!
//! JSON keeps hexadecimal, as for every other id. Files and commands take either.

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use serde::{Deserialize, Deserializer};

use crate::AccountId;

const PREFIX: Hrp = Hrp::parse_unchecked("tollgate");

/// Text that should have been an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadAccount {
    /// It begins as an account does, but is not a valid one.
    #[error("mistyped account: its checksum does not match; copy all of it again")]
    Mistyped,
    /// It is in neither form.
    #[error("not an account: one begins with `{PREFIX}1`, as `tollgate wallet balance` shows it")]
    UnknownForm,
}

impl AccountId {
    /// The form to show to people, such as `tollgate1qyqsz…`.
    pub fn to_bech32m(self) -> String {
        bech32::encode::<Bech32m>(PREFIX, &self.0).expect("32 bytes are within bech32m's length")
    }

    /// Reads an account in bech32m, or as 64 hexadecimal digits, which have no checksum.
    pub fn parse(text: &str) -> Result<Self, BadAccount> {
        if !text.to_ascii_lowercase().starts_with(PREFIX.as_str()) {
            return text.parse().or(Err(BadAccount::UnknownForm));
        }
        let checked = CheckedHrpstring::new::<Bech32m>(text).or(Err(BadAccount::Mistyped))?;
        let bytes: Vec<u8> = checked.byte_iter().collect();
        let account = Self(bytes.try_into().or(Err(BadAccount::Mistyped))?);
        // This also rules out a longer prefix, and padding bits that are not zero.
        if account.to_bech32m().eq_ignore_ascii_case(text) {
            Ok(account)
        } else {
            Err(BadAccount::Mistyped)
        }
    }
}

/// For `#[serde(deserialize_with)]` in files that people write.
pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<AccountId, D::Error> {
    AccountId::parse(&String::deserialize(from)?).map_err(serde::de::Error::custom)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ACCOUNT: AccountId = AccountId([0xa7; 32]);

    #[test]
    fn both_forms_read_back_in_either_case() {
        for text in [ACCOUNT.to_bech32m(), ACCOUNT.to_string()] {
            assert_eq!(AccountId::parse(&text), Ok(ACCOUNT));
            assert_eq!(AccountId::parse(&text.to_uppercase()), Ok(ACCOUNT));
        }
    }

    #[test]
    fn every_wrong_missing_extra_or_swapped_character_is_refused() {
        let text = ACCOUNT.to_bech32m();
        for place in 0..text.len() {
            let (head, tail) = text.split_at(place);
            let mut typos = vec![head.to_owned(), format!("{head}{}", &tail[1..])];
            for typed in ('a'..='z').chain('0'..='9') {
                typos.push(format!("{head}{typed}{}", &tail[1..]));
                typos.push(format!("{head}{typed}{tail}"));
            }
            if tail.len() > 1 {
                typos.push(format!("{head}{}{}{}", &tail[1..2], &tail[..1], &tail[2..]));
            }
            for typo in typos.iter().filter(|typo| **typo != text) {
                assert!(AccountId::parse(typo).is_err(), "{typo}");
            }
        }
    }

    #[test]
    fn another_checksum_or_prefix_is_refused() {
        let older = bech32::encode::<bech32::Bech32>(PREFIX, &ACCOUNT.0).unwrap();
        let longer = Hrp::parse("tollgates").unwrap();
        for text in [older, bech32::encode::<Bech32m>(longer, &ACCOUNT.0).unwrap()] {
            assert_eq!(AccountId::parse(&text), Err(BadAccount::Mistyped));
        }
    }
}
