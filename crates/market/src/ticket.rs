//! The part of an order that only the sequencers enforce.

use std::num::NonZeroU64;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{
    Asset, Balances, Breach, ChainId, Elements, Fee, Fill, KeyKind, Price, PublicKey, SlotIndex,
    Terms, TicketHash,
};

use crate::{Era, ExchangeId, Flaw, Kind, LimitOrder, OrderId, Rate, RowId, Side, Time};

/// The log takes a ticket or a request for this long after its `as_of`, and so remembers declined
/// tickets and sweeps for no longer.
pub const TICKET_LIFETIME: Duration = Duration::from_secs(60);
/// A request id may be dated this far ahead of the log's clock. A new leader waits as long before it
/// logs a break, so every id that the log may have lost is dated before that.
pub const DATE_LEAD_MAX: Duration = Duration::from_millis(250);

/// Names one program's presence, for orders that are to be cancelled when it disconnects.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct GuardId(pub u64);

/// A standing order's signature covers the hash of its ticket.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Ticket {
    /// This key does not sign the ticket. So a row is a wallet's own only if its note is.
    pub trader: PublicKey,
    pub id: OrderId,
    pub exchange: ExchangeId,
    /// The key or name that the first fill posts. A forger must therefore aim at one order's hash.
    /// A sealed order has it masked with a [`Blind`](crate::Blind).
    pub note: PublicKey,
    /// Counts the tickets that a desk has signed for this id, so that each has its own hash.
    pub attempt: u32,
    /// The desk's keyed tag of the call's terms. The log remembers it with the id, so that another
    /// folder can tell a repeat from a reuse of the id.
    pub request_tag: u32,
    /// For a quote, this has the worst price and the greatest size that may be stated.
    pub order: LimitOrder,
    /// The base units that anyone may see at its price, however much is left. It needs format level 3.
    pub show: Option<NonZeroU64>,
    /// It stands only at the price and size of its latest [`Set`](crate::Set). It is post-only.
    pub is_quote: bool,
    /// It fills whole or not at all. It is immediate.
    pub is_fill_or_kill: bool,
    /// Whether it may take from another order of the same trader, as a broker's orders must.
    /// A quote never takes, so a desk sets this on one to tell other devices that it is a mandate's.
    pub may_self_trade: bool,
    /// It enters the book once the best price on the other side has reached this.
    pub stop: Option<Rate>,
    /// It stands only while this guard is present.
    pub guard: Option<GuardId>,
    /// An open order that ends as this one opens. Either both happen or neither does.
    pub replaces: Option<OrderId>,
    /// The most that one fill may cost. An order that only rests signs zero.
    pub max_fee: Fee,
    /// The fee tokens that all of its fills may cost together.
    pub fee_budget: u64,
    pub era: Era,
    /// The latest signed time that the desk knew when it decided on the order. Retries keep it.
    pub as_of: Time,
    /// The last time at which it may open.
    pub open_by: Time,
    /// The time at which it ends.
    pub deadline: Time,
}

crate::extended_borsh!(Ticket {
    trader, id, exchange, note, attempt, request_tag, order, [show], is_quote, is_fill_or_kill,
    may_self_trade, stop, guard, replaces, max_fee, fee_budget, era, as_of, open_by, deadline
});

/// Why a ticket and its order could never open, whatever the log holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum BadTicket {
    #[error(transparent)]
    Flawed(#[from] Flaw),
    #[error("the order has options that exclude each other")]
    Contradictory,
    #[error("the ticket may open over a minute after it was decided")]
    OpensTooLate,
    #[error("the note does not hold what the order gives, and its fees")]
    Unfunded,
    #[error("the signed order is not the one that its ticket describes")]
    Mismatched,
    #[error(transparent)]
    Invalid(#[from] Breach),
}

impl Ticket {
    pub fn row_id(&self) -> RowId {
        RowId::of(&self.trader, self.id)
    }

    /// A mask leaves nothing of the form of a name.
    pub fn masks_note(&self) -> bool {
        self.note.kind() != KeyKind::Schnorr
    }

    pub fn hash(&self, chain: &ChainId) -> TicketHash {
        let bytes = borsh::to_vec(&("veil/ticket", chain, self)).expect("memory takes any bytes");
        TicketHash(Elements::from_stream(&mut blake3::Hasher::new().update(&bytes).finalize_xof()))
    }

    /// Checks all that needs neither the note nor the log.
    pub fn check(&self) -> Result<(), BadTicket> {
        self.order.total()?;
        let only_rests = self.order.kind == Kind::PostOnly;
        let is_contradictory = (self.is_quote && !only_rests)
            || (self.is_fill_or_kill && self.order.kind != Kind::ImmediateOrCancel)
            || (self.show.is_some() && self.order.kind == Kind::ImmediateOrCancel)
            || (only_rests && (self.stop.is_some() || self.max_fee != Fee::ZERO))
            || (self.max_fee == Fee::ZERO && self.fee_budget > 0)
            || self.max_fee < Fee::ZERO
            || self.replaces == Some(self.id);
        if is_contradictory {
            Err(BadTicket::Contradictory)
        } else if self.open_by > self.as_of + TICKET_LIFETIME {
            Err(BadTicket::OpensTooLate)
        } else {
            Ok(())
        }
    }

    /// The terms that the order must have on a note with these `balances`.
    ///
    /// Fees come out of slot 0, so they shift the limits of an order that trades the fee token. Its
    /// floor then leaves room for the budget, and only its row holds it to the exact size.
    pub fn terms(
        &self,
        balances: &Balances,
        give_slot: SlotIndex,
        get_slot: SlotIndex,
    ) -> Result<Terms, BadTicket> {
        let LimitOrder { side, size, expiry, .. } = self.order;
        let (give_asset, get_asset) = self.order.assets();
        let (give, get) = side.give_and_get(size, self.order.total()?);
        // Fee tokens in any other slot could not pay fees.
        let slots = [(give_slot, give_asset), (get_slot, get_asset)];
        if slots.iter().any(|(slot, asset)| *asset == Asset::FEE && *slot != SlotIndex::FEE) {
            return Err(Breach::WrongSlot.into());
        }
        let kept_for_fees = if give_asset == Asset::FEE { self.fee_budget } else { 0 };
        let floor = balances.slot(give_slot).amount.checked_sub(give);
        let floor = floor.and_then(|left| left.checked_sub(kept_for_fees));
        let ceiling = balances.slot(get_slot).amount.checked_add(get).ok_or(Breach::Overflow)?;
        let terms = Terms {
            from_empty: false,
            give_slot,
            give_asset,
            get_slot,
            get_asset,
            price: Price { give, get },
            least_get: 1,
            floor: floor.ok_or(BadTicket::Unfunded)?,
            ceiling: if side == Side::Buy { ceiling } else { u64::MAX },
            max_fee: self.max_fee,
            expiry,
            counterparty: None,
        };
        terms.fill(balances, Fill { give, get, fee: Fee::ZERO })?;
        let holds_fees = balances.slot(SlotIndex::FEE).amount >= self.fee_budget;
        if holds_fees || self.pays_from_proceeds() { Ok(terms) } else { Err(BadTicket::Unfunded) }
    }

    /// An order that gets fee tokens need hold none. So it takes only fills that cover their fee.
    pub fn pays_from_proceeds(&self) -> bool {
        self.order.assets().1 == Asset::FEE
    }
}
