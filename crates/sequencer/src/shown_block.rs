//! Lets a gateway prove that the ledger has lost final blocks.
//!
//! If the sequencers went back with the ledger, only a gateway may know. Blocks are not signed, and a
//! gateway is not trusted. So the leader signs each final block for the gateways, which show the latest.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tokio::sync::watch;
use veil_chain::Hash;
use veil_protocol::{Height, Signature};

use crate::core::Testimony;
use crate::node::Node;

const DOMAIN: &str = "veil/final-block";

#[derive(BorshSerialize, BorshDeserialize)]
struct SignedBlock {
    height: Height,
    hash: Hash,
    signature: Signature,
}

/// One more gateway misses a block until this is dropped.
struct Objection<'a>(&'a watch::Sender<Testimony>);

impl<'a> Objection<'a> {
    fn raise(testimony: &'a watch::Sender<Testimony>) -> Self {
        tracing::error!("a gateway has a final block that the ledger has lost");
        testimony.send_modify(|it| it.missed_blocks += 1);
        Self(testimony)
    }
}

impl Drop for Objection<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|it| it.missed_blocks -= 1);
    }
}

impl Node {
    /// The ledger's final block, if it is above the one that a gateway was last `told` of.
    pub fn sign_new_block(&self, told: &mut Height) -> Option<Bytes> {
        let status = self.ledger.borrow().as_ref()?.status.clone();
        let height = status.finalized.height;
        if height <= *told || self.check_has_no_doubt().is_err() {
            return None;
        }
        let (hash, key) = (status.finalized.hash(), self.receipt_signer.key_at(height).ok()?);
        let signature = key.sign(DOMAIN, &(self.chain, height, hash));
        *told = height;
        borsh::to_vec(&SignedBlock { height, hash, signature }).ok().map(Bytes::from)
    }

    /// Returns once the ledger has the block that a gateway has `shown`, or if that is not genuine. While
    /// the ledger says that it lacks the block, nothing is decided.
    pub async fn await_block(&self, shown: &[u8]) {
        let Ok(SignedBlock { height, hash, signature }) = borsh::from_slice(shown) else {
            return;
        };
        // A replica that has just started may not know that the key was replaced.
        drop(self.ledger.clone().wait_for(Option::is_some).await);
        let key = self.receipt_signer.charter().receipt_key_at(height);
        if !key.has_signed(DOMAIN, &(self.chain, height, hash), &signature) {
            return;
        }
        let mut objection = None;
        loop {
            if let Ok(header) = self.ledger_client.header(height).await {
                if header.is_some_and(|header| header.hash() == hash) {
                    return;
                }
                objection.get_or_insert_with(|| Objection::raise(&self.witnesses.testimony));
            }
            tokio::time::sleep(self.block_time / 4).await;
        }
    }
}
