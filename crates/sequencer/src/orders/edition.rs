//! Writes out and signs what one entry did, for each who may hear of it. It runs on any core.

use std::collections::{BTreeMap, BTreeSet};

use veil_api::orders::{AnswerPath, Followed, FromLog, Packed, SignedEntry};
use veil_market::{
    Answer, AnswerTree, Entry, Event, ExchangeId, Moment, Reply, SignedMoment, Time,
};
use veil_orders::{Audience, Sender};
use veil_protocol::Receipt;
use veil_rpc::release::{THIRD_LEVEL, format_level};

use crate::core::{AppliedEntry, CallId, CallVerdict, Callers, DueListing};
use crate::receipt_signer::{LacksKey, ReceiptSigner};
use crate::recent_entries::WholeEntry;

/// The exchanges that have a member on each kind of stream.
#[derive(Clone, Default)]
pub struct Readers {
    pub following: BTreeSet<ExchangeId>,
    pub leading: BTreeSet<ExchangeId>,
}

pub struct Edition {
    pub time: Time,
    pub for_followers: BTreeMap<ExchangeId, Packed>,
    /// Only on the leader that logged the entry. One that lacks the key gives the calls to end instead.
    pub signed: Option<Result<Signed, Vec<CallId>>>,
}

pub struct Signed {
    pub verdicts: Vec<CallVerdict>,
    pub listing: Option<(Vec<CallId>, Packed)>,
    pub for_leaders: BTreeMap<ExchangeId, Packed>,
    /// The answers that a gateway's caller may be waiting for.
    pub answers: Vec<Leaf>,
    pub tree: AnswerTree,
    pub stamp: SignedMoment,
    pub last_receipt: Option<Receipt>,
}

/// An answer, with its index in the entry's tree.
pub struct Leaf {
    pub index: u32,
    pub answer: Answer,
    /// The call whose input it answers.
    pub call: Option<CallId>,
}

impl Edition {
    pub fn write(applied: AppliedEntry, readers: &Readers, signer: &ReceiptSigner) -> Self {
        let AppliedEntry { entry, applied, callers } = applied;
        let moment = applied.moment;
        let is_read = callers.is_some() || !readers.following.is_empty();
        let events = if is_read { applied.into_events() } else { Vec::new() };
        let entry_for = |exchange: &ExchangeId| {
            let heard = part_for(*exchange, moment, &events);
            (entry.is_beat || !heard.events.is_empty()).then_some((*exchange, heard))
        };
        let followed = readers.following.iter().filter_map(entry_for);
        let pack = |(exchange, entry)| (exchange, Packed::new(&Followed::Entry(entry)));
        let sign = |Callers { verdicts, listing }| {
            let (tree, stamp) =
                signer.stamp(answers_in(&events).map(|(_, answer)| answer), moment)?;
            let list = |DueListing { calls, directory, rules }| {
                signer.listing(moment, directory, rules).map(|it| (calls, Packed::new(&it)))
            };
            let mut signed = Signed {
                answers: awaited_answers(&events, &verdicts),
                verdicts,
                listing: Option::map(listing, list).transpose()?,
                for_leaders: BTreeMap::new(),
                tree,
                stamp,
                last_receipt: None,
            };
            for (exchange, entry) in readers.leading.iter().filter_map(entry_for) {
                let entry = sign_part(exchange, entry, &events, (&signed.tree, stamp), signer)?;
                signed.add_entry(exchange, entry);
            }
            Ok(signed)
        };
        let sign_or_end = |callers: Callers| {
            let listing = callers.listing.iter().flat_map(|due| &due.calls).copied();
            let calls = Vec::from_iter(callers.verdicts.iter().map(|it| it.call).chain(listing));
            sign(callers).map_err(|LacksKey| calls)
        };
        Self {
            time: moment.time,
            for_followers: followed.map(pack).collect(),
            signed: callers.map(sign_or_end),
        }
    }
}

impl Signed {
    fn add_entry(&mut self, exchange: ExchangeId, signed: SignedEntry) {
        let receipts = self.last_receipt.iter().chain(signed.receipts.last());
        self.last_receipt =
            receipts.max_by_key(|receipt| veil_api::sequencer::recency(receipt)).cloned();
        self.for_leaders.insert(exchange, Packed::new(&FromLog::Entry(Box::new(signed))));
    }
}

/// What the leader that logged an entry has signed for `exchange`, or would have. Every replica gives the same signatures.
pub fn sign_again(
    exchange: ExchangeId,
    (moment, events): &WholeEntry,
    signer: &ReceiptSigner,
) -> Result<SignedEntry, LacksKey> {
    let (tree, stamp) = signer.stamp(answers_in(events).map(|(_, answer)| answer), *moment)?;
    sign_part(exchange, part_for(exchange, *moment, events), events, (&tree, stamp), signer)
}

fn part_for(exchange: ExchangeId, moment: Moment, events: &[(Audience, Event)]) -> Entry {
    Entry { moment, events: heard_by(exchange, events).map(|(_, event)| event.clone()).collect() }
}

fn sign_part(
    exchange: ExchangeId,
    entry: Entry,
    events: &[(Audience, Event)],
    (tree, stamp): (&AnswerTree, SignedMoment),
    signer: &ReceiptSigner,
) -> Result<SignedEntry, LacksKey> {
    let (mut sign, are_paths_short) = (signer.signing(), format_level() >= THIRD_LEVEL);
    let mut signed = SignedEntry { entry, stamp, paths: Vec::new(), receipts: Vec::new() };
    for (index, event) in heard_by(exchange, events) {
        match event {
            Event::Answer(_) => {
                let after = signed.paths.last().filter(|_| are_paths_short).map(|it| it.index);
                signed.paths.push(AnswerPath::new(tree, index, after));
            }
            Event::Moved { promise, .. } => signed.receipts.push(sign(promise.clone())?),
            Event::Traded(trade) => signed.receipts.push(sign(trade.promise.clone())?),
            _ => {}
        }
    }
    Ok(signed)
}

/// Each comes after the number of answers that are before it in the entry.
fn heard_by(
    exchange: ExchangeId,
    events: &[(Audience, Event)],
) -> impl Iterator<Item = (u32, &Event)> {
    let mut answers = 0;
    events.iter().filter_map(move |(audience, event)| {
        let before = answers;
        answers += u32::from(matches!(event, Event::Answer(_)));
        audience.includes(Sender::Exchange(exchange)).then_some((before, event))
    })
}

/// Each comes after its position among the `events`.
fn answers_in(events: &[(Audience, Event)]) -> impl Iterator<Item = (usize, &Answer)> {
    events.iter().enumerate().filter_map(|(at, (_, event))| match event {
        Event::Answer(answer) => Some((at, answer)),
        _ => None,
    })
}

/// An exchange that is shown a sweep logs it first, so a gateway's caller needs that copy's reply too.
fn awaited_answers(events: &[(Audience, Event)], verdicts: &[CallVerdict]) -> Vec<Leaf> {
    let call_of = |at: usize| {
        let verdict = verdicts.get(verdicts.partition_point(|verdict| verdict.events.end <= at))?;
        verdict.events.contains(&at).then_some(verdict.call)
    };
    let leaf = |((at, answer), index): ((usize, &Answer), u32)| {
        let is_for_gateway = events[at].0.includes(Sender::Gateway);
        let is_swept = matches!(answer, Answer::Replied { reply: Reply::Swept { .. }, .. });
        (is_for_gateway || is_swept).then(|| Leaf {
            index,
            answer: answer.clone(),
            call: call_of(at),
        })
    };
    answers_in(events).zip(0..).filter_map(leaf).collect()
}
