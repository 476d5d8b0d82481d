//! Finds a free note that meets a need, or the moves that make one.
//!
//! The planner sees only the pool, looks at a bounded number of notes, and remembers nothing.

use std::ops::RangeInclusive;

use veil_protocol::{Asset, Balances, Fee, Slot};

use crate::pool::{Entry, Fitness, Key, Pool, Use, changed, held, slot_for};

/// How many of the fullest notes are looked at before one of them is made to fit.
const PROBES: usize = 16;
/// The most merges that are sent without waiting for a receipt.
const MERGES_MAX: usize = 64;
/// A note is cut into so many parts at once. Halving is as quick for fewer, and a note remembers
/// only its latest sixteen moves.
const PARTS: RangeInclusive<u64> = 4..=16;

/// What one note must hold.
#[derive(Clone, Copy)]
pub(crate) struct Need {
    /// It may be FEE, and its amount may be zero.
    pub funds: Slot,
    /// FEE on top of `funds`.
    pub fees: u64,
    /// What it must be able to receive.
    pub room: Option<Slot>,
}

/// One action between two of the wallet's own notes.
#[derive(Clone, Copy)]
pub(crate) struct Move {
    pub from: Key,
    /// `None` splits off a new note.
    pub to: Option<Key>,
    pub send: Option<Slot>,
    /// The FEE that `from` pays. The other note pays the rest of the flat fee, or gets the excess.
    pub from_pays: i64,
}

/// Why no free note meets a need yet.
pub(crate) enum Obstacle {
    /// These moves come first. In them, a key stands for its note's latest successor.
    Moves(Vec<Move>),
    /// So many wait for so few notes that this split comes first, and nobody waits for it.
    Crowd(Move),
    /// A busy note will do, or will help.
    Busy,
    /// It waits for an exchange that is out of reach, for news of the notes, or for those with more time.
    Away,
    /// The free and busy notes have too little of this.
    Short(Asset),
    /// This would run out before the last move, whatever open orders gave up.
    Beyond(Asset),
}

/// What to do if only a busy note fits.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Patience {
    Waits,
    /// It pays for moves, if the free notes hold enough between them.
    Gathers,
}

pub(crate) struct Planner<'a> {
    pub pool: &'a Pool,
    /// The flat fee of an action.
    pub fee: u64,
}

/// The most FEE that one leg can pay, and so pass to the other beside another asset.
pub(crate) fn fee_max() -> u64 {
    Fee::MAX.units().unsigned_abs()
}

impl Need {
    pub fn fees(fees: u64) -> Self {
        Self { funds: Slot::default(), fees, room: None }
    }

    /// The same, and `more` FEE.
    pub fn and_fees(self, more: u64) -> Self {
        Self { fees: self.fees.saturating_add(more), ..self }
    }

    /// All that it needs of `asset`.
    pub fn of(&self, asset: Asset) -> u64 {
        let funds = if asset == self.funds.asset { self.funds.amount } else { 0 };
        funds.saturating_add(if asset == Asset::FEE { self.fees } else { 0 })
    }

    pub fn is_met_by(&self, balances: &Balances) -> bool {
        let has = |asset| held(balances, asset) >= self.of(asset);
        has(self.funds.asset) && has(Asset::FEE) && self.has_room_in(balances)
    }

    pub fn has_room_in(&self, balances: &Balances) -> bool {
        self.room.is_none_or(|Slot { asset, amount }| {
            slot_for(balances, asset).is_some()
                && held(balances, asset).checked_add(amount).is_some()
        })
    }
}

impl Move {
    /// Sends `funds` and `fees` more FEE, and pays the flat `fee` too.
    pub fn giving(from: Key, to: Option<Key>, funds: Slot, fees: u64, fee: u64) -> Self {
        // A leg's fee is capped, so more FEE than that must travel as funds.
        if fees.saturating_add(fee) > fee_max() && (funds.amount == 0 || funds.asset == Asset::FEE)
        {
            let send = Some(Slot { asset: Asset::FEE, amount: funds.amount.saturating_add(fees) });
            return Self { from, to, send, from_pays: fee as i64 };
        }
        let send = (funds.amount > 0).then_some(funds);
        Self { from, to, send, from_pays: fees.saturating_add(fee).min(fee_max()) as i64 }
    }

    /// Only spends the note, and pays the flat `fee` from it.
    pub fn renewing(from: Key, fee: u64) -> Self {
        Self::giving(from, None, Slot::default(), 0, fee)
    }

    /// What it leaves of its sender's `balances`, if those allow it.
    pub fn sent_from(&self, balances: &Balances) -> Option<Balances> {
        let Slot { asset, amount } = self.send.unwrap_or_default();
        let balances = changed(balances, asset, -i128::from(amount))?;
        changed(&balances, Asset::FEE, -i128::from(self.from_pays))
    }

    /// What it makes of its receiver's `balances` at this flat `fee`, if those allow it.
    pub fn received_by(&self, balances: &Balances, fee: u64) -> Option<Balances> {
        let Slot { asset, amount } = self.send.unwrap_or_default();
        let balances = changed(balances, asset, amount.into())?;
        changed(&balances, Asset::FEE, i128::from(self.from_pays) - i128::from(fee))
    }
}

impl Planner<'_> {
    pub fn find(&self, need: &Need, patience: Patience) -> Result<Key, Obstacle> {
        let fitting = |usage| {
            let Slot { asset, amount } = need.funds;
            let fullest = self.pool.fullest(usage, asset).take(PROBES);
            fullest
                .take_while(|note| note.held(asset) >= amount)
                .find(|note| need.is_met_by(&note.balances))
        };
        match fitting(Use::Free) {
            Some(note) => Ok(note.key),
            None if patience == Patience::Waits && fitting(Use::Busy).is_some() => {
                Err(Obstacle::Busy)
            }
            None => Err(self.gather(need)),
        }
    }

    /// The smallest note on which an immediate order can stand as it is, so that the large ones stay
    /// free for large orders. A note is last if the proceeds would open a third token's slot in it,
    /// since a token that lies in many notes takes many merges to sell.
    pub fn snug(&self, need: &Need, is_sealed: bool) -> Option<Key> {
        let fits =
            |note: &&Entry| note.suits_immediate(is_sealed) && need.is_met_by(&note.balances);
        let scatters = |note: &Entry| {
            let tokens = note.balances.held().filter(|slot| slot.asset != Asset::FEE);
            need.room.is_some_and(|room| note.held(room.asset) == 0) && tokens.count() > 1
        };
        let smallest = self.pool.holding(need.funds).take(2 * PROBES).find(fits);
        let best = smallest.filter(|note| !scatters(note)).or_else(|| {
            self.homes(need).filter(fits).min_by_key(|note| note.held(need.funds.asset))
        });
        best.or(smallest).map(|note| note.key)
    }

    /// Whether the note that receives `step` then meets `need`.
    pub fn completes(&self, step: &Move, need: &Need) -> bool {
        let receiver = step.to.and_then(|key| self.pool.get(&key));
        let after =
            step.received_by(receiver.map_or(&Balances::EMPTY, |it| &it.balances), self.fee);
        after.is_some_and(|balances| need.is_met_by(&balances))
    }

    /// The free ones among the fewest free and busy notes that hold these `funds` between them.
    pub fn to_gather(&self, Slot { asset, amount }: Slot) -> Vec<Key> {
        let [mut free, mut busy] =
            [Use::Free, Use::Busy].map(|usage| self.pool.fullest(usage, asset).peekable());
        let (mut keys, mut lacks) = (Vec::new(), amount);
        while lacks > 0 {
            let rival = busy.peek().map_or(0, |note| note.held(asset));
            let next = free.next_if(|note| note.held(asset) > rival).or_else(|| busy.next());
            let Some(note) = next else { break };
            keys.extend((note.usage == Use::Free).then_some(note.key));
            lacks = lacks.saturating_sub(note.held(asset));
        }
        keys
    }

    /// The smallest note on which an order can rest as it is, if the wallet `can_spare` all that it holds.
    pub fn to_rest_on(&self, need: &Need, can_spare: impl Fn(Slot) -> bool) -> Option<&Entry> {
        self.pool.holding(need.funds).take(PROBES).find(|note| {
            note.fitness == Fitness::Ready
                && need.is_met_by(&note.balances)
                && note.balances.held().all(&can_spare)
        })
    }

    /// A free note that has these `funds` and nothing else.
    pub fn holding_only(&self, funds: Slot) -> Option<Key> {
        let mut smallest = self.pool.holding(funds).take(PROBES);
        smallest.find(|note| note.balances.held().eq([funds])).map(|note| note.key)
    }

    /// Halves the note `key` if fewer than `wanted` notes could meet `need`, and both halves would.
    pub fn spread(&self, key: &Key, need: &Need, wanted: usize) -> Option<Move> {
        let asset = need.funds.asset;
        if self.large_enough(need, wanted) >= wanted {
            return None;
        }
        let note = self.pool.get(key)?;
        let fees = note.held(Asset::FEE).checked_sub(self.fee)? / 2;
        if asset == Asset::FEE {
            let half = Slot { asset, amount: fees };
            return (fees >= need.of(asset)).then(|| Move::giving(*key, None, half, 0, self.fee));
        }
        // Orders that come together are often alike, and whole multiples leave no pieces to merge.
        let half = note.held(asset) / 2;
        let half = Slot { asset, amount: half - half % need.funds.amount.max(1) };
        (half.amount >= need.of(asset) && fees >= need.fees)
            .then(|| Move::giving(*key, None, half, fees, self.fee))
    }

    /// Cuts the note `key` into equal parts that all meet `need`, if several times as many are `wanted`.
    pub fn cut_up(&self, key: &Key, need: &Need, wanted: usize) -> Option<Vec<Move>> {
        let Slot { asset, amount } = need.funds;
        let note = self.pool.get(key).filter(|_| asset != Asset::FEE)?;
        let has = self.large_enough(need, wanted / *PARTS.start() as usize + 1);
        let parts = (wanted.checked_div(has)? as u64)
            .min(note.held(asset).checked_div(amount)?)
            .min(note.held(Asset::FEE).checked_div(need.fees + 2 * self.fee)?)
            .min(*PARTS.end());
        PARTS.contains(&parts).then(|| {
            let part = Slot { asset, amount: note.held(asset) / parts / amount * amount };
            let fees = note.held(Asset::FEE) / parts - self.fee;
            vec![Move::giving(*key, None, part, fees, self.fee); parts as usize - 1]
        })
    }

    /// How many free and busy notes hold enough of what `need` gives, counting the `most` of each.
    fn large_enough(&self, need: &Need, most: usize) -> usize {
        let asset = need.funds.asset;
        let large = |usage| {
            let fullest = self.pool.fullest(usage, asset).take(most);
            fullest.take_while(|note| note.held(asset) >= need.of(asset)).count()
        };
        large(Use::Free) + large(Use::Busy)
    }

    /// Whether to replace an open order for this `amount` that it can spare.
    pub fn is_worth_freeing(&self, asset: Asset, amount: u64) -> bool {
        asset != Asset::FEE || amount > self.fee
    }

    /// Sends the `freed` funds and the `spare_fees` off an open order's note. A free note pays the fee
    /// and takes them, unless the order's can pay for a split itself.
    pub fn move_out(&self, from: Key, freed: Slot, spare_fees: u64) -> Result<Move, Obstacle> {
        let Some(rest) = spare_fees.checked_sub(self.fee) else {
            let payer = Need { room: Some(freed), ..Need::fees(self.fee) };
            return Ok(Move::giving(from, Some(self.find(&payer, Patience::Waits)?), freed, 0, 0));
        };
        Ok(match freed.asset {
            Asset::FEE => Move::giving(from, None, Slot { amount: rest, ..freed }, 0, self.fee),
            _ => Move::giving(from, None, freed, rest, self.fee),
        })
    }

    /// Some free notes that already hold what `need` is to receive.
    fn homes(&self, need: &Need) -> impl Iterator<Item = &Entry> {
        need.room.into_iter().flat_map(|room| self.pool.fullest(Use::Free, room.asset).take(PROBES))
    }

    /// The note to gather in if the fullest has no room. A new one would spread the funds thinner.
    fn roomy(&self, need: &Need) -> Option<&Entry> {
        let (asset, got) = (need.funds.asset, need.room?.asset);
        let has_room = |note: &&Entry| {
            asset != Asset::FEE
                && changed(&note.balances, asset, 1).is_some_and(|it| need.has_room_in(&it))
        };
        // A rehearsal has only the notes that hold the asset or FEE.
        let homes = self.homes(need).filter(|note| note.held(Asset::FEE) > 0);
        let notes = self.pool.fullest(Use::Free, asset).take(PROBES).chain(homes);
        notes.filter(has_room).max_by_key(|note| (note.held(got) > 0, note.held(asset)))
    }

    /// Makes a free note fit, which is the fullest if that has room.
    fn gather(&self, need: &Need) -> Obstacle {
        let asset = need.funds.asset;
        let is_enough = self.pool.sum(Use::Free, asset) >= need.of(asset).into();
        let Some(target) = self.pool.fullest(Use::Free, asset).next().filter(|_| is_enough) else {
            return self.lacking(asset);
        };
        let target = match need.has_room_in(&target.balances) {
            true => target,
            false => self.roomy(need).unwrap_or(target),
        };
        if target.held(asset) < need.of(asset) {
            return self.merge_into(target, need);
        }
        let split = if need.has_room_in(&target.balances) { 0 } else { self.fee };
        let least = need.of(Asset::FEE).saturating_add(split);
        if target.held(Asset::FEE) < least {
            return self.top_up(target, least);
        }
        // Only room is missing, and a new note has plenty.
        let fees = need.fees + (target.held(Asset::FEE) - least) / 2;
        let amount = if asset == Asset::FEE { need.funds.amount } else { target.held(asset) };
        if need.room.is_some_and(|room| room.asset == Asset::FEE && room.amount > u64::MAX - fees) {
            return Obstacle::Short(asset);
        }
        Obstacle::Moves(vec![Move::giving(
            target.key,
            None,
            Slot { asset, amount },
            fees,
            self.fee,
        )])
    }

    fn merge_into(&self, target: &Entry, need: &Need) -> Obstacle {
        let asset = need.funds.asset;
        let mut gathered = target.held(asset);
        let mut fees = target.held(Asset::FEE);
        let mut moves = Vec::new();
        let donors = self.pool.fullest(Use::Free, asset).filter(|note| note.key != target.key);
        for donor in donors.take(MERGES_MAX) {
            let keeps_half = donor.held(asset) / 2 >= need.of(asset);
            // A donor that is left with no other token hands its FEE over too.
            let is_emptied = !keeps_half
                && donor.balances.held().all(|slot| [asset, Asset::FEE].contains(&slot.asset));
            let most = match asset {
                Asset::FEE => self.fee,
                _ if is_emptied => fee_max(),
                _ if fees < need.fees => (self.fee + donor.held(Asset::FEE) / 2).min(fee_max()),
                _ => self.fee,
            };
            let pays = donor.held(Asset::FEE).min(most).min(u64::MAX - fees);
            let spare = donor.held(asset) - if asset == Asset::FEE { pays } else { 0 };
            let amount = (if keeps_half { spare / 2 } else { spare }).min(u64::MAX - gathered);
            if gathered >= need.of(asset) || amount == 0 || fees + pays < self.fee {
                break;
            }
            gathered += amount;
            fees = fees + pays - self.fee;
            let to = Some(target.key);
            let send = Some(Slot { asset, amount });
            moves.push(Move { from: donor.key, to, send, from_pays: pays as i64 });
        }
        match moves.is_empty() {
            false => Obstacle::Moves(moves),
            true if asset == Asset::FEE => self.lacking(asset),
            true => self.top_up(target, need.fees.saturating_add(self.fee)),
        }
    }

    /// Levels the FEE of `target` with that of the fullest other note, or sends more to reach `least`.
    /// Sending only what is needed would make the next order need another move.
    fn top_up(&self, target: &Entry, least: u64) -> Obstacle {
        let mut donors = self.pool.fullest(Use::Free, Asset::FEE);
        let donor = donors.find(|note| note.key != target.key && note.held(Asset::FEE) > self.fee);
        let is_enough =
            self.pool.sum(Use::Free, Asset::FEE) >= u128::from(least) + u128::from(self.fee);
        let Some(donor) = donor.filter(|_| is_enough) else { return self.lacking(Asset::FEE) };
        let spare = donor.held(Asset::FEE) - self.fee;
        let has = target.held(Asset::FEE);
        let amount = (spare.saturating_sub(has) / 2).max(least - has).min(spare);
        let funds = Slot { asset: Asset::FEE, amount };
        Obstacle::Moves(vec![Move::giving(donor.key, Some(target.key), funds, 0, self.fee)])
    }

    fn lacking(&self, asset: Asset) -> Obstacle {
        if self.pool.sum(Use::Busy, asset) > 0 { Obstacle::Busy } else { Obstacle::Short(asset) }
    }
}
