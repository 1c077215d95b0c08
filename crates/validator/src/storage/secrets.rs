//! The secrets that a quorum has signed, kept for a restart while there is none.
//!
//! They are encrypted under a key that follows from the validator's, so the data folder alone gives none away.
//! A file that is missing or damaged is only signed again.

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use tollgate_protocol::codec;

use crate::context::Context;

pub const DIRECTORY: &str = "secrets/directory";
pub const GATEWAY: &str = "secrets/gateway";

const NONCE_BYTES: usize = 12;

/// It blocks.
pub fn load<T: BorshDeserialize>(context: &Context, file: &str) -> Option<T> {
    let bytes = context.disk.read(file, 0, usize::MAX)?;
    let (nonce, sealed) = bytes.split_first_chunk::<NONCE_BYTES>()?;
    let opened = cipher(context, file).decrypt(&Nonce::from(*nonce), sealed).ok()?;
    codec::decode(&opened, opened.len()).ok()
}

pub async fn save(context: &Context, file: &'static str, secret: &impl BorshSerialize) {
    let random = context.host.random();
    let nonce: [u8; NONCE_BYTES] = std::array::from_fn(|place| random[place]);
    let sealed = cipher(context, file).encrypt(&Nonce::from(nonce), &codec::encode(secret)[..]);
    let bytes = [&nonce[..], &sealed.expect("it is far below the cipher's limit")].concat();
    let disk = context.disk.clone();
    context.host.compute(move || disk.write(file, &bytes)).await;
}

fn cipher(context: &Context, file: &str) -> ChaCha20Poly1305 {
    let path = (context.network.genesis_hash(), file);
    ChaCha20Poly1305::new(&context.key.derive("tollgate/saved-secret/1", &path).into())
}
