//! Checks the operator's signatures on messages that arrive together, at a fraction of the cost.

use std::collections::BTreeMap;

use veil_market::{FromExchange, SignedMoment};
use veil_protocol::{Charter, PublicKey, Receipt};

/// An exchange's message, whose signature a desk need not check again if it has held here.
#[derive(Clone)]
pub struct Checked {
    pub(crate) message: FromExchange,
    /// The key that has signed its stamp or its fill's receipt. With `None`, the desk finds out.
    pub(crate) signer: Option<PublicKey>,
}

impl Checked {
    pub fn message(&self) -> &FromExchange {
        &self.message
    }

    /// Keeps the order of the `messages`, which may be for several desks on the chain of `charter`.
    pub fn all(charter: &Charter, messages: Vec<FromExchange>) -> Vec<Self> {
        let key = charter.receipt_key;
        let mut receipts = BTreeMap::new();
        for message in &messages {
            if let FromExchange::Fill(_, receipt) = message {
                receipts.entry(receipt.signature.point).or_insert_with(|| receipt.clone());
            }
        }
        let distinct = Vec::from_iter(receipts.values().cloned());
        let are_signed = match &distinct[..] {
            [] => false,
            [receipt] => receipt.is_signed(charter.chain(), &key),
            several => Receipt::are_signed(several, charter.chain(), &key),
        };

        let mut last_signed = None;
        let mut is_stamped = |stamp: &SignedMoment| {
            let is_signed = last_signed == Some(*stamp) || stamp.is_signed(charter.chain(), &key);
            last_signed = is_signed.then_some(*stamp);
            is_signed
        };
        let check = |message| {
            let is_signed = match &message {
                FromExchange::Clock(stamp) => is_stamped(stamp),
                FromExchange::Answer(answer) => is_stamped(&answer.stamp),
                FromExchange::Fill(_, receipt) => {
                    are_signed && receipts[&receipt.signature.point] == *receipt
                }
                _ => false,
            };
            Self { message, signer: is_signed.then_some(key) }
        };
        messages.into_iter().map(check).collect()
    }
}
