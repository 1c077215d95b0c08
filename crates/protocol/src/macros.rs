//! The boilerplate of newtypes and messages, written once.

/// Gives an item the binary encoding and the comparisons that every message has.
macro_rules! message {
    ($($item:item)*) => {$(
        #[derive(
            Clone, Debug, PartialEq, Eq,
            borsh::BorshSerialize, borsh::BorshDeserialize, borsh::BorshDeserializeBounded,
        )]
        $item
    )*};
}

/// A [`message!`] that also appears in JSON or TOML.
macro_rules! document {
    ($($item:item)*) => {$(
        #[derive(
            Clone, Debug, PartialEq, Eq,
            borsh::BorshSerialize, borsh::BorshDeserialize, borsh::BorshDeserializeBounded,
            serde::Serialize, serde::Deserialize,
        )]
        $item
    )*};
}

/// Gives [`codec::decode`](crate::codec::decode) a type whose hand-written decoder keeps no more memory than it has
/// read. The closure says how much that is.
macro_rules! bounded_by_its_input {
    ($name:ty, $memory:expr) => {
        impl borsh::BorshDeserializeBounded for $name {
            fn deserialize_bounded_alloc<R: std::io::Read>(
                from: &mut R,
                budget: &mut borsh::Budget,
            ) -> std::io::Result<Self> {
                let memory: fn(&Self) -> usize = $memory;
                let value = borsh::BorshDeserialize::deserialize_reader(from)?;
                budget.charge_bytes(memory(&value))?;
                Ok(value)
            }
        }
    };
}

/// Makes a hand-written bounded decoder serve for stored values too, with no bound.
macro_rules! unbounded_when_stored {
    ($name:ty $(where $parameter:ident: $bound:path)?) => {
        impl$(<$parameter: $bound>)? borsh::BorshDeserialize for $name {
            fn deserialize_reader<From: std::io::Read>(from: &mut From) -> std::io::Result<Self> {
                let unlimited = &mut borsh::Budget::from_bytes(usize::MAX);
                borsh::BorshDeserializeBounded::deserialize_bounded_alloc(from, unlimited)
            }
        }
    };
}

/// A fixed string of bytes that people see as hexadecimal.
macro_rules! byte_string {
    ($(#[$doc:meta])* $name:ident, $len:expr) => {
        $(#[$doc])*
        #[derive(
            Clone, Copy, PartialEq, Eq, Hash,
            borsh::BorshSerialize, borsh::BorshDeserialize, borsh::BorshDeserializeBounded,
        )]
        pub struct $name(pub [u8; $len]);

        impl Ord for $name {
            /// By bytes. The first 8 nearly always decide, which spares ordered maps a call to `memcmp` for each key.
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let head = |it: &Self| it.0.first_chunk().map(|head| u64::from_be_bytes(*head));
                head(self).cmp(&head(other)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl std::fmt::Display for $name {
            /// A precision shortens it: `{id:.8}`.
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{}({self:.12})", stringify!($name))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::codec::NotHex;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $len];
                hex::decode_to_slice(text, &mut bytes)
                    .map_err(|_| $crate::codec::NotHex { digits: 2 * $len })?;
                Ok(Self(bytes))
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                to.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                <String as serde::Deserialize>::deserialize(from)?
                    .parse()
                    .map_err(serde::de::Error::custom)
            }
        }
    };
}

/// A whole number with a unit.
macro_rules! integer {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash,
            borsh::BorshSerialize, borsh::BorshDeserialize, borsh::BorshDeserializeBounded,
            serde::Serialize,
        )]
        $(#[$doc])*
        #[serde(transparent)]
        pub struct $name(pub $inner);
    };
}
