//! The secrets that a quorum has signed, kept for a restart while there is none.
//!
//! They are encrypted under a key that follows from the validator's, so the data folder alone gives none away.
//! A file that is missing or damaged is only signed again.

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use tollgate_protocol::{Digest, NetworkId, SecretKey, codec};

use crate::context::Context;
use crate::storage::disk::{Disk, INHERITED_DIR};

pub const DIRECTORY: &str = "secrets/directory";
pub const GATEWAY: &str = "secrets/gateway";

/// Names the secret that witnesses keep for a validator.
const COPY_KEY: &str = "witnesses/copy-key";

const NONCE_BYTES: usize = 12;
/// A nonce, a key and a tag.
const SEALED_KEY_BYTES: usize = NONCE_BYTES + 32 + 16;

/// It blocks.
pub fn load<T: BorshDeserialize>(context: &Context, file: &str) -> Option<T> {
    load_from(&*context.disk, &context.key, context.network.log(), file)
}

/// The same from any log's folder.
pub fn load_from<T: BorshDeserialize>(
    disk: &dyn Disk,
    identity: &SecretKey,
    log: NetworkId,
    file: &str,
) -> Option<T> {
    open(key(identity, log, file), &disk.load(file)?)
}

pub async fn save(context: &Context, file: &'static str, secret: &impl BorshSerialize) {
    let bytes = seal(key(&context.key, context.network.log(), file), context.host.random(), secret);
    let disk = context.disk.clone();
    context.host.compute(move || disk.write(file, &bytes)).await;
}

/// Encrypts the key to a log's copies, for witnesses to keep. A log has only one, so its nonce can follow from it.
pub fn seal_copy_key(identity: &SecretKey, log: NetworkId, copy_key: [u8; 32]) -> Vec<u8> {
    let nonce = identity.derive("tollgate/copy-key-nonce/1", &copy_key);
    seal(key(identity, log, COPY_KEY), nonce, &copy_key)
}

pub fn open_copy_key(identity: &SecretKey, log: NetworkId, sealed: &[u8]) -> Option<[u8; 32]> {
    open(key(identity, log, COPY_KEY), sealed.get(..SEALED_KEY_BYTES)?)
}

/// Keeps the key to the copies of a log that has been exported, for the log that follows. It blocks.
pub fn bequeath_copy_key(
    disk: &dyn Disk,
    identity: &SecretKey,
    log: NetworkId,
    copy_key: [u8; 32],
) {
    disk.write(&bequest_file(log), &seal_copy_key(identity, log, copy_key));
}

/// The key to the copies of the log before the last restart, if this validator exported that log. It blocks.
pub fn inherited_copy_key(context: &Context) -> Option<[u8; 32]> {
    let ended = context.network.before_restart()?.log();
    open_copy_key(&context.key, ended, &context.disk.load(&bequest_file(ended))?)
}

/// Encrypts the key to an ended log's copies for whoever has the `next` log's. It follows what [`seal_copy_key`] gives.
pub fn seal_ended_key(next: [u8; 32], ended: [u8; 32]) -> Vec<u8> {
    seal(key_for_ended(next), Digest::of("tollgate/ended-key-nonce/1", &(next, ended)).0, &ended)
}

pub fn open_ended_key(next: [u8; 32], sealed: &[u8]) -> Option<[u8; 32]> {
    open(key_for_ended(next), sealed.get(SEALED_KEY_BYTES..)?)
}

fn key_for_ended(next: [u8; 32]) -> [u8; 32] {
    Digest::of("tollgate/ended-key/1", &next).0
}

fn bequest_file(log: NetworkId) -> String {
    format!("{INHERITED_DIR}/copy-key-{log:.12}")
}

pub fn seal(key: [u8; 32], random: [u8; 32], secret: &impl BorshSerialize) -> Vec<u8> {
    let nonce: [u8; NONCE_BYTES] = std::array::from_fn(|place| random[place]);
    let cipher = ChaCha20Poly1305::new(&key.into());
    let sealed = cipher.encrypt(&Nonce::from(nonce), &codec::encode(secret)[..]);
    [&nonce[..], &sealed.expect("it is far below the cipher's limit")].concat()
}

pub fn open<T: BorshDeserialize>(key: [u8; 32], bytes: &[u8]) -> Option<T> {
    let (nonce, sealed) = bytes.split_first_chunk::<NONCE_BYTES>()?;
    let opened = ChaCha20Poly1305::new(&key.into()).decrypt(&Nonce::from(*nonce), sealed).ok()?;
    codec::decode_stored(&opened).ok()
}

fn key(identity: &SecretKey, log: NetworkId, file: &str) -> [u8; 32] {
    identity.derive("tollgate/saved-secret/1", &(log, file))
}
