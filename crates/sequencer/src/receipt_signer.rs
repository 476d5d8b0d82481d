//! Signs receipts, and endorses the batches that keep them.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use veil_api::building::{Endorsed, SealedBatch};
use veil_api::guide::Leaves;
use veil_market::{
    Answer, AnswerTree, Directory, Listing, Moment, MoveKey, Rules, SignedListing, SignedMoment,
};
use veil_node::{LedgerTip, SigningKeys};
use veil_protocol::{Charter, PostedAction, Promise, PublicKey, Receipt, SigningKey};

use crate::core::Summary;
use crate::ordering::Placement;

/// The holder of the receipt keys.
#[derive(Clone)]
pub struct ReceiptSigner {
    pub keys: SigningKeys,
    /// The key of genesis. Every replica has it, and the bond answers for it like any other.
    pub first_key: Arc<SigningKey>,
    pub first_charter: Arc<Charter>,
    pub ledger: watch::Receiver<Option<LedgerTip>>,
    pub summary: watch::Receiver<Option<Summary>>,
    pub move_key: Arc<Mutex<Option<DerivedKey>>>,
}

/// A move key, which is slow to derive.
pub struct DerivedKey {
    receipt_key: PublicKey,
    move_key: Arc<MoveKey>,
}

impl ReceiptSigner {
    pub fn receipt(&self, placement: Placement, action: &PostedAction) -> Receipt {
        self.signing()(placement.promise(action))
    }

    /// For many receipts at once. The cores would contend for the charter and the key at each one.
    ///
    /// A promise exists only once a majority has synced its action. Ed25519 is deterministic and
    /// the batch's height chooses the key, so every replica gives the same bytes for it.
    pub fn signing(&self) -> impl FnMut(Promise) -> Receipt {
        let (charter, mut last) = (self.charter(), None);
        move |promise: Promise| {
            let named = charter.receipt_key_at(promise.height());
            last.take_if(|key: &mut Arc<SigningKey>| key.public() != named);
            promise.sign(charter.chain(), last.get_or_insert_with(|| self.key(&named)))
        }
    }

    /// Takes an encoded [`SealedBatch`].
    pub fn endorse(&self, batch: Vec<u8>) -> std::io::Result<Endorsed> {
        let (charter, outline) = (self.charter(), SealedBatch::outline_of(&batch)?);
        let key = self.key(&charter.receipt_key_at(outline.height));
        Ok(Endorsed::new(batch.into(), &outline, charter.chain(), &key))
    }

    pub fn attest(&self, leaves: Leaves) -> Leaves {
        let charter = self.charter();
        leaves.signed(charter.chain(), &self.key(&charter.receipt_key))
    }

    /// Signs one entry's `answers`.
    pub fn stamp<'a>(
        &self,
        answers: impl Iterator<Item = &'a Answer>,
        moment: Moment,
    ) -> (AnswerTree, SignedMoment) {
        let charter = self.charter();
        let key = self.key(&charter.receipt_key_at(moment.height));
        let tree = AnswerTree::new(answers, moment, &key);
        let stamp = tree.sign(moment, charter.chain(), &key);
        (tree, stamp)
    }

    pub fn listing(
        &self,
        moment: Moment,
        directory: Directory,
        rules: Vec<Rules>,
    ) -> SignedListing {
        let charter = self.charter();
        let listing = Listing { moment, directory, rules, move_key: self.move_key().public() };
        listing.sign(charter.chain(), &self.key(&charter.receipt_key_at(moment.height)))
    }

    /// It also opens what is sealed to the key before.
    pub fn move_key(&self) -> Arc<MoveKey> {
        let charter = self.charter();
        let latest = self.key(&charter.receipt_key);
        let derive = || {
            let earlier =
                charter.retired_receipt_keys.last().map(|(key, _)| MoveKey::of(&self.key(key)));
            let move_key = earlier.into_iter().fold(MoveKey::of(&latest), MoveKey::or).into();
            DerivedKey { receipt_key: latest.public(), move_key }
        };
        let mut derived = self.move_key.lock();
        derived.take_if(|derived| derived.receipt_key != latest.public());
        derived.get_or_insert_with(derive).move_key.clone()
    }

    fn key(&self, named: &PublicKey) -> Arc<SigningKey> {
        self.keys.get(named).unwrap_or_else(|| self.first_key.clone())
    }

    /// The latest that the log or the ledger has shown.
    pub fn charter(&self) -> Arc<Charter> {
        let logged = self.summary.borrow().as_ref().map(|it| it.charter.clone());
        let seen = self.ledger.borrow().as_ref().map(|tip| tip.status.charter.clone());
        let latest = logged.into_iter().chain(seen).max_by_key(|charter| charter.revision);
        latest.unwrap_or_else(|| self.first_charter.clone())
    }
}
