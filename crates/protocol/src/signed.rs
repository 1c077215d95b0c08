//! A statement with its author's signature, and the proof that a check was made.

use std::ops::Deref;

use crate::{BadSignature, NetworkId, PublicKey, SecretKey, Signature, SignatureBatch, Statement};

message! {
    /// A statement and who claims to have made it.
    pub struct Signed<T> {
        signer: PublicKey,
        statement: T,
        signature: Signature,
    }
}

impl<T: Statement> Signed<T> {
    /// Signs a statement.
    pub fn new(network: NetworkId, key: &SecretKey, statement: T) -> Self {
        Self { signer: key.public(), signature: key.sign(network, &statement), statement }
    }

    /// The statement, if the signer really made it.
    pub fn verify(&self, network: NetworkId) -> Result<&T, BadSignature> {
        self.signer.verify(network, &self.statement, &self.signature)?;
        Ok(&self.statement)
    }

    /// Leaves the check to a batch.
    pub fn verify_in(&self, batch: &mut SignatureBatch) {
        batch.push(self.signer, &self.statement, &self.signature);
    }
}

impl<T> Signed<T> {
    /// Who is said to have signed, as an account, relay, prober or plain key.
    pub fn signer<Id: From<PublicKey>>(&self) -> Id {
        self.signer.into()
    }

    /// The statement, for routing and cheap refusals. Believe nothing in it.
    pub fn unverified(&self) -> &T {
        &self.statement
    }
}

/// A value whose signatures have been checked. Only this crate's checks can make one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verified<T>(pub(crate) T);

impl<T> Verified<T> {
    /// Gives up the proof.
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}
