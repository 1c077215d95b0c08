//! Makes bytes look random to whoever lacks a key. It hides patterns; TLS is what keeps secrets.

use subtle::ConstantTimeEq;
use tollgate_protocol::Digest;

/// XORs `bytes` with BLAKE3's keyed output for `nonce`. Doing it again undoes it.
pub(crate) fn mask(key: &Digest, nonce: &[u8], bytes: &mut [u8]) {
    let mut stream = blake3::Hasher::new_keyed(&key.0).update(nonce).finalize_xof();
    for chunk in bytes.chunks_mut(blake3::BLOCK_LEN) {
        let mut block = [0; blake3::BLOCK_LEN];
        stream.fill(&mut block);
        for (byte, mask) in chunk.iter_mut().zip(block) {
            *byte ^= mask;
        }
    }
}

/// Compares two authentication tags, in a time that does not depend on where they differ.
pub(crate) fn is_equal(ours: &[u8], theirs: &[u8]) -> bool {
    ours.ct_eq(theirs).into()
}
