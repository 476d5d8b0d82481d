//! What a quoter remembers of its calls, so that none with one id takes effect twice.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{BATCH_ITEMS_MAX, LimitOrder, OrderId};
use veil_protocol::{Height, Nullifier, hash_of};

use super::{Requote, Requoted};
use crate::vault::Log;
use crate::wallet::orders::rest_of;
use crate::{Error, RequestId, Vault, VaultError};

/// At least this many of the latest calls are remembered, and at most twice as many.
pub(super) const KEPT: usize = 100_000;

/// A call's place in the log. Its orders' ids count up from it, so the exchange too can tell a repeat.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct CallKey(u64);

#[derive(Clone)]
pub(super) enum Progress {
    /// For each change, the order that stood under its name.
    Begun(Vec<Option<OrderId>>),
    Ended {
        results: Vec<Requoted>,
        fee: u64,
    },
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Record {
    key: CallKey,
    terms: [u8; 16],
    fact: Fact,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Fact {
    Begun(Vec<Option<OrderId>>),
    /// Every call has results. One with none marks that all quotes before it have ended.
    Ended {
        results: Vec<Requoted>,
        fee: u64,
    },
    /// Of its changes, so that a fill which was missed can be told with its quote's name.
    Names(Vec<String>),
    /// Of one change, which a later call may follow before this one has ended.
    Result(u8, Requoted),
    /// An order that it is about to send.
    Signed(Signed),
    /// A change is about to move the order that stood under its name to another price.
    Moving(u8),
}

/// What it takes to tell an order's fills among the owner's trades, without its exchange.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Signed {
    pub id: OrderId,
    pub terms: LimitOrder,
    /// The note that each link spends, and the last one's successor. Version 3 lacks that.
    pub notes: Vec<Nullifier>,
}

/// What one file says of one call.
#[derive(Default)]
struct Known {
    terms: [u8; 16],
    progress: Option<Progress>,
    names: Option<Arc<[String]>>,
    results: Vec<(u8, Requoted)>,
    /// A bit for each change.
    moving: u64,
}

pub(super) struct Calls {
    log: Log,
    /// Keeps two directories of one phrase from giving equal ids to their orders.
    salt: [u8; 16],
    /// Those of the log's older file, and of its newer one.
    kept: [HashMap<CallKey, Known>; 2],
    calls_a_file: usize,
    /// The orders that may be on the book. Each new file is told of them, however old their calls.
    standing: BTreeMap<OrderId, Signed>,
    /// How many calls the newer file has only for that.
    carried: usize,
    /// Most calls have the same names as many others.
    names: HashSet<Arc<[String]>>,
    /// The expiry of each quote that an earlier quoter may have left on a book.
    pub leftovers: HashMap<OrderId, Height>,
    /// Earlier quoters' changes that have no result, with the expiry of the quote that each was to set.
    interrupted: Vec<(OrderId, Height)>,
}

/// A call's id and terms, as the log knows them.
#[derive(Clone, Copy)]
pub(super) struct Call {
    key: CallKey,
    terms: [u8; 16],
}

impl Call {
    /// The call that puts the rest of the quote `order` back.
    pub fn refilling(order: OrderId, changes: &[Requote]) -> Self {
        let terms = hash_of("veil/refill-terms", &(order, changes));
        Self {
            key: CallKey::of(rest_of(order)),
            terms: *terms.first_chunk().expect("a hash is longer"),
        }
    }

    /// The id of the order that change number `index` places, if it places one.
    pub fn order(&self, index: usize) -> OrderId {
        OrderId(self.key.0 + index as u64)
    }
}

impl CallKey {
    fn of(order: OrderId) -> Self {
        Self(order.0 - order.0 % BATCH_ITEMS_MAX as u64)
    }
}

impl Calls {
    /// Also returns the orders that may have stood when the last quoter stopped, the newest first.
    pub fn open(
        vault: &Vault,
        name: &str,
        calls_a_file: usize,
    ) -> Result<(Self, Vec<Signed>), VaultError> {
        let ((log, files), (kept, names)) = (vault.log::<Record>(name)?, Default::default());
        let (salt, standing) = (vault.identity(), BTreeMap::new());
        let (carried, leftovers, interrupted) = Default::default();
        let mut calls = Self {
            log,
            salt,
            kept,
            calls_a_file,
            standing,
            carried,
            names,
            leftovers,
            interrupted,
        };
        let (mut last, mut all_ended) = (HashMap::new(), None);
        for (file, records) in files.into_iter().enumerate() {
            for (place, record) in records.into_iter().enumerate() {
                if record.key == calls.all_ended() {
                    all_ended = Some((file, place));
                    continue;
                }
                let Fact::Signed(signed) = record.fact else {
                    calls.remember(file, record);
                    continue;
                };
                let orders: &mut Vec<_> = last.entry(calls.name_of(signed.id)).or_default();
                orders.retain(|(_, earlier): &(_, Signed)| earlier.id != signed.id);
                orders.insert(0, ((file, place), signed));
                // One may have been replacing the other.
                orders.truncate(2);
            }
        }
        calls.carried = calls.kept[1].values().filter(|it| it.progress.is_none()).count();
        let last = BTreeMap::from_iter(last.into_values().flatten());
        let expiry = |(_, signed): (_, &Signed)| (signed.id, signed.terms.expiry);
        calls.leftovers =
            last.iter().filter(|(at, _)| Some(**at) > all_ended).map(expiry).collect();
        calls.interrupted = calls.find_interrupted(&last.iter().map(expiry).collect());
        Ok((calls, last.into_values().rev().collect()))
    }

    fn find_interrupted(&self, expiries: &HashMap<OrderId, Height>) -> Vec<(OrderId, Height)> {
        let mut found = Vec::new();
        for (&key, known) in self.kept.iter().flatten() {
            let (call, Some(Progress::Begun(before))) =
                (Call { key, terms: known.terms }, &known.progress)
            else {
                continue;
            };
            for (index, old) in before.iter().enumerate() {
                let moved = old.filter(|_| self.is_moving(&call, index));
                let set = moved.into_iter().chain([call.order(index)]);
                let expiry = set.filter_map(|order| expiries.get(&order)).max();
                found.extend(expiry.map(|expiry| (call.order(index), *expiry)));
            }
        }
        found.retain(|(change, _)| self.is_unanswered(*change));
        found
    }

    /// Whether the repeat of an earlier quoter's call may yet have to ask that one's exchange.
    pub fn awaits_repeat(&self, height: Height) -> bool {
        self.interrupted
            .iter()
            .any(|&(change, expiry)| expiry >= height && self.is_unanswered(change))
    }

    /// No quote may be sent after this, unless it is logged anew.
    pub fn note_all_ended(&mut self) -> io::Result<()> {
        let fact = Fact::Ended { results: Vec::new(), fee: 0 };
        self.log.append(&Record { key: self.all_ended(), terms: [0; 16], fact })
    }

    fn all_ended(&self) -> CallKey {
        let key = hash_of("veil/quotes-ended", &self.salt);
        CallKey::of(OrderId(u64::from_le_bytes(*key.first_chunk().expect("a hash is longer"))))
    }

    pub fn identify(&self, id: &RequestId, changes: &[Requote]) -> Call {
        let key = hash_of("veil/quote-call", &(self.salt, id));
        let key = OrderId(u64::from_le_bytes(*key.first_chunk().expect("a hash is longer")));
        let terms = hash_of("veil/quote-terms", &(id, changes));
        Call { key: CallKey::of(key), terms: *terms.first_chunk().expect("a hash is longer") }
    }

    /// How far an earlier call with the same id came.
    pub fn earlier(&self, call: &Call) -> Result<Option<Progress>, Error> {
        if self.known(call.key).any(|known| known.terms != call.terms) {
            return Err(Error::OtherTerms);
        }
        Ok(self.known(call.key).find_map(|known| known.progress.clone()))
    }

    pub fn result(&self, call: &Call, index: usize) -> Option<Requoted> {
        let mut results = self.known(call.key).flat_map(|known| &known.results);
        results.find(|(at, _)| usize::from(*at) == index).map(|(_, result)| result.clone())
    }

    /// Whether the change that was to place `order` has begun, and has no result.
    pub fn is_unanswered(&self, order: OrderId) -> bool {
        let key = CallKey::of(order);
        let mut results = self.known(key).flat_map(|known| &known.results);
        matches!(self.known(key).find_map(|it| it.progress.as_ref()), Some(Progress::Begun(_)))
            && !results.any(|(at, _)| u64::from(*at) == order.0 - key.0)
    }

    /// Whether a change may have moved an order to another price.
    pub fn is_moving(&self, call: &Call, index: usize) -> bool {
        self.known(call.key).any(|known| known.moving >> index & 1 == 1)
    }

    /// The name of the quote that a call placed as `order`.
    pub fn name_of(&self, order: OrderId) -> Option<String> {
        let key = CallKey::of(order);
        self.known(key)
            .find_map(|known| known.names.as_ref()?.get((order.0 - key.0) as usize).cloned())
    }

    pub fn begin(
        &mut self,
        call: &Call,
        changes: &[Requote],
        before: Vec<Option<OrderId>>,
    ) -> io::Result<()> {
        self.note(call, Fact::Names(changes.iter().map(|change| change.name.clone()).collect()))?;
        self.note(call, Fact::Begun(before))
    }

    pub fn note_result(&mut self, call: &Call, index: usize, result: Requoted) -> io::Result<()> {
        self.note(call, Fact::Result(index as u8, result))
    }

    pub fn note_signed(&mut self, call: &Call, signed: Signed) -> io::Result<()> {
        self.note(call, Fact::Signed(signed))
    }

    pub fn note_moving(&mut self, call: &Call, index: usize) -> io::Result<()> {
        self.note(call, Fact::Moving(index as u8))
    }

    /// Has the order remembered until it has [left](Self::note_left).
    pub fn note_standing(&mut self, signed: Signed) {
        self.standing.insert(signed.id, signed);
    }

    pub fn note_left(&mut self, order: OrderId) {
        self.standing.remove(&order);
    }

    pub fn end(&mut self, call: &Call, results: Vec<Requoted>, fee: u64) -> io::Result<()> {
        self.note(call, Fact::Ended { results, fee })
    }

    pub fn sync(&self) -> impl Future<Output = io::Result<()>> + use<> {
        self.log.sync()
    }

    pub fn written(&self) -> impl Future<Output = io::Result<()>> + use<> {
        self.log.written()
    }

    /// Whether a call has placed `order`, or was to.
    pub fn has_made(&self, order: OrderId) -> bool {
        self.known(CallKey::of(order)).next().is_some()
    }

    /// The newer first.
    fn known(&self, key: CallKey) -> impl Iterator<Item = &Known> {
        self.kept.iter().rev().filter_map(move |kept| kept.get(&key))
    }

    fn note(&mut self, &Call { key, terms }: &Call, fact: Fact) -> io::Result<()> {
        let is_full = self.kept[1].len() >= self.calls_a_file + self.carried;
        if is_full && !self.kept[1].contains_key(&key) {
            self.turn_over()?;
        }
        self.append(Record { key, terms, fact })
    }

    fn turn_over(&mut self) -> io::Result<()> {
        let carry = |signed: &Signed| {
            let key = CallKey::of(signed.id);
            let (terms, names) =
                self.known(key).find_map(|it| Some((it.terms, it.names.clone()?)))?;
            let facts = [Fact::Names(names.to_vec()), Fact::Signed(signed.clone())];
            Some(facts.map(|fact| Record { key, terms, fact }))
        };
        let carried = Vec::from_iter(self.standing.values().filter_map(carry).flatten());
        self.log.turn_over()?;
        self.kept.swap(0, 1);
        let forgotten = (std::mem::take(&mut self.kept[1]), std::mem::take(&mut self.names));
        // Freeing them all would hold up every call.
        rayon::spawn(move || drop(forgotten));
        carried.into_iter().try_for_each(|record| self.append(record))?;
        self.carried = self.kept[1].len();
        Ok(())
    }

    fn append(&mut self, record: Record) -> io::Result<()> {
        self.log.append(&record)?;
        self.remember(1, record);
        Ok(())
    }

    fn remember(&mut self, file: usize, Record { key, terms, fact }: Record) {
        let known =
            self.kept[file].entry(key).or_insert_with(|| Known { terms, ..Known::default() });
        match fact {
            Fact::Begun(before) => known.progress = Some(Progress::Begun(before)),
            Fact::Ended { results, fee } => known.progress = Some(Progress::Ended { results, fee }),
            Fact::Result(index, result) => known.results.push((index, result)),
            Fact::Moving(index) => known.moving |= 1 << index,
            Fact::Signed(_) => {}
            Fact::Names(names) => {
                let names = self.names.get(&names[..]).cloned().unwrap_or_else(|| names.into());
                self.names.insert(names.clone());
                known.names = Some(names);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use veil_api::exchange::{Kind, Market, Rate, Side};
    use veil_protocol::Asset;

    use super::*;

    #[test]
    fn a_standing_quote_is_known_after_any_number_of_other_calls() {
        let dir = tempfile::tempdir().unwrap();
        let vault = Vault::create(dir.path(), "pass", "phrase").unwrap();
        let mut calls = Calls::open(&vault, "quotes", 2).unwrap().0;
        let (market, price) =
            (Market { base: Asset(1), quote: Asset(2) }, Rate::new(1, 1).unwrap());
        let terms = LimitOrder {
            market,
            side: Side::Sell,
            size: 1,
            price,
            kind: Kind::PostOnly,
            expiry: 0,
        };
        let orders = Vec::from_iter((0..10).map(|number| {
            let changes = [Requote { name: format!("ask {number}"), quote: None }];
            let call = calls.identify(&number.to_string().parse().unwrap(), &changes);
            let signed = Signed { id: call.order(0), terms, notes: Vec::new() };
            calls.begin(&call, &changes, vec![None]).unwrap();
            calls.note_signed(&call, signed.clone()).unwrap();
            calls.note_standing(signed);
            (number > 0).then(|| calls.note_left(call.order(0)));
            call.order(0)
        }));
        drop(calls);

        let (calls, unwatched) = Calls::open(&vault, "quotes", 2).unwrap();
        assert_eq!([0, 1].map(|at| calls.has_made(orders[at])), [true, false]);
        assert_eq!(calls.name_of(orders[0]).unwrap(), "ask 0");
        assert_eq!(unwatched.iter().filter(|it| it.id == orders[0]).count(), 1);
    }

    fn sign(calls: &mut Calls, id: &str, expiry: Height) -> Call {
        let (market, price) =
            (Market { base: Asset(1), quote: Asset(2) }, Rate::new(1, 1).unwrap());
        let terms =
            LimitOrder { market, side: Side::Sell, size: 1, price, kind: Kind::PostOnly, expiry };
        let call = begin(calls, id, None);
        calls.note_signed(&call, Signed { id: call.order(0), terms, notes: Vec::new() }).unwrap();
        call
    }

    fn begin(calls: &mut Calls, id: &str, before: Option<OrderId>) -> Call {
        let changes = [Requote { name: "ask".into(), quote: None }];
        let call = calls.identify(&id.parse().unwrap(), &changes);
        calls.begin(&call, &changes, vec![before]).unwrap();
        call
    }

    #[test]
    fn only_quotes_since_an_orderly_stop_are_leftovers() {
        let dir = tempfile::tempdir().unwrap();
        let vault = Vault::create(dir.path(), "pass", "phrase").unwrap();
        let mut calls = Calls::open(&vault, "quotes", 9).unwrap().0;
        sign(&mut calls, "before", 7);
        calls.note_all_ended().unwrap();
        let after = sign(&mut calls, "after", 5);
        drop(calls);

        let (calls, unwatched) = Calls::open(&vault, "quotes", 9).unwrap();
        assert_eq!(calls.leftovers, HashMap::from([(after.order(0), 5)]));
        assert_eq!(unwatched.len(), 2, "the fills of both may have been missed");
    }

    #[test]
    fn an_interrupted_setting_or_move_awaits_its_repeat() {
        let dir = tempfile::tempdir().unwrap();
        let vault = Vault::create(dir.path(), "pass", "phrase").unwrap();
        let reopen = |calls: Calls| {
            drop(calls);
            Calls::open(&vault, "quotes", 9).unwrap().0
        };
        let mut calls = Calls::open(&vault, "quotes", 9).unwrap().0;
        let setting = sign(&mut calls, "set", 7);
        let mut calls = reopen(calls);
        assert_eq!([7, 8].map(|height| calls.awaits_repeat(height)), [true, false]);
        calls.end(&setting, vec![Requoted::Placed(setting.order(0))], 0).unwrap();
        assert!(!calls.awaits_repeat(7));

        let moving = begin(&mut calls, "move", Some(setting.order(0)));
        calls.note_moving(&moving, 0).unwrap();
        assert!(reopen(calls).awaits_repeat(7));
    }

    #[test]
    fn the_latest_calls_outlive_the_quoter_and_bind_their_terms() {
        let dir = tempfile::tempdir().unwrap();
        let vault = Vault::create(dir.path(), "pass", "phrase").unwrap();
        let mut calls = Calls::open(&vault, "quotes", 2).unwrap().0;
        let call = |calls: &Calls, id: u8, name: &str| {
            calls.identify(
                &id.to_string().parse().unwrap(),
                &[Requote { name: name.into(), quote: None }],
            )
        };
        for id in 0..5 {
            let call = call(&calls, id, "bid");
            calls.begin(&call, &[Requote { name: "bid".into(), quote: None }], vec![None]).unwrap();
            calls.end(&call, Vec::new(), id.into()).unwrap();
        }

        drop(calls);
        let calls = Calls::open(&vault, "quotes", 2).unwrap().0;
        let fee = |id| match calls.earlier(&call(&calls, id, "bid")).unwrap()? {
            Progress::Ended { fee, .. } => Some(fee),
            Progress::Begun(_) => panic!("it had ended"),
        };
        assert_eq!([0, 1, 2, 3, 4].map(fee), [None, None, Some(2), Some(3), Some(4)]);
        assert!(matches!(calls.earlier(&call(&calls, 4, "ask")), Err(Error::OtherTerms)));
        assert_eq!(calls.name_of(call(&calls, 2, "bid").order(0)).unwrap(), "bid");
        assert!(calls.has_made(call(&calls, 4, "bid").order(BATCH_ITEMS_MAX - 1)));
    }
}
