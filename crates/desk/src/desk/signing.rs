//! Turns a draft into a signed `Open`.

use std::time::Duration;

use rand::RngExt;
use veil_market::{BadTicket, LimitOrder, Open, OrderId, TICKET_LIFETIME, Ticket};
use veil_protocol::{Action, Asset, Breach, Fee, HeldNote, STEP_LIMIT};

use super::state::Desk;
use crate::call::Failure;
use crate::move_causes::MoveCause;
use crate::moves::Shown;
use crate::names::Tag;
use crate::notes::Holder;
use crate::order::{Attempt, Order, give_and_get};
use crate::planner::{Move, fee_max};
use crate::pool::{Key, held, slot_for};

/// The fills that an order which may take pays for, unless it says otherwise.
pub(super) const FILLS_USUAL: u64 = 64;
/// How long the next generation of an open order has to open.
const RENEWAL_TIME: Duration = Duration::from_secs(2);

/// Where an order is to stand, and on what terms.
pub(super) struct Draft {
    pub note: Standing,
    pub terms: LimitOrder,
    /// The most fills that it pays for, if its note holds their fees.
    pub fills: u64,
    pub replaces: Option<OrderId>,
}

pub(super) enum Standing {
    On(Key),
    /// On a note with funds that the wallet cannot spare for long.
    Whole(Key),
    /// On what a move leaves of its sending note.
    Sender(Move),
    /// On what a move makes of its receiving note.
    Receiver(Move),
}

impl Draft {
    pub fn on(key: Key, terms: LimitOrder, fills: u64) -> Self {
        Self { note: Standing::On(key), terms, fills, replaces: None }
    }

    /// The same, once `step` has sent from its note.
    pub fn after(self, step: Move) -> Self {
        Self { note: Standing::Sender(step), ..self }
    }

    pub fn receiving(step: Move, terms: LimitOrder, fills: u64) -> Self {
        Self { note: Standing::Receiver(step), terms, fills, replaces: None }
    }
}

impl Standing {
    fn inputs(&self) -> Vec<Key> {
        match self {
            Self::On(key) | Self::Whole(key) => vec![*key],
            Self::Sender(step) | Self::Receiver(step) => {
                [step.from].into_iter().chain(step.to).collect()
            }
        }
    }
}

impl Desk {
    /// A stop may wait long, so it signs for twice today's fee.
    pub(super) fn fee_of_fill(&self, order: &Order) -> u64 {
        (self.fee() * if order.awaits_stop() { 2 } else { 1 }).min(fee_max())
    }

    /// Makes the order's next attempt, which its next step then sends.
    pub(super) fn sign(&mut self, id: OrderId, draft: Draft) {
        let mut order = self.orders.take(id).expect("the draft is of an order");
        let signed = self.sign_open(&mut order, &draft);
        self.put_back(order);
        self.orders.stir(id);
        match signed {
            Ok(()) => draft
                .note
                .inputs()
                .iter()
                .for_each(|key| self.notes.set_holder(key, Some(Holder::Order(id)))),
            Err(BadTicket::Flawed(flaw)) => self.fail_signing(id, flaw.into()),
            Err(_) => self.fail_signing(id, Failure::NoFunds),
        }
    }

    fn sign_open(&mut self, order: &mut Order, draft: &Draft) -> Result<(), BadTicket> {
        if order.work.signings == 0 {
            order.work.first_nonce = self.rng.random();
        }
        let attempt = order.next_attempt().ok_or(BadTicket::Contradictory)?;
        let (note, funding_move) = self.make_note(draft)?;
        let head = note.note.head;
        let balances = note.note.balances;
        let (give, get) = give_and_get(&draft.terms, draft.terms.size);

        let fee = if draft.fills > 0 { self.fee_of_fill(order) } else { 0 };
        let fee_tokens = held(&balances, Asset::FEE).saturating_sub(if give.asset == Asset::FEE {
            give.amount
        } else {
            0
        });
        let affordable = fee_tokens.checked_div(fee).filter(|_| get.asset != Asset::FEE);
        let fills = affordable.map_or(draft.fills, |affordable| affordable.min(draft.fills));
        let id = if order.row.is_some() { order.next_log_id() } else { order.log_id() };
        let name = head.posted_key();
        let salt = Tag::of(order.id).salt(&self.seed, self.chain_id(), &head, attempt as u16);
        let blind = self.chain.seals_orders().then(|| self.blind(id, salt));
        let ticket = Ticket {
            id,
            note: blind.map_or(name, |blind| blind.applied_to(&name)),
            attempt,
            order: draft.terms,
            stop: order.wanted.stop.filter(|_| order.awaits_stop()),
            replaces: draft.replaces,
            max_fee: Fee::new(fee as i64).ok_or(Breach::FeeTooHigh)?,
            fee_budget: fills * fee,
            ..self.with_times(order)
        };
        ticket.check()?;
        let [give_slot, get_slot] =
            [give, get].map(|funds| slot_for(&balances, funds.asset).ok_or(Breach::WrongSlot));
        let terms = ticket.terms(&balances, give_slot?, get_slot?)?;

        // A dishonest operator can charge the fee at every step, so few steps or few fees must bound that.
        let holds_only_its_fees =
            ![give.asset, get.asset].contains(&Asset::FEE) && fee_tokens == ticket.fee_budget;
        let steps = if fee == 0 || holds_only_its_fees { STEP_LIMIT } else { fills as u32 };
        let steps = order.fills_left().map_or(steps, |left| left.min(steps));
        let last_step = (head.step() + steps).min(STEP_LIMIT - 1);
        let chain = self.chain_id();
        let hash = ticket.hash(self.chain_id());
        let standing = self.seed.standing_order(chain, head, terms, salt, last_step, hash);
        let standing =
            self.seed.pinned(chain, standing, veil_protocol::RulesVersion::Sixth, balances);
        let signed = note.keys.sign_standing(chain, standing);
        let has_move = funding_move.is_some();
        let open = Open { ticket, signed, balances, blind, funding_move: None };
        let open = self.seal(open, funding_move)?;

        order.signed_on.retain(|name| self.notes.following(name).is_some());
        let inputs = draft.note.inputs();
        order.note_signed_on(self.notes.get(&inputs[0]).expect("the draft is on a note").name);
        order.note_signed_on(name);
        if !has_move {
            self.notes.show(&inputs[0]);
        }
        if order.work.replacing.is_some() && order.row.is_none() {
            order.wanted.order.size = draft.terms.size;
        }
        if let Standing::Whole(key) = draft.note {
            order.work.whole_note = Some(key);
        }
        order.work.signings += 1;
        order.work.last_signed = self.now;
        order.work.filled_at_signing = order.traded.filled(draft.terms.side);
        order.work.is_absent = false;
        order.work.failure = None;
        order.work.attempt = Some(Attempt { open, has_move });
        Ok(())
    }

    /// A first row keeps the times of its call. A later one needs the row before it to be open, so no
    /// sweep can have come between, and it is as of now. But a break may have lost such a sweep.
    fn with_times(&self, order: &Order) -> Ticket {
        let Some(row) = order.open_row() else { return order.wanted };
        let pattern = match order.has_outgrown_row() {
            true if order.wanted.era != row.ticket.era => return order.wanted,
            true => order.wanted,
            false => Ticket { era: order.work.era.unwrap_or(row.ticket.era), ..row.ticket },
        };
        let as_of = self.clock.moment().map_or(row.dated, |moment| moment.time);
        let open_by = self.clock.at(self.now + RENEWAL_TIME).min(as_of + TICKET_LIFETIME);
        Ticket { as_of, open_by, guard: order.wanted.guard, ..pattern }
    }

    fn make_note(&mut self, draft: &Draft) -> Result<(HeldNote, Option<Action>), Breach> {
        let held = |key: &Key| self.notes.get(key).expect("the draft is on a note").held.clone();
        let (step, is_sender) = match &draft.note {
            Standing::On(key) | Standing::Whole(key) => return Ok((held(key), None)),
            Standing::Sender(step) => (step, true),
            Standing::Receiver(step) => (step, false),
        };
        let from = held(&step.from);
        let to = step.to.as_ref().map(held);
        // A sender that was ready for orders stays so, or its next order would need a move first.
        let sender = is_sender || self.notes.pool.is_ready(&step.from);
        // What a sender frees is wanted by another order, which then needs no move of its own.
        let (action, [sent, got]) =
            self.mover().sign(step, &from, to.as_ref(), Shown { sender, receiver: true })?;
        let cause = MoveCause::with_order(step, is_sender, draft.replaces.is_some());
        self.notes.note_move(&step.from, &action, cause, self.chain.height);
        self.charge_moves([&action]);
        Ok((if is_sender { sent } else { got }, Some(action)))
    }
}
