//! Signs receipts, and endorses the batches that keep them.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use tonic::Status;
use veil_api::building::{Endorsed, SealedBatch};
use veil_api::gateway::proto::{LookupReply, LookupRequest};
use veil_api::guide::Leaves;
use veil_market::{
    Answer, AnswerTree, Directory, Listing, Moment, MoveKey, Rules, SignedListing, SignedMoment,
};
use veil_node::{LedgerTip, SigningKeys};
use veil_protocol::{Charter, Height, PostedAction, Promise, PublicKey, Receipt, SigningKey};

use crate::core::Summary;
use crate::ordering::Placement;

/// The holder of the receipt keys.
#[derive(Clone)]
pub struct ReceiptSigner {
    pub keys: SigningKeys,
    pub first_charter: Arc<Charter>,
    pub ledger: watch::Receiver<Option<LedgerTip>>,
    pub summary: watch::Receiver<Option<Summary>>,
    pub move_key: Arc<Mutex<Option<DerivedKey>>>,
}

/// This replica was left out when the receipt key was replaced. No other key will do in its place.
#[derive(Clone, Copy)]
pub struct LacksKey;

impl From<LacksKey> for Status {
    fn from(_: LacksKey) -> Self {
        Self::unavailable("this sequencer lacks a receipt key that has replaced its own")
    }
}

/// A move key, which is slow to derive.
pub struct DerivedKey {
    receipt_key: PublicKey,
    move_key: Arc<MoveKey>,
}

impl ReceiptSigner {
    pub fn receipt(
        &self,
        placement: Placement,
        action: &PostedAction,
    ) -> Result<Receipt, LacksKey> {
        self.signing()(placement.promise(action))
    }

    /// For many receipts at once. The cores would contend for the charter and the key at each one.
    ///
    /// A promise exists only once a majority has synced its action. Ed25519 is deterministic and
    /// the batch's height chooses the key, so every replica gives the same bytes for it.
    pub fn signing(&self) -> impl FnMut(Promise) -> Result<Receipt, LacksKey> {
        let (charter, mut last) = (self.charter(), Err(LacksKey));
        move |promise: Promise| {
            let named = charter.receipt_key_at(promise.height());
            if !last.as_ref().is_ok_and(|key: &Arc<SigningKey>| key.public() == named) {
                last = self.key(&named);
            }
            Ok(promise.sign(charter.chain(), last.as_ref().map_err(|lack| *lack)?))
        }
    }

    /// Takes an encoded [`SealedBatch`].
    pub fn endorse(&self, batch: Vec<u8>) -> Result<Endorsed, Status> {
        let (charter, outline) = (self.charter(), SealedBatch::outline_of(&batch)?);
        let mut held = charter.endorsers_at(outline.height).flat_map(|it| self.key(&it));
        let key = held.next().ok_or(LacksKey)?;
        Ok(Endorsed::new(batch.into(), &outline, charter.chain(), &key))
    }

    pub fn attest(&self, leaves: Leaves) -> Result<Leaves, LacksKey> {
        let charter = self.charter();
        Ok(leaves.signed(charter.chain(), &*self.key(&charter.receipt_key)?))
    }

    /// The wallet names the key, as it may hear of a new one before or after this replica does.
    pub fn sign_lookup(
        &self,
        reply: LookupReply,
        request: &LookupRequest,
        signer: Option<PublicKey>,
    ) -> Result<LookupReply, LacksKey> {
        let Some(signer) = signer else { return Ok(reply) };
        Ok(reply.signed(request, self.first_charter.chain(), &*self.key(&signer)?))
    }

    /// Signs one entry's `answers`.
    pub fn stamp<'a>(
        &self,
        answers: impl Iterator<Item = &'a Answer>,
        moment: Moment,
    ) -> Result<(AnswerTree, SignedMoment), LacksKey> {
        let charter = self.charter();
        let key = self.key(&charter.receipt_key_at(moment.height))?;
        let tree = AnswerTree::new(answers, moment, &key);
        let stamp = tree.sign(moment, charter.chain(), &key);
        Ok((tree, stamp))
    }

    pub fn listing(
        &self,
        moment: Moment,
        directory: Directory,
        rules: Vec<Rules>,
    ) -> Result<SignedListing, LacksKey> {
        let charter = self.charter();
        let listing = Listing { moment, directory, rules, move_key: self.move_key().public() };
        Ok(listing.sign(charter.chain(), &*self.key(&charter.receipt_key_at(moment.height))?))
    }

    /// That of the latest receipt key that this replica has. It also opens what is sealed to the one before.
    pub fn move_key(&self) -> Arc<MoveKey> {
        let charter = self.charter();
        let retired = charter.retired_receipt_keys.iter().rev().map(|(key, _)| key);
        let mut held =
            [&charter.receipt_key].into_iter().chain(retired).flat_map(|it| self.key(it));
        let latest = held.next().expect("every replica has the key of genesis");
        let derive = || {
            let earlier = held.next().map(|key| MoveKey::of(&key));
            let move_key = earlier.into_iter().fold(MoveKey::of(&latest), MoveKey::or).into();
            DerivedKey { receipt_key: latest.public(), move_key }
        };
        let mut derived = self.move_key.lock();
        derived.take_if(|derived| derived.receipt_key != latest.public());
        derived.get_or_insert_with(derive).move_key.clone()
    }

    pub fn key_at(&self, height: Height) -> Result<Arc<SigningKey>, LacksKey> {
        self.key(&self.charter().receipt_key_at(height))
    }

    fn key(&self, named: &PublicKey) -> Result<Arc<SigningKey>, LacksKey> {
        self.keys.get(named).ok_or(LacksKey)
    }

    /// The latest that the log or the ledger has shown.
    pub fn charter(&self) -> Arc<Charter> {
        let logged = self.summary.borrow().as_ref().map(|it| it.charter.clone());
        let seen = self.ledger.borrow().as_ref().map(|tip| tip.status.charter.clone());
        let latest = logged.into_iter().chain(seen).max_by_key(|charter| charter.revision);
        latest.unwrap_or_else(|| self.first_charter.clone())
    }
}
