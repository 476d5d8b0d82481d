//! Lets a gateway or an exchange prove that the ledger has lost final blocks, or that the log has lost entries.
//!
//! It may be the only node that knows. Blocks are not signed, and neither kind of node is trusted. So the
//! leader signs each final block for them once its log has that, and they show the latest.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tokio::sync::watch;
use veil_chain::Hash;
use veil_protocol::{Height, PublicKey, Signature};

use crate::core::{Summary, Testimony};
use crate::node::Node;
use crate::ordering::OrderingState;

const DOMAIN: &str = "veil/final-block";

#[derive(BorshSerialize, BorshDeserialize)]
struct Block {
    height: Height,
    hash: Hash,
    /// The log's height before this one. A log that has gone back may jump to the same block.
    previous: Height,
}

/// One more node misses a block until this is dropped.
struct Objection<'a>(&'a watch::Sender<Testimony>);

impl<'a> Objection<'a> {
    fn raise(testimony: &'a watch::Sender<Testimony>) -> Self {
        tracing::error!("a gateway or an exchange has a final block that the ledger has lost");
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
    /// The ledger's final block, if it is above the one that a node was last `told` of. Only a leader
    /// signs, as a follower may apply an entry first, and the leader would then seem to have lost it.
    pub fn sign_new_block(&self, told: &mut Height) -> Option<Bytes> {
        let status = self.ledger.borrow().as_ref()?.status.clone();
        let height = status.finalized.height;
        if height <= *told {
            return None;
        }
        let has_it =
            |it: &&Summary| it.leading.is_some() && it.doubt.is_none() && it.anchor == Some(height);
        let previous = self.core.summary.borrow().as_ref().filter(has_it)?.previous_height;
        let block = Block { height, hash: status.finalized.hash(), previous };
        let signature =
            self.receipt_signer.key_at(height).ok()?.sign(DOMAIN, &(self.chain, &block));
        *told = height;
        borsh::to_vec(&(block, signature)).ok().map(Bytes::from)
    }

    /// Waits for [`Self::await_block`], and then until it can sign a later one.
    pub async fn block_after(&self, shown: &[u8]) -> Bytes {
        let mut told = self.await_block(shown).await;
        loop {
            drop(self.core.leading.clone().wait_for(Option::is_some).await);
            match self.sign_new_block(&mut told) {
                Some(block) => return block,
                None => self.pause().await,
            }
        }
    }

    /// Returns the height of a block that was `shown`, once the ledger has it and the log has either had it
    /// or answered its loss. One that is not genuine gives zero.
    pub async fn await_block(&self, shown: &[u8]) -> Height {
        let Ok((block, signature)) = borsh::from_slice::<(Block, Signature)>(shown) else {
            return 0;
        };
        // A replica that has just started may not know that the key was replaced.
        drop(self.ledger.clone().wait_for(Option::is_some).await);
        // And a ledger that has gone back may have lost the replacement, whose key this replica still holds.
        let (charter, held) = (self.receipt_signer.charter(), self.receipt_signer.keys.publics());
        let mut keys = held.into_iter().filter(|key| {
            *key != charter.receipt_key
                && charter.retired_receipt_keys.iter().all(|it| it.0 != *key)
        });
        let has_signed = |key: PublicKey| key.has_signed(DOMAIN, &(self.chain, &block), &signature);
        if !has_signed(charter.receipt_key_at(block.height)) && !keys.any(has_signed) {
            return 0;
        }
        self.await_on_ledger(&block).await;
        self.await_in_log([block.height, block.previous]).await;
        block.height
    }

    /// While the ledger says that it lacks the block, nothing is decided.
    async fn await_on_ledger(&self, block: &Block) {
        let mut objection = None;
        loop {
            if let Ok(header) = self.ledger_client.header(block.height).await {
                if header.is_some_and(|header| header.hash() == block.hash) {
                    return;
                }
                objection.get_or_insert_with(|| Objection::raise(&self.witnesses.testimony));
            }
            self.pause().await;
        }
    }

    /// The core is told of the earlier one, which the log cannot reach by taking the ledger's next block.
    async fn await_in_log(&self, heights: [Height; 2]) {
        let look = move |ordering: &OrderingState| {
            heights.into_iter().filter(|height| ordering.lacks_height(*height)).min()
        };
        loop {
            match self.core.read(look).await {
                Some(None) => return,
                Some(lacking) => {
                    self.witnesses.testimony.send_modify(|it| it.logged_height = lacking)
                }
                None => {}
            }
            self.pause().await;
        }
    }

    async fn pause(&self) {
        tokio::time::sleep(self.block_time / 4).await;
    }
}
