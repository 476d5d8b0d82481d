//! The desk's notes, and who has each.
//!
//! A row *claims* a note by the name that its first fill posts, and so may claim one that the desk
//! has not found yet. Work of the desk's own *reserves* a note, and its successors with it.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use veil_market::OrderId;
use veil_protocol::{
    Action, DEADLINE_BLOCKS, Height, HeldNote, KeyKind, PublicKey, STEP_LIMIT, Salt,
};

use crate::call::LoanId;
use crate::conference::UnmadeLeg;
use crate::move_causes::MoveCause;
use crate::names::Exposure;
use crate::pool::{Entry, Fitness, Key, Pool, Use};

/// A line is left while it has this many steps to spare.
const STEPS_SPARE: u32 = 1 << 12;
/// A note remembers the legs of its latest sixteen moves, so that refusals cannot swell its records.
const UNMADE_LEGS_MAX: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Holder {
    Order(OrderId),
    Chore(u64),
    Loan(LoanId),
    /// It is kept for a waiter that others pass, until all queues have been served.
    Queue,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Kept {
    pub held: HeldNote,
    /// What the leg that spends it will post.
    pub name: PublicKey,
    /// The name and the salt that the first fill of its run posted.
    pub run: Option<(PublicKey, Salt)>,
    pub exposure: Exposure,
    pub holder: Option<Holder>,
    /// Both legs of each move that has been signed from it, for an exit to revoke their successors.
    pub unmade: Vec<UnmadeLeg>,
}

#[derive(Default)]
pub(crate) struct Notes {
    /// Every step of an order looks its note up, which is several times slower in a tree.
    kept: HashMap<Key, Kept>,
    /// By the name that each will post, and by the one that began its run.
    by_name: HashMap<PublicKey, Key>,
    /// The moves that have been signed since the host last took these.
    pub signed_moves: BTreeMap<MoveCause, u64>,
    claims: BTreeMap<(PublicKey, OrderId), Use>,
    reserved: BTreeSet<(Holder, Key)>,
    changed: BTreeSet<Key>,
    pub pool: Pool,
}

impl Holder {
    fn outlasts_a_start(&self) -> bool {
        matches!(self, Self::Loan(loan) if *loan != LoanId::BRIEF)
    }
}

impl Kept {
    pub fn new(held: HeldNote, exposure: Exposure) -> Self {
        Self {
            name: held.note.head.posted_key(),
            held,
            run: None,
            exposure,
            holder: None,
            unmade: Vec::new(),
        }
    }

    pub fn key(&self) -> Key {
        self.held.note.head.key
    }

    pub fn step(&self) -> u32 {
        self.held.note.head.step()
    }

    fn names(&self) -> impl Iterator<Item = PublicKey> + use<> {
        [Some(self.name), self.run.map(|(name, _)| name)].into_iter().flatten()
    }

    pub fn is_worn(&self) -> bool {
        self.step() >= STEP_LIMIT - STEPS_SPARE
    }

    fn fitness(&self) -> Fitness {
        match self.exposure {
            _ if self.is_worn() || self.key().kind() == KeyKind::Ed25519 => Fitness::MustMove,
            Exposure::Offered => Fitness::MustMove,
            Exposure::Shown => Fitness::Ready,
            Exposure::Hidden => Fitness::Hidden,
        }
    }

    pub fn loan(&self) -> Option<LoanId> {
        if let Some(Holder::Loan(loan)) = self.holder { Some(loan) } else { None }
    }

    /// Who has its successors.
    pub fn heir(&self) -> Option<Holder> {
        self.holder.filter(|_| !matches!(self.loan(), Some(LoanId::LASTING | LoanId::LAST_RESORT)))
    }

    fn saved(&self) -> Self {
        Self { holder: self.holder.filter(Holder::outlasts_a_start), ..self.clone() }
    }
}

impl Notes {
    pub fn get(&self, key: &Key) -> Option<&Kept> {
        self.kept.get(key)
    }

    pub fn len(&self) -> usize {
        self.kept.len()
    }

    /// In the order of their keys.
    pub fn iter(&self) -> impl Iterator<Item = &Kept> {
        self.pool.keys().map(|key| &self.kept[key])
    }

    /// The unspent note that posts `name`.
    pub fn named(&self, name: &PublicKey) -> Option<&Kept> {
        self.following(name).filter(|kept| kept.name == *name)
    }

    /// The note that posts `name`, or the latest of the run that began by posting it.
    pub fn following(&self, name: &PublicKey) -> Option<&Kept> {
        self.kept.get(self.by_name.get(name)?)
    }

    pub fn add(&mut self, kept: Kept) {
        let key = kept.key();
        self.by_name.extend(kept.names().map(|name| (name, key)));
        self.reserved.extend(kept.holder.map(|holder| (holder, key)));
        self.kept.insert(key, kept);
        self.changed.insert(key);
        self.list(&key);
    }

    pub fn remove(&mut self, key: &Key) -> Option<Kept> {
        let kept = self.kept.remove(key)?;
        for name in kept.names() {
            self.by_name.remove(&name);
        }
        if let Some(holder) = kept.holder {
            self.reserved.remove(&(holder, *key));
        }
        self.changed.insert(*key);
        self.pool.remove(key);
        Some(kept)
    }

    /// Notes that an exchange is about to see the note, though no move has made it for that.
    pub fn show(&mut self, key: &Key) {
        if let Some(kept) = self.kept.get_mut(key).filter(|kept| kept.exposure == Exposure::Hidden)
        {
            kept.exposure = Exposure::Shown;
            self.changed.insert(*key);
        }
    }

    /// Takes note of a move from the note under `key`, signed at the final `height`.
    pub fn note_move(&mut self, key: &Key, action: &Action, cause: MoveCause, height: Height) {
        *self.signed_moves.entry(cause).or_default() += 1;
        let Some(kept) = self.kept.get_mut(key) else { return };
        // A batch that is late can still hold a move that has just expired.
        kept.unmade.retain(|leg| leg.expiry + DEADLINE_BLOCKS >= height);
        kept.unmade.extend(action.legs().iter().map(|leg| {
            let order = &leg.signed.order;
            UnmadeLeg { key: order.head.posted_key(), salt: order.salt, expiry: action.expiry() }
        }));
        kept.unmade.drain(..kept.unmade.len().saturating_sub(UNMADE_LEGS_MAX));
        self.changed.insert(*key);
    }

    pub fn set_holder(&mut self, key: &Key, holder: Option<Holder>) {
        let Some(kept) = self.kept.get_mut(key) else { return };
        let before = std::mem::replace(&mut kept.holder, holder);
        if let Some(before) = before {
            self.reserved.remove(&(before, *key));
        }
        self.reserved.extend(holder.map(|holder| (holder, *key)));
        if before != holder && [before, holder].iter().flatten().any(Holder::outlasts_a_start) {
            self.changed.insert(*key);
        }
        self.list(key);
    }

    pub fn reserved_by(&self, holder: Holder) -> Vec<Key> {
        let from_first = self.reserved.range((holder, PublicKey([0; 32]))..);
        from_first.take_while(|(other, _)| *other == holder).map(|(_, key)| *key).collect()
    }

    pub fn release(&mut self, holder: Holder) {
        for key in self.reserved_by(holder) {
            self.set_holder(&key, None);
        }
    }

    /// Sets how `order` uses the note that follows `name`. `None` ends its claim.
    pub fn claim(&mut self, name: PublicKey, order: OrderId, usage: Option<Use>) {
        let before = match usage {
            Some(usage) => self.claims.insert((name, order), usage),
            None => self.claims.remove(&(name, order)),
        };
        if let Some(key) = self.by_name.get(&name).copied().filter(|_| before != usage) {
            self.list(&key);
        }
    }

    pub fn claims_on(&self, kept: &Kept) -> impl Iterator<Item = (OrderId, Use)> {
        let on = |name| self.claims.range((name, OrderId(0))..=(name, OrderId(u64::MAX)));
        kept.names().flat_map(on).map(|((_, order), usage)| (*order, *usage))
    }

    pub fn take_changes(&mut self) -> Vec<(Key, Option<Kept>)> {
        let changed = std::mem::take(&mut self.changed);
        changed.into_iter().map(|key| (key, self.kept.get(&key).map(Kept::saved))).collect()
    }

    pub fn checkpoint(&self) -> Vec<(Key, Option<Kept>)> {
        self.iter().map(|kept| (kept.key(), Some(kept.saved()))).collect()
    }

    fn list(&mut self, key: &Key) {
        let kept = &self.kept[key];
        let usage = match kept.holder {
            Some(Holder::Loan(LoanId::BRIEF)) => Use::Busy,
            Some(Holder::Loan(LoanId::LAST_RESORT)) => Use::LastResort,
            Some(Holder::Loan(_)) => Use::Lent,
            Some(_) => Use::Busy,
            None => self.claims_on(kept).map(|(_, usage)| usage).max().unwrap_or(Use::Free),
        };
        let balances = kept.held.note.balances;
        let fitness = kept.fitness();
        self.pool.put(Entry { key: *key, balances, fitness, usage });
    }
}
