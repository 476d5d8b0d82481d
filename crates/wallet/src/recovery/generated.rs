//! The scanner against generated batches of any terms and fills that the rules accept.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_protocol::{
    Action, Asset, Balances, Fee, Fill, KeyKind, Leg, NoteKeys, Nullifier, Price, Salt, SlotIndex,
    Terms, Withdrawal,
};

use super::tests::{commitments, notes_of, recover};
use crate::OwnedNote;
use crate::testing::{EXPIRY, Operator, seed};

const OWNERS: u8 = 2;

struct World {
    random: StdRng,
    operator: Operator,
    notes: Vec<(u8, OwnedNote)>,
    has_schnorr: bool,
}

/// A leg, with its owner and the note that it makes.
type Filled = (Leg, (u8, OwnedNote));

impl World {
    fn new(number: u64) -> Self {
        let (mut operator, mut notes) = (Operator::before_upgrade(), Vec::new());
        for owner in 0..OWNERS {
            let funds = [(1, 500), (2, u64::MAX / 2), (3 + u16::from(owner), u64::MAX), (39, 1)];
            notes.push((owner, operator.deposit(&seed(owner), 1 << 27, &funds)));
            notes.push((owner, operator.deposit(&seed(owner), 24, &[(1, 7)])));
        }
        Self { random: StdRng::seed_from_u64(number), operator, notes, has_schnorr: false }
    }

    /// Nothing, all, or a part of what some slot holds.
    fn gift(&mut self, note: &OwnedNote) -> (Asset, u64) {
        let held = Vec::from_iter(note.balances.held());
        let Some(slot) = held.get(self.random.random_range(0..=held.len())) else {
            return (Asset(self.random.random_range(0..40)), 0);
        };
        let amounts = [1, slot.amount, self.random.random_range(0..=slot.amount)];
        (slot.asset, amounts[self.random.random_range(0..3)])
    }

    /// Any slot that may hold `asset`, though another already does.
    fn slot(&mut self, balances: &Balances, asset: Asset) -> Option<SlotIndex> {
        let slots = Vec::from_iter(SlotIndex::all().filter(|it| balances.can_hold(*it, asset)));
        slots.get(self.random.random_range(0..slots.len().max(1))).copied()
    }

    fn kind(&mut self) -> KeyKind {
        if self.has_schnorr && self.random.random() { KeyKind::Schnorr } else { KeyKind::Ed25519 }
    }

    fn leg(
        &mut self,
        (owner, note): &(u8, OwnedNote),
        [give_asset, get_asset]: [Asset; 2],
        fill: Fill,
        withdrawal: Option<&Withdrawal>,
    ) -> Option<Filled> {
        let terms = Terms {
            from_empty: note.is_empty(),
            give_slot: self.slot(&note.balances, give_asset)?,
            give_asset,
            get_slot: self.slot(&note.balances, get_asset)?,
            get_asset,
            price: Price { give: 0, get: 0 },
            least_get: 0,
            floor: 0,
            ceiling: u64::MAX,
            max_fee: Fee::MAX,
            expiry: EXPIRY,
            counterparty: None,
        };
        let (seed, chain, salt) =
            (seed(*owner), *self.operator.rollup.chain(), self.random.random());
        let salts = [Salt(salt), seed.ladder_salt(&note.key(), Salt(salt))];
        let salt = salts[self.random.random_range(0..2)];
        let (order, keys) = seed.order(&chain, self.kind(), note.note().head, terms, salt);
        let leg =
            Leg { signed: note.keys.sign(&chain, order, withdrawal), balances: note.balances };
        let balances = leg.fill(fill).ok()?.successor;
        Some((leg, (*owner, OwnedNote::plain(keys, note.nullifier(), balances))))
    }

    /// Tries one action, and returns its shape if the rules took it.
    fn act(&mut self) -> Option<usize> {
        let first = self.notes[self.random.random_range(0..self.notes.len())].clone();
        let (flat, (asset, give)) = (self.operator.rollup.flat_fee(), self.gift(&first.1));
        let (shape, mut spent) = (self.random.random_range(0..5), vec![first.1.key()]);
        let (action, made) = if shape == 0 {
            let withdrawal = Withdrawal { asset, amount: give, payee: first.1.key() };
            let fill = Fill { give, get: 0, fee: flat };
            let (leg, made) = self.leg(&first, [asset, Asset(38)], fill, Some(&withdrawal))?;
            (Action::Withdrawal { leg, withdrawal }, vec![made])
        } else {
            let keys = NoteKeys::new(self.kind(), self.random.random());
            let empty = OwnedNote::plain(keys, Nullifier::MIN, Balances::EMPTY);
            let other = self.notes[self.random.random_range(0..self.notes.len())].clone();
            let [first, second] = match shape {
                1 => [first, other],
                2 => [first.clone(), (first.0, empty)],
                3 => [(first.0, empty), first],
                _ => [first.clone(), first],
            };
            let [(asset, give), (back, get)] = [&first, &second].map(|it| self.gift(&it.1));
            let fees = [0, flat.units(), self.random.random_range(-(1 << 24)..1 << 24)];
            let fee = Fee::new(fees[self.random.random_range(0..3)])?;
            let fill = Fill { give, get, fee };
            let (a, made) = self.leg(&first, [asset, back], fill, None)?;
            let second = if shape == 4 { made.clone() } else { second };
            // Owners sign for an empty note only beside one of their own.
            if shape == 4 && second.1.is_empty() {
                return None;
            }
            let mirrored = Fill { give: get, get: give, fee: fee.rest_of(flat)? };
            let (b, also) = self.leg(&second, [back, asset], mirrored, None)?;
            spent = vec![first.1.key(), second.1.key()];
            (Action::Swap { legs: [a, b], first: fill }, vec![made, also])
        };
        let posted = self.operator.posted(&action.into()).ok()?;
        match self.operator.batches.last_mut().filter(|_| self.random.random()) {
            Some(batch) => batch.actions.push((&posted).into()),
            None => self.operator.next_batch().actions.push((&posted).into()),
        }
        self.notes.extend(made);
        self.notes.retain(|(_, note)| !note.is_empty() && !spent.contains(&note.key()));
        Some(shape)
    }
}

#[test]
fn every_note_is_found_after_any_actions_that_the_rules_accept_across_an_upgrade() {
    let mut shapes = [0; 5];
    for number in 0..20 {
        let mut world = World::new(number);
        for round in 0..300 {
            if round == 100 {
                world.operator.upgrade();
                world.has_schnorr = true;
            }
            world.act().into_iter().for_each(|shape| shapes[shape] += 1);
        }
        for owners in [&[0, 1][..], &[0], &[1]] {
            let scanner = recover(&world.operator, owners).0;
            for (index, owner) in owners.iter().enumerate() {
                let own = world.notes.iter().filter(|it| it.0 == *owner).map(|it| it.1.clone());
                let found = commitments(&notes_of(&scanner, index));
                assert_eq!(found, commitments(&Vec::from_iter(own)), "world {number}");
            }
        }
    }
    assert!(shapes.iter().all(|count| *count >= 50), "{shapes:?}");
}
