//! Text that anyone can paste in a chat. The checksum is made right, so that the value is reached.

use tollgate_protocol::{Amount, Digest};
use tollgate_wallet::{Gift, Introduction, Invitation};

use crate::world::{contact, key, network};

pub fn text(bytes: &[u8]) {
    let checksum = Digest::of("tollgate/link/1", bytes);
    let sealed = bs58::encode([bytes, &checksum.0[..4]].concat()).into_string();
    let plain = String::from_utf8_lossy(bytes);
    for text in
        links().iter().map(|link| format!("{}{sealed}", split(link).0)).chain([plain.into()])
    {
        _ = text.parse::<Gift>();
        drop(text.parse::<Invitation>());
        drop(tollgate_wallet::key_of(&text));
    }
}

pub fn texts() -> Vec<Vec<u8>> {
    let value = |link: &String| {
        let sealed = bs58::decode(split(link).1).into_vec().expect("a link ends in Base58");
        sealed[..sealed.len() - 4].to_vec()
    };
    let phrase = tollgate_wallet::phrase_of(key(0));
    links().iter().map(value).chain([phrase.into()]).collect()
}

fn links() -> Vec<String> {
    let gift = Gift::new(Amount(5));
    let relays = vec![Introduction { contact: contact(), exit: true }];
    let invitation = Invitation { gift: Some(gift), ..Invitation::new(network().id(), relays) };
    vec![gift.to_string(), invitation.to_string()]
}

fn split(link: &str) -> (&str, &str) {
    link.split_at(link.rfind([':', '/', '#']).map_or(0, |place| place + 1))
}
