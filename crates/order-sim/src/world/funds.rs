//! What the rest of a wallet does with notes: deposits, withdrawals, exits and its scan of the ledger.

use veil_desk::{Exposure, Input};
use veil_protocol::{
    Action, Asset, Balances, Elements, Fee, HeldNote, KeyKind, Leg, Line, Note, Nullifier, Pad,
    Price, Run, RunSecrets, Salt, Slot, SlotIndex, Terms, Withdrawal,
};

use super::state::{Device, World};
use crate::chain::FLAT_FEE;

impl World {
    /// Gives the chain so many tokens. It must come before the first trader.
    pub fn list_tokens(&mut self, count: usize) {
        self.chain.decimals = vec![6; count];
        self.log.memory.rollup.decimals = self.chain.decimals.clone();
    }

    /// How many moves and withdrawals of the device's trader the log has placed.
    pub fn moves_of(&self, device: Device) -> usize {
        let signed = &self.trader_of(device).actions;
        let placed = self.log.memory.rollup.placed().iter();
        placed
            .filter(|(action, _)| {
                action.posted().legs().iter().all(|leg| signed.contains(&leg.nullifier()))
            })
            .count()
    }

    /// Deposits one note with these base units.
    pub fn deposit(&mut self, device: Device, funds: &[(Asset, u64)]) {
        let note = self.new_note(device, funds, KeyKind::Schnorr);
        self.hand_over(device, note, Exposure::Hidden);
    }

    /// The same, with a key of the kind that notes had before the third rules.
    pub fn deposit_ed25519(&mut self, device: Device, funds: &[(Asset, u64)]) {
        let note = self.new_note(device, funds, KeyKind::Ed25519);
        self.hand_over(device, note, Exposure::Shown);
    }

    /// Gives the trader a note that was made for an offer.
    pub fn deposit_offered(&mut self, device: Device, funds: &[(Asset, u64)]) {
        let note = self.new_note(device, funds, KeyKind::Schnorr);
        self.hand_over(device, note, Exposure::Offered);
    }

    /// Gives the trader a note whose line has had so many fills already.
    pub fn deposit_at_step(&mut self, device: Device, funds: &[(Asset, u64)], step: u32) {
        let HeldNote { keys, note, .. } = self.new_note(device, funds, KeyKind::Schnorr);
        let trail = self.trader_of(device).seed.trail(&self.log.memory.chain(), &keys.key());
        let line = Line { owner: keys.key().name().expect("it is a Schnorr key"), trail };
        let run = RunSecrets { line, run: Run(Elements::ZERO), pad: Pad(Elements::ZERO) };
        self.hand_over(device, HeldNote::of_run(keys, &run, step, note.balances), Exposure::Shown);
    }

    /// Withdraws `funds` from a note that the desk has lent, as a wallet would.
    pub fn withdraw(&mut self, device: Device, held: &HeldNote, funds: Slot) {
        let chain = self.log.memory.chain();
        let balances = held.note.balances;
        let give_slot = SlotIndex::all()
            .find(|slot| balances.slot(*slot).asset == funds.asset)
            .expect("it has the asset");
        let get_slot =
            SlotIndex::all().find(|slot| *slot != give_slot).expect("a note has several slots");
        let terms = Terms {
            from_empty: false,
            give_slot,
            give_asset: funds.asset,
            get_slot,
            get_asset: balances.slot(get_slot).asset,
            price: Price { give: funds.amount, get: 0 },
            least_get: 0,
            floor: 0,
            ceiling: u64::MAX,
            max_fee: Fee::new(FLAT_FEE as i64).expect("the fee is in range"),
            expiry: self.log.memory.rollup.height + 10,
            counterparty: None,
        };
        let salt = Salt(self.next_number().to_le_bytes());
        let trader = &mut self.traders[self.devices[device.0].trader];
        let withdrawal = Withdrawal { asset: funds.asset, amount: funds.amount, payee: trader.key };
        let (order, _) = trader.seed.order(&chain, KeyKind::Schnorr, held.note.head, terms, salt);
        let leg = Leg { signed: held.keys.sign(&chain, order, Some(&withdrawal)), balances };
        *trader.funds.entry(funds.asset).or_default() -= i128::from(funds.amount);
        let action = Action::Withdrawal { leg, withdrawal };
        self.note_action(device, &action);
        self.place(action).expect("the note pays the withdrawal");
        let (posted, receipt) = self.log.memory.spender(&held.nullifier()).expect("it is spent");
        self.input(device, Input::Receipted(Box::new(posted), receipt));
    }

    /// An exit pays the note, and every running device of its owner reads that on the ledger.
    pub fn exit(&mut self, device: Device, note: &Note) {
        self.log.memory.rollup.revoke(note.head.nullifier());
        self.propose(veil_orders::Input::Exited(veil_protocol::Nullifier::of_key(&note.head.key)));
        let funds = &mut self.traders[self.devices[device.0].trader].funds;
        note.balances
            .held()
            .for_each(|slot| *funds.entry(slot.asset).or_default() -= i128::from(slot.amount));
        for device in self.fellows(device) {
            self.input(device, Input::Exited(note.head.posted_key()));
        }
    }

    /// Shows the device every action so far, as if all were final.
    pub fn scan(&mut self, device: Device) {
        let placed = self.log.memory.rollup.placed().iter().map(|(action, _)| *action.posted());
        for action in Vec::from_iter(placed) {
            self.input(device, Input::Settled(Box::new(action)));
        }
    }

    fn new_note(&mut self, device: Device, funds: &[(Asset, u64)], kind: KeyKind) -> HeldNote {
        let nonce = self.next_number();
        let trader = self.trader_of(device);
        let (fees, tokens): (Vec<_>, Vec<_>) =
            funds.iter().partition(|(asset, _)| *asset == Asset::FEE);
        let balances = Balances::of(fees.iter().map(|(_, amount)| amount).sum(), &tokens)
            .expect("they fit a note");
        let origin = Nullifier::of_deposit(&trader.key, nonce, 0);
        let keys = trader.seed.deposit_keys(&self.log.memory.chain(), kind, &origin);
        HeldNote::plain(keys.clone(), Note { head: keys.head(origin), balances })
    }

    fn hand_over(&mut self, device: Device, held: HeldNote, exposure: Exposure) {
        self.log.memory.deposit(&held.note);
        let trader = &mut self.traders[self.devices[device.0].trader];
        held.note.balances.held().for_each(|slot| {
            *trader.funds.entry(slot.asset).or_default() += i128::from(slot.amount)
        });
        let found = Input::Found { note: Box::new(held), exposure };
        trader.deposits.push(found.clone());
        self.fellows(device).into_iter().for_each(|device| self.input(device, found.clone()));
    }

    /// All the devices of its phrase.
    fn fellows(&self, device: Device) -> Vec<Device> {
        let is_fellow = |at: &usize| self.devices[*at].trader == self.devices[device.0].trader;
        (0..self.devices.len()).filter(is_fellow).map(Device).collect()
    }
}
