//! Transactions that wait for a block. The pool is replicated state: the same log fills it alike.

mod front;
mod lane;
mod lottery;
mod pieces;

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};

use veil_chain::{ChainState, Hash, Limits, OpenBlock, Refusal, Signed, Verifier};
use veil_protocol::{AccountId, RulesVersion};

use self::front::Front;
use self::lane::{Lane, Load, OVERFLOW, OVERFLOW_BY_LOT};
pub use self::lottery::Luck;
use self::pieces::Pieces;

#[derive(Default)]
pub struct Pool {
    /// All but pieces, in the order that a block tries them.
    calls: VecDeque<Signed>,
    /// Worked out when a remedy first finds no room, and good until the next block.
    front: Option<Front>,
    pieces: Pieces,
    ids: HashMap<Hash, Signed>,
    nonces: BTreeSet<(AccountId, u64)>,
    loads: [Load; 3],
}

/// What a transaction is admitted against.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    pub head: &'a ChainState,
    /// Rule T7.
    pub floor: u64,
    pub limits: &'a Limits,
}

impl Terms<'_> {
    /// The least nonce that the account has free, whatever waits.
    pub fn nonce_of(&self, account: &AccountId) -> u64 {
        self.head.nonce(account).max(self.floor)
    }
}

impl Pool {
    pub fn contains(&self, id: &Hash) -> bool {
        self.ids.contains_key(id)
    }

    pub fn get(&self, id: &Hash) -> Option<&Signed> {
        self.ids.get(id)
    }

    /// Everything, in an order in which [`Self::insert`] rebuilds the same pool.
    pub fn iter(&self) -> impl Iterator<Item = &Signed> {
        self.calls.iter().chain(self.pieces())
    }

    pub fn pieces(&self) -> impl Iterator<Item = &Signed> {
        self.pieces.iter()
    }

    /// The greatest batch of which a piece waits.
    pub fn last_batch(&self) -> Option<u64> {
        self.pieces.last_batch()
    }

    /// The nonce after those of the account's transactions in the pool, and at least `least`.
    pub fn next_nonce(&self, account: &AccountId, least: u64) -> u64 {
        let last = self.nonces.range((*account, 0)..=(*account, u64::MAX)).next_back();
        last.map_or(0, |(_, nonce)| nonce + 1).max(least)
    }

    /// Takes a transaction that a block might include, if there is room. A repeat is no error.
    pub fn admit(
        &mut self,
        transaction: Signed,
        terms: Terms,
        verifier: &Verifier,
        luck: Option<Luck>,
    ) -> Result<(), Refusal> {
        let Terms { head, limits, .. } = terms;
        head.screen(&transaction, limits)?;
        if self.contains(&transaction.id()) {
            return Ok(());
        }
        match transaction.piece() {
            Some(piece) => self.evict_pieces_after(piece.batch, &transaction),
            None => self.check_nonce(&transaction, terms.nonce_of(&transaction.sender()))?,
        }
        let wins = |luck| {
            head.charter().version() >= RulesVersion::Fourth && self.wins_place(&transaction, luck)
        };
        let place = match self.has_room_for(&transaction, 1) || luck.is_some_and(wins) {
            true => self.calls.len(),
            false => self.place_at_front(&transaction, head, verifier).ok_or(Refusal::Busy)?,
        };
        self.insert_at(place, transaction);
        Ok(())
    }

    /// Adds a transaction that was admitted before, whatever the room.
    pub fn insert(&mut self, transaction: Signed) {
        self.insert_at(self.calls.len(), transaction);
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Signed) -> bool) {
        let waiting = std::mem::take(self);
        waiting.iter().filter(|it| is_kept(it)).for_each(|it| self.insert(it.clone()));
    }

    /// `place` is in the queue of calls. Pieces have an order of their own.
    fn insert_at(&mut self, place: usize, transaction: Signed) {
        if self.contains(&transaction.id()) {
            return;
        }
        self.ids.insert(transaction.id(), transaction.clone());
        let load = &mut self.loads[Lane::of(&transaction) as usize];
        load.count += 1;
        load.bytes += transaction.size();
        if let Some(piece) = transaction.piece() {
            self.pieces.insert(piece.batch, transaction);
        } else {
            self.nonces.insert((transaction.sender(), transaction.nonce()));
            self.calls.insert(place, transaction);
        }
    }

    /// Moves into `block` all that it can take, and returns what it refused for good.
    ///
    /// Users get the first quarter of a block and the operator the rest, and each can use what the
    /// other leaves. So neither can starve the other.
    pub fn fill(
        &mut self,
        block: &mut OpenBlock,
        limits: &Limits,
        verifier: &Verifier,
    ) -> Vec<(Signed, Refusal)> {
        self.front = None;
        let mut filling = Filling {
            block,
            verifier,
            refused: Vec::new(),
            deferred: VecDeque::new(),
            held: HashSet::new(),
        };
        let capacity = u64::from(limits.max_block_bytes);
        if !pieces_go_first(filling.block, limits) {
            self.fill_calls(&mut filling, capacity / 4);
        }
        for (piece, outcome) in self.pieces.drain(|piece| filling.block.push(piece, verifier)) {
            self.release(&piece);
            let Err(refusal) = outcome else { continue };
            if refusal != Refusal::AlreadyPosted {
                tracing::warn!(batch = piece.piece().map(|it| it.batch), %refusal, "refused a piece");
            }
            filling.refused.push((piece, refusal));
        }
        self.fill_calls(&mut filling, capacity);
        filling.deferred.append(&mut self.calls);
        self.calls = filling.deferred;
        filling.refused
    }

    fn fill_calls(&mut self, filling: &mut Filling, until_bytes: u64) {
        while filling.block.bytes() < until_bytes
            && let Some(call) = self.calls.pop_front()
        {
            if !filling.held.contains(&call.sender()) && filling.decide(&call) {
                self.release(&call);
            } else {
                filling.held.insert(call.sender());
                filling.deferred.push_back(call);
            }
        }
    }

    /// Nothing waits for a missing nonce, so the pool needs no expiry.
    fn check_nonce(&self, transaction: &Signed, least: u64) -> Result<(), Refusal> {
        let (sender, nonce) = (transaction.sender(), transaction.nonce());
        if nonce < least || self.nonces.contains(&(sender, nonce)) {
            Err(Refusal::NonceUsed { expected: self.next_nonce(&sender, least) })
        } else if nonce > least && !self.nonces.contains(&(sender, nonce - 1)) {
            Err(Refusal::NonceAhead { expected: self.next_nonce(&sender, least).min(nonce - 1) })
        } else {
            Ok(())
        }
    }

    fn wins_place(&self, transaction: &Signed, luck: Luck) -> bool {
        let lane = Lane::of(transaction);
        lane != Lane::Pieces && lottery::wins(transaction, self.loads[lane as usize], luck)
    }

    fn place_at_front(
        &mut self,
        transaction: &Signed,
        head: &ChainState,
        verifier: &Verifier,
    ) -> Option<usize> {
        let times = if head.charter().version() >= RulesVersion::Fourth {
            OVERFLOW_BY_LOT
        } else {
            OVERFLOW
        };
        if Lane::of(transaction) != Lane::Remedies || !self.has_room_for(transaction, times) {
            return None;
        }
        let front = self.front.get_or_insert_with(|| Front::new(head));
        front.place_for(transaction, &self.calls, verifier)
    }

    /// Later batches cannot settle before this one, so they must never be what keeps it out.
    fn evict_pieces_after(&mut self, batch: u64, arriving: &Signed) {
        while !self.has_room_for(arriving, 1)
            && let Some(evicted) = self.pieces.pop_after(batch)
        {
            self.release(&evicted);
        }
    }

    /// Whether `transaction` fits in its lane, were that `times` as large.
    fn has_room_for(&self, transaction: &Signed, times: u64) -> bool {
        let lane = Lane::of(transaction);
        let (load, room) = (self.loads[lane as usize], lane.room());
        load.count < times * room.count && load.bytes + transaction.size() <= times * room.bytes
    }

    /// Undoes the bookkeeping of [`Self::insert`] for a transaction that has left its queue.
    fn release(&mut self, transaction: &Signed) {
        let lane = Lane::of(transaction);
        self.loads[lane as usize].count -= 1;
        self.loads[lane as usize].bytes -= transaction.size();
        self.ids.remove(&transaction.id());
        if lane != Lane::Pieces {
            self.nonces.remove(&(transaction.sender(), transaction.nonce()));
        }
    }
}

/// Rule K2. Where users' quarter, and the call that ends it, may leave no room for a piece, blocks are
/// shared out whole: users go first in one of four.
fn pieces_go_first(block: &OpenBlock, limits: &Limits) -> bool {
    let Limits { max_post_bytes, max_block_bytes } = *limits;
    let is_tight = max_block_bytes / 4 + 2 * max_post_bytes > max_block_bytes;
    is_tight
        && block.charter().version() >= RulesVersion::Fourth
        && !block.height().is_multiple_of(4)
}

struct Filling<'a> {
    block: &'a mut OpenBlock,
    verifier: &'a Verifier,
    refused: Vec<(Signed, Refusal)>,
    /// The calls that wait for a later block, and their senders, whose later calls wait too.
    deferred: VecDeque<Signed>,
    held: HashSet<AccountId>,
}

impl Filling<'_> {
    /// Includes or refuses `transaction`, or returns false if it has to wait.
    fn decide(&mut self, transaction: &Signed) -> bool {
        match self.block.push(transaction, self.verifier) {
            Ok(()) => {}
            Err(Refusal::Busy) => return false,
            Err(refusal) => self.refused.push((transaction.clone(), refusal)),
        }
        true
    }
}

#[cfg(test)]
mod tests;
