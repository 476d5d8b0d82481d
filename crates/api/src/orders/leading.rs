//! What an exchange's leader and the sequencers' leader say to each other.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{
    Claim, Credit, Entry, Event, Fault, FromExchange, Moment, Parcel, SignedAnswer, SignedMoment,
    SignedRequest, Term,
};
use veil_protocol::{PublicKey, Receipt};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum ToLog {
    /// The stream's first message. It is logged once the exchange's last leader has closed its stream
    /// or fallen silent, so a standby's waits for as long as that one leads.
    Claim(Claim),
    Parcel(Parcel),
    /// The member is alive, and has nothing else to say.
    Pulse,
    /// The first message in place of a claim, from format level 3. The member goes on with a `term`
    /// whose stream it has lost, and is first sent the entries after the one that it has `reached`.
    Resume {
        term: Term,
        reached: Moment,
    },
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum FromLog {
    /// The first has this stream's claim, and no later one that concerns the exchange is left out.
    /// The member gets earlier ones from the stream that it follows. One with no events is a signed
    /// clock. A stream that resumes a term may bring an entry twice.
    Entry(Box<SignedEntry>),
    Credit(Credit),
    /// A claim or a parcel, or a part of one, changed nothing.
    Fault(Fault),
    /// A cancel or a sweep that came another way. Passing it back in a parcel acknowledges it.
    Shown(Arc<SignedRequest>),
}

/// An entry, with all that traders need to check what it says of them.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SignedEntry {
    pub entry: Entry,
    pub stamp: SignedMoment,
    /// One for each [`Event::Answer`], in order.
    pub paths: Vec<AnswerPath>,
    /// One for each [`Event::Moved`] and [`Event::Traded`], in order.
    pub receipts: Vec<Receipt>,
}

/// Where an answer is in its entry's Merkle tree.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct AnswerPath {
    pub index: u32,
    pub salt: [u8; 16],
    pub path: Vec<[u8; 32]>,
}

impl From<SignedAnswer> for AnswerPath {
    fn from(SignedAnswer { index, salt, path, .. }: SignedAnswer) -> Self {
        Self { index, salt, path }
    }
}

impl SignedEntry {
    /// The answers, moves and fills, in order, each with the only trader who may see it.
    pub fn into_messages(self) -> Vec<(PublicKey, FromExchange)> {
        let mut paths = self.paths.into_iter();
        let mut receipts = self.receipts.into_iter();
        let mut messages = Vec::new();
        for event in self.entry.events {
            match event {
                Event::Answer(answer) => {
                    let Some(AnswerPath { index, salt, path }) = paths.next() else { continue };
                    let signed = SignedAnswer { answer, index, salt, path, stamp: self.stamp };
                    messages.push((*signed.answer.trader(), FromExchange::Answer(signed.into())));
                }
                Event::Moved { trader, action, .. } => {
                    let Some(receipt) = receipts.next() else { continue };
                    messages.push((trader, FromExchange::Moved(action, receipt)));
                }
                Event::Traded(trade) => {
                    let Some(receipt) = receipts.next() else { continue };
                    for fill in [trade.maker, trade.taker] {
                        messages
                            .push((fill.trader, FromExchange::Fill(fill.into(), receipt.clone())));
                    }
                }
                _ => {}
            }
        }
        messages
    }
}
