//! What an exchange's leader and the sequencers' leader say to each other.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{
    AnswerTree, Claim, Credit, Entry, Event, Fault, FromExchange, Moment, Parcel, SignedAnswer,
    SignedMoment, SignedRequest, Term,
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
    /// From format level 3, it follows each credit while clients are to be held to their quotas.
    Crowded,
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
    /// From format level 3 it leaves out the end that it shares with the path before it.
    pub path: Vec<[u8; 32]>,
}

impl AnswerPath {
    /// It is whole, unless it names the index of the path that it comes `after`.
    pub fn new(tree: &AnswerTree, index: u32, after: Option<u32>) -> Self {
        let unshared = after.map_or(u32::BITS, |last| u32::BITS - (last ^ index).leading_zeros());
        let (salt, path) = tree.opening(index);
        Self { index, salt, path: path.take(unshared as usize).collect() }
    }
}

impl From<SignedAnswer> for AnswerPath {
    fn from(SignedAnswer { index, salt, path, .. }: SignedAnswer) -> Self {
        Self { index, salt, path }
    }
}

impl SignedEntry {
    /// The answers, moves and fills, in order, each with the only trader who may see it.
    pub fn into_messages(self) -> Vec<(PublicKey, FromExchange)> {
        let (mut paths, mut last_path) = (self.paths.into_iter(), Vec::new());
        let mut receipts = self.receipts.into_iter();
        let mut messages = Vec::new();
        for event in self.entry.events {
            match event {
                Event::Answer(answer) => {
                    let Some(AnswerPath { index, salt, mut path }) = paths.next() else { continue };
                    path.extend_from_slice(last_path.get(path.len()..).unwrap_or_default());
                    last_path.clone_from(&path);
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

#[cfg(test)]
mod tests {
    use veil_market::{Answer, Era, OrderId, Time};
    use veil_protocol::{ChainId, SigningKey};

    use super::*;

    #[test]
    fn traders_get_whole_paths_from_an_entry_with_either_kind() {
        let (key, moment) =
            (SigningKey::from_bytes(&[1; 32]), Moment { era: Era(1), time: Time(2), height: 3 });
        let absent = |id: u32| Answer::Absent { trader: key.public(), id: OrderId(id.into()) };
        let tree = AnswerTree::new(&Vec::from_iter((0..200).map(absent)), moment, &key);
        let stamp = tree.sign(moment, &ChainId([2; 32]), &key);
        let indexes = Vec::from_iter((5..70).chain([127, 128, 199]));
        for (is_short, hashes) in [(false, 8 * 68), (true, 156)] {
            let path = |(at, index): (usize, &u32)| {
                AnswerPath::new(&tree, *index, (is_short && at > 0).then(|| indexes[at - 1]))
            };
            let paths = Vec::from_iter(indexes.iter().enumerate().map(path));
            assert_eq!(paths.iter().map(|it| it.path.len()).sum::<usize>(), hashes);
            let events = indexes.iter().map(|index| Event::Answer(absent(*index))).collect();
            let entry = Entry { moment, events };
            let messages = SignedEntry { entry, stamp, paths, receipts: vec![] }.into_messages();
            let is_proven = |(_, message): &(_, FromExchange)| matches!(message, FromExchange::Answer(answer) if answer.is_under_stamp());
            assert_eq!(Vec::from_iter(messages.iter().map(is_proven)), [true; 68]);
        }
    }
}
