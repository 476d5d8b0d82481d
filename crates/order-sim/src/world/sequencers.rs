//! The log and its gateways, and what can go wrong with them.

use std::sync::Arc;

use rand::RngExt;
use veil_desk::Input as DeskInput;
use veil_market::{Era, GatewayRequest, OperatorCommand, Parcel};
use veil_orders::testing::Committed;
use veil_orders::{Input, Sender, VerifiedParcel, VerifiedRequest};
use veil_protocol::{Action, Nullifier, PostedAction, Receipt, Unavailable};

use super::state::{Device, HOP, Happening, World};
use crate::chain::BLOCK_TIME;
use crate::trace::{show_event, trace};

impl World {
    pub fn operate(&mut self, command: OperatorCommand) {
        self.propose(Input::Operator(command));
    }

    pub fn raise_level(&mut self, level: u32) {
        self.propose(Input::Level(level));
        self.commit();
    }

    pub fn era(&self) -> Era {
        self.log.memory.table.moment().era
    }

    /// Takes the sequencers out of reach, or brings them back with no break.
    pub fn set_sequencers_up(&mut self, is_up: bool) {
        self.log.is_up = is_up;
        self.log.inbox.clear();
        self.log.parcels.clear();
        // Their streams have broken, so each exchange must claim a new term.
        self.exchanges.values_mut().for_each(|exchange| exchange.claimant = None);
    }

    pub fn set_gateways_up(&mut self, are_up: bool) {
        self.log.are_gateways_up = are_up;
    }

    /// All sequencers start again from their disks, in a new era.
    pub fn cut_power(&mut self) {
        self.set_sequencers_up(true);
        self.log.memory.now = self.time();
        let committed = self.log.memory.cut_power(Era(self.rng.random()));
        self.publish(&committed, &[]);
        for (id, _) in self.referee.open_rows() {
            assert!(self.log.memory.table.row(id).is_some(), "invariant 5: a power cut lost a row");
        }
    }

    pub fn back_up(&mut self) {
        self.log.backup = Some(self.log.memory.back_up());
        self.referee.back_up();
    }

    /// The sequencers go back to the latest backup, unnoticed. All fills have settled.
    pub fn restore(&mut self) {
        let Some(backup) = self.log.backup.take() else { return };
        self.set_sequencers_up(true);
        trace(self.now, || Some("the log goes back to its backup".into()));
        self.referee.restore(self.time());
        self.log.memory.now = self.time();
        let committed = self.log.memory.restore(&backup, Era(self.rng.random()));
        self.publish(&committed, &[]);
        // No member can follow a log that has gone back.
        self.streams().into_iter().for_each(|stream| self.reset_member(stream));
    }

    /// Every node's clock steps. The log's goes back only with a restore.
    pub fn step_clocks(&mut self, seconds: i64) {
        self.log.began.0 = self.log.began.0.saturating_add_signed(seconds * 1_000_000);
    }

    /// The hours pass in which the log forgets the ids of ended orders.
    pub fn forget_ids(&mut self) {
        self.run(veil_market::TICKET_LIFETIME + BLOCK_TIME);
        self.log.memory.rollup.outcomes.clear();
        self.referee.barred.clear();
    }

    /// How many actions the log has placed that are no fills.
    pub fn moves(&self) -> usize {
        self.log.memory.rollup.placed().len() - self.trades()
    }

    /// Every action that the log has placed, in order.
    pub fn actions(&self) -> Vec<PostedAction> {
        self.log.memory.rollup.placed().iter().map(|(action, _)| *action.posted()).collect()
    }

    pub fn trades(&self) -> usize {
        self.referee.fills.values().map(|fills| fills.len()).sum::<usize>() / 2
    }

    pub(super) fn propose(&mut self, input: Input) {
        if !self.log.is_up {
            return;
        }
        if self.log.inbox.is_empty() {
            self.after(HOP, Happening::Commit);
        }
        self.log.inbox.push(input);
    }

    pub(super) fn take_parcel(&mut self, parcel: Parcel) {
        let sender = (parcel.exchange, parcel.term);
        if let Ok(mut verified) =
            VerifiedParcel::new(parcel, self.log.memory.rules(), &self.log.memory.move_key)
        {
            if self.log.refuses_trades {
                verified =
                    verified.refusing_trades(Unavailable::ProvingBacklog.retry_after(BLOCK_TIME));
            }
            self.log.parcels.push(sender);
            self.propose(Input::Parcel(verified));
        }
    }

    pub(super) fn take_request(&mut self, signed: GatewayRequest) {
        if self.log.are_gateways_up {
            let verified = VerifiedRequest::new(signed, &self.log.memory.chain());
            self.propose(Input::Request(verified.expect("a desk signs its requests")));
        }
    }

    pub(super) fn commit(&mut self) -> Option<Committed> {
        let inputs = std::mem::take(&mut self.log.inbox);
        let parcels = std::mem::take(&mut self.log.parcels);
        if !self.log.is_up {
            return None;
        }
        let blocks = (self.now.as_secs() / BLOCK_TIME.as_secs()) as u32;
        self.log.memory.now = self.time();
        self.log.memory.rollup.height = self.chain.height + blocks;
        let committed = self.log.memory.commit(inputs);
        self.publish(&committed, &parcels);
        Some(committed)
    }

    fn publish(
        &mut self,
        committed: &Committed,
        parcels: &[(veil_market::ExchangeId, veil_market::Term)],
    ) {
        for (_, event) in &committed.events {
            trace(self.now, || show_event(event));
        }
        self.referee.see_entry(committed.stamp.moment, &committed.events, parcels);
        for exchange in self.chain.exchanges.clone() {
            let answers = committed.answers_for(Sender::Exchange(exchange));
            let news = Arc::new((committed.entry_for(exchange), answers, committed.stamp));
            for stream in self.streams().into_iter().filter(|stream| stream.exchange == exchange) {
                if let Some(member) = self.member(stream).map(|member| member.id) {
                    self.after(HOP, Happening::Follow(stream, member, news.clone()));
                }
            }
        }
        for answer in committed.answers_for(Sender::Gateway) {
            for device in self.devices_of(Some(answer.answer.trader())) {
                self.send_to_desk(device, DeskInput::Answer(Box::new(answer.clone())));
            }
        }
    }

    /// Places an action at once, as a gateway would have it placed.
    pub(super) fn place(&mut self, action: Action) -> Option<Receipt> {
        let keys = Vec::from_iter(action.legs().iter().map(|leg| leg.signed.order.head.key));
        let before = self.log.memory.rollup.placed().len();
        let receipt = self.log.memory.submit(action).ok()?;
        if self.log.memory.rollup.placed().len() > before {
            self.referee.see_action(keys);
        }
        Some(receipt)
    }

    pub(super) fn submit(&mut self, device: Device, action: Action) {
        if !self.log.is_up || !self.log.are_gateways_up {
            return;
        }
        let first = action.legs()[0].signed.order.head.nullifier();
        let input = match self.place(action).and_then(|_| self.log.memory.spender(&first)) {
            Some((posted, receipt)) => DeskInput::Receipted(Box::new(posted), receipt),
            None => DeskInput::Refused(first),
        };
        self.send_to_desk(device, input);
    }

    /// Has the sequencers refuse every order and fill, as when the provers are behind.
    pub fn refuse_trades(&mut self, refuses: bool) {
        self.log.refuses_trades = refuses;
    }

    /// Has the gateways lie that no note is spent.
    pub fn hide_spends(&mut self) {
        self.log.hides_spends = true;
    }

    /// Has the gateways answer look-ups with receipts that no key has signed.
    pub fn spoil_receipts(&mut self, spoils: bool) {
        self.log.spoils_receipts = spoils;
    }

    /// Leaves each look-up of more nullifiers unanswered.
    pub fn limit_lookups(&mut self, most: usize) {
        self.log.lookup_max = most;
    }

    pub fn delay_lookups(&mut self, time: std::time::Duration) {
        self.log.lookup_time = time;
    }

    /// Loses the next fills that exchanges push. Of a trade, that of its maker goes first.
    pub fn lose_pushes(&mut self, count: usize) {
        self.log.lost_pushes = count;
    }

    /// How many look-ups have found a spend.
    pub fn fruitful_lookups(&self) -> usize {
        self.log.fruitful_lookups
    }

    pub(super) fn look_up(&mut self, device: Device, number: u64, nullifiers: &[Nullifier]) {
        if self.log.is_up && self.log.are_gateways_up && nullifiers.len() <= self.log.lookup_max {
            let mut spends = Vec::from_iter(
                nullifiers.iter().filter_map(|nullifier| self.log.memory.spender(nullifier)),
            );
            // The wallet drops an answer that the sequencers have not signed.
            if self.log.hides_spends && !spends.is_empty() {
                return;
            }
            for (_, receipt) in &mut spends {
                receipt.promise.index += u32::from(self.log.spoils_receipts);
            }
            self.log.fruitful_lookups += usize::from(!spends.is_empty());
            let answer = DeskInput::LookedUp(number, spends);
            if self.log.lookup_time.is_zero() {
                self.send_to_desk(device, answer);
            } else {
                let start = self.devices[device.0].start;
                self.after(self.log.lookup_time, Happening::AtDesk(device, start, answer.into()));
            }
        }
    }
}
