//! One link that takes a user from nothing to a working proxy.
//!
//! The network's identity is the hash of its genesis, so the relays can supply the genesis and not
//! alter it. From there on all that they pass along is certified.

use std::fmt;
use std::io::{self, Read, Write};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshDeserializeBounded, BorshSerialize, Budget};
use rand::seq::SliceRandom;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tollgate_protocol::{Contact, Digest, EraNumber, Mirror, Network, NetworkId};

use crate::gift::Gift;
use crate::link::{self, BadLink};

/// A network, a few ways into it, and perhaps some credit. Whoever holds one can block its relays.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Invitation {
    /// Which network.
    pub network: NetworkId,
    /// Three is usual. With an exit among them, the first connection need not wait for a pass.
    pub relays: Vec<Introduction>,
    /// For the first to accept.
    pub gift: Option<Gift>,
    /// The digest of the newest era that its author knew, after era 0. It proves nothing, and only decides
    /// between rivals.
    pub era: Option<Digest>,
    /// For when all of its relays are blocked. At most [`Self::MAX_MIRRORS`].
    pub mirrors: Vec<Mirror>,
}

/// What follows an [`Invitation`]'s gift. It is left out if it is empty, as it always was in format 1.
#[derive(Debug, Default, PartialEq, BorshSerialize, BorshDeserializeBounded)]
#[allow(missing_docs, reason = "they are the invitation's fields")]
pub struct InvitationEnd {
    pub era: Option<Digest>,
    pub mirrors: Vec<Mirror>,
}

impl BorshSerialize for Invitation {
    fn serialize<W: Write>(&self, to: &mut W) -> io::Result<()> {
        let Self { network, relays, gift, era, mirrors } = self;
        borsh::to_writer(&mut *to, &(network, relays, gift))?;
        let end = InvitationEnd { era: *era, mirrors: mirrors.clone() };
        if end != InvitationEnd::default() {
            borsh::to_writer(to, &end)?;
        }
        Ok(())
    }
}

impl BorshDeserializeBounded for Invitation {
    fn deserialize_bounded_alloc<R: Read>(from: &mut R, budget: &mut Budget) -> io::Result<Self> {
        let (network, relays, gift) = <_>::deserialize_bounded_alloc(from, budget)?;
        let mut rest = Vec::new();
        from.read_to_end(&mut rest)?;
        let end: InvitationEnd = if rest.is_empty() {
            Default::default()
        } else {
            borsh::from_slice_bounded(&rest, budget)?
        };
        if !rest.is_empty() && end == InvitationEnd::default() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(Self { network, relays, gift, era: end.era, mirrors: end.mirrors })
    }
}

/// A relay on someone's word.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, BorshDeserializeBounded,
)]
pub struct Introduction {
    /// How to reach it.
    pub contact: Contact,
    /// Whether it connects to the open internet.
    pub exit: bool,
}

impl Invitation {
    const PREFIX: &str = "tollgate:";
    /// More would let one link fill a client's table with its author's friends.
    const MAX_RELAYS: usize = 8;
    /// More would make a link too long for a QR code.
    pub const MAX_MIRRORS: usize = 2;

    /// One with no gift, that names the network's newest era, and a few of these mirrors at random.
    pub fn to(network: &Network, relays: Vec<Introduction>, mut mirrors: Vec<Mirror>) -> Self {
        mirrors.shuffle(&mut tollgate_runtime::rng());
        mirrors.truncate(Self::MAX_MIRRORS);
        let era = Some(network.era()).filter(|era| *era != EraNumber::GENESIS);
        let era = era.and_then(|era| network.digest_of(era));
        Self { era, mirrors, ..Self::new(network.genesis_hash(), relays) }
    }

    /// One that names only relays.
    pub fn new(network: NetworkId, relays: Vec<Introduction>) -> Self {
        Self { network, relays, gift: None, era: None, mirrors: Vec::new() }
    }

    fn first_in(text: &str) -> Result<Self, BadLink> {
        let invitation: Self = link::decode(Self::PREFIX, text)?;
        let is_sound = (1..=Self::MAX_RELAYS).contains(&invitation.relays.len())
            && invitation.mirrors.len() <= Self::MAX_MIRRORS;
        if is_sound { Ok(invitation) } else { Err(BadLink::Damaged) }
    }
}

/// Either kind of link.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant is named for its type")]
pub enum Link {
    Invitation(Invitation),
    Gift(Gift),
}

impl Link {
    /// The credit in it, if any.
    pub fn gift(&self) -> Option<Gift> {
        match self {
            Self::Invitation(invitation) => invitation.gift,
            Self::Gift(gift) => Some(*gift),
        }
    }

    fn first_in(text: &str) -> Result<Self, BadLink> {
        match text.parse() {
            Err(BadLink::Prefix(_)) => match Invitation::first_in(text) {
                Err(BadLink::Prefix(_)) => Err(BadLink::NoGiftOrInvitation),
                invitation => invitation.map(Self::Invitation),
            },
            gift => gift.map(Self::Gift),
        }
    }
}

impl FromStr for Link {
    type Err = BadLink;

    /// Refuses a text with two different links, since its sender would think that both were taken.
    fn from_str(text: &str) -> Result<Self, BadLink> {
        const MAX_LINKS: usize = 8;
        let link = Self::first_in(text);
        let text = &text.replace(is_invisible, "");
        let mut bounds: Vec<_> = [Invitation::PREFIX, Gift::PREFIX]
            .into_iter()
            .flat_map(|prefix| link::starts(prefix, text).into_iter().take(MAX_LINKS))
            .chain([text.len()])
            .collect();
        bounds.sort_unstable();
        let parts = bounds.windows(2).map(|part| Self::first_in(&text[part[0]..part[1]]));
        let mut found: Vec<_> = parts.chain([link.clone()]).flatten().collect();
        found.dedup();
        // A link that is cut short counts too, unless it is a preview of the whole one.
        let mut openings =
            Vec::from_iter(bounds.iter().filter_map(|start| link::opening(&text[*start..])));
        openings.dedup();
        if found.len() > 1 || openings.len() > 1 { Err(BadLink::Several) } else { link }
    }
}

/// Soft hyphens, joiners and marks of direction, which messengers insert.
fn is_invisible(character: char) -> bool {
    matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
}

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&link::encode(Self::PREFIX, self))
    }
}

impl FromStr for Invitation {
    type Err = BadLink;

    /// Like [`Link`], it refuses a text with two different links.
    fn from_str(text: &str) -> Result<Self, BadLink> {
        match text.parse::<Link>() {
            Ok(Link::Invitation(invitation)) => Ok(invitation),
            Err(BadLink::Several) => Err(BadLink::Several),
            _ => Self::first_in(text),
        }
    }
}

impl Serialize for Invitation {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Invitation {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::first_in(&<String as Deserialize>::deserialize(from)?)
            .map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Amount, BridgeSecret, Disguise, RelayId};

    use super::*;

    fn introduction(number: u8, exit: bool) -> Introduction {
        let contact = Contact {
            relay: RelayId([number; 32]),
            address: ([192, 0, 2, number], 443).into(),
            pin: Digest([number; 32]),
            bridge_secret: BridgeSecret([number; 16]),
            disguise: Disguise { site: "www.example.org".parse().ok(), ..Disguise::default() },
            via: None,
        };
        Introduction { contact, exit }
    }

    fn invitation() -> Invitation {
        let relays = (0..3).map(|number| introduction(number, number == 0)).collect();
        Invitation {
            network: NetworkId([9; 32]),
            relays,
            gift: Some(Gift::new(Amount(1 << 30))),
            era: Some(Digest([8; 32])),
            mirrors: Vec::new(),
        }
    }

    #[test]
    fn a_message_with_two_links_is_refused_unless_they_are_the_same() {
        let [one, two] = [1, 2].map(|amount| Link::Gift(Gift::new(Amount(amount))));
        let links = [one, two, Link::Invitation(invitation()), Link::Invitation(invitation())];
        let text = |link: &Link| match link {
            Link::Invitation(invitation) => invitation.to_string(),
            Link::Gift(gift) => gift.to_string(),
        };
        for first in &links {
            for second in &links {
                let expected = if first == second { Ok(first) } else { Err(&BadLink::Several) };
                for between in ["\n> ", "，", "，2GB；礼物二：", "\u{a0}and ", ""] {
                    let message = format!("Tollgate: {}{between}{}", text(first), text(second));
                    assert_eq!(message.parse::<Link>().as_ref(), expected, "{message}");
                }
            }
        }
    }

    #[test]
    fn an_invitation_is_not_taken_from_a_message_that_has_another_link() {
        let message = format!("Join {}\nand take {}", invitation(), Gift::new(Amount(1)));
        assert_eq!(message.parse::<Invitation>(), Err(BadLink::Several));
    }

    #[test]
    fn a_second_link_is_noticed_though_it_is_cut_short_or_has_a_mark_in_its_prefix() {
        let [whole, other] = [1, 2].map(|amount| Gift::new(Amount(amount)).to_string());
        for other in [other[..40].to_owned(), other.replacen("toll", "toll\u{200b}", 1)] {
            assert_eq!(format!("{whole} {other}").parse::<Link>(), Err(BadLink::Several));
        }
        assert!(format!("{}... {whole}", &whole[..40]).parse::<Link>().is_ok());
    }

    #[test]
    fn three_relays_and_a_gift_fit_in_a_chat_message_and_survive_line_wrapping() {
        let invitation = invitation();
        let mut link = invitation.to_string();
        assert!(link.len() < 600, "{} characters", link.len());
        link.insert_str(72, "\r\n  ");
        assert_eq!(link.parse(), Ok(invitation));
    }

    #[test]
    fn a_link_is_found_whatever_a_messenger_put_around_it() {
        let link = invitation().to_string();
        let (start, end) = link.split_at(60);
        for message in [
            format!("\u{200f}\u{202a}{link}\u{202c}"),
            link.replacen('t', "T", 1),
            format!("{link}."),
            "[12:01] Tollgate: hello\n".repeat(300) + &link,
            format!("Here is Tollgate: open \"{link}\" and enjoy"),
            format!("سلام {link}، موفق باشی"),
            format!("邀请：{link}，里面有2GB流量"),
            format!("{link}\u{a0}enjoy"),
            format!("> {start}\n> {end}\nSent from my phone"),
            format!("{start}\u{200b}\u{ad}{end}"),
        ] {
            assert_eq!(
                message.parse::<Invitation>().map(|found| found.to_string()),
                Ok(link.clone()),
                "{message}"
            );
        }
    }

    #[test]
    fn any_changed_or_missing_character_is_noticed() {
        let link = invitation().to_string();
        for place in Invitation::PREFIX.len()..link.len() {
            let other = if &link[place..=place] == "A" { "B" } else { "A" };
            let changed = format!("{}{other}{}", &link[..place], &link[place + 1..]);
            assert_eq!(changed.parse::<Invitation>(), Err(BadLink::Damaged));
            assert_eq!(link[..place].parse::<Invitation>(), Err(BadLink::Damaged));
        }
    }

    #[test]
    fn where_either_kind_of_link_will_do_the_refusal_of_another_names_both() {
        let said = "tollgate-relay:4Fz".parse::<Link>().unwrap_err().to_string();
        assert!(said.contains(Gift::PREFIX) && said.contains(Invitation::PREFIX), "{said}");
    }

    #[test]
    fn a_gift_is_not_mistaken_for_an_invitation() {
        let gift = Gift::new(Amount(1)).to_string();
        assert_eq!(gift.parse::<Invitation>(), Err(BadLink::Prefix(Invitation::PREFIX)));
    }
}
