//! The state of releases 0.1.0 and 0.2.0.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::ScanLeg;
use veil_chain::Transaction;
use veil_market::{LimitOrder, OrderId, Side};
use veil_protocol::{
    AccountId, Asset, Balances, Nullifier, Receipt, Submission, Withdrawal, hash_of,
};
use veil_rpc::NodeUrl;

use super::fourth;
use super::intent::{Intent, Request};
use super::orders::{self, Ending, Limit, OrderRequest, OrderState};
use crate::wallet::accounts::state::Sending;
use crate::wallet::history::entries;
use crate::wallet::history::entries::{History, UndatedEntry};
use crate::wallet::payments::flight::withdrawal_in;
use crate::wallet::payments::state::OpenOffer;
use crate::wallet::requests::intent::outcome_file::{self, OutcomeFile};
use crate::wallet::requests::intent::unreported_name;
use crate::wallet::state::state_file;
use crate::wallet::{self, Amount, payments};
use crate::{Activity, Event, Offer, Rollup, Vault, VaultError};

const USUAL_LIFETIME_MS: u64 = 24 * 60 * 60 * 1000;

#[derive(BorshDeserialize)]
pub(super) struct State {
    history: History<UndatedEntry>,
    receipted: Vec<Receipted>,
    flight: Option<Flight>,
    transactions: Vec<Transaction>,
    offers: Vec<Offer>,
    orders: Vec<Tracked>,
    /// The hash of the request of an order whose command had not finished, and its id.
    placing: Option<([u8; 32], OrderId)>,
}

#[derive(BorshDeserialize)]
struct Receipted {
    receipt: Receipt,
    event: Event,
    legs: Vec<ScanLeg>,
    withdrawal: Option<Withdrawal>,
}

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct Flight {
    actions: Vec<Submission>,
    request: Option<WithdrawRequest>,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct WithdrawRequest {
    asset: Asset,
    amount: Option<u64>,
    payee: AccountId,
}

#[derive(BorshDeserialize)]
struct Tracked {
    exchange: String,
    report: Report,
    /// The note that each link spends. Of another device's order, only the present one.
    notes: Vec<Nullifier>,
    /// What the first note held, if the directory signed the order.
    start: Option<Balances>,
}

/// An order as its exchange last showed it.
#[derive(Clone, BorshDeserialize)]
struct Report {
    id: OrderId,
    order: LimitOrder,
    fills: u32,
    _filled: u64,
    _value: u64,
    note: Option<Nullifier>,
    ending: Option<Ending>,
}

/// Each guard against a repeat becomes an intent. Doing it twice is harmless.
pub(super) fn migrate(
    first: State,
    vault: &Vault,
    rollup: &Rollup,
) -> Result<fourth::State, VaultError> {
    let mut state = fourth::State { history: first.history.migrated(), ..Default::default() };
    let adopt = |intents: &mut Vec<Intent>, verb, request: Request| {
        let name = unreported_name(verb, intents.len() as u64, rollup);
        OutcomeFile::create(&vault.dir().join(&name))?;
        intents.push(Intent::new(name, request));
        Ok::<_, VaultError>(intents.len() - 1)
    };
    for name in outcome_file::names(vault.dir(), &(state_file(rollup) + "-withdrawal-"))? {
        let (flight, receipts): (Flight, Vec<Receipt>) = vault.require(&name)?;
        if let Some(request) = flight.request.filter(|_| first.flight.as_ref() != Some(&flight)) {
            // The old file goes on as the outcome file, so it is deleted once the outcome is reported.
            let mut intent = Intent::new(name, request.into());
            let payments = receipts.into_iter().zip(flight.actions.iter().map(withdrawal_in));
            intent.progress.payments = payments.filter(|(_, payment)| payment.is_some()).collect();
            state.intents.push(intent);
        }
    }
    if let Some(Flight { actions, request }) = first.flight {
        let index = request
            .map(|request| adopt(&mut state.intents, "withdraw", request.into()))
            .transpose()?;
        let intent = index.map(|index| state.intents[index].name.clone());
        state.flight = Some(payments::state::Flight { actions, fee: rollup.genesis().fee, intent });
    }
    for Receipted { receipt, event, legs, withdrawal } in first.receipted {
        let (disowned, spent) = (false, entries::Spent::new(&[]));
        state.receipted.push(entries::Receipted {
            receipt,
            event,
            legs,
            withdrawal,
            spent,
            disowned,
            order: None,
            unix_ms: None,
        });
    }
    for transaction in first.transactions {
        let (intent, refusal) = (None, None);
        let sending =
            Sending { transaction, intent, part: 0, signed_at: 0, refusal, included: false };
        state.transactions.push(sending);
    }
    for offer in first.offers {
        state.exposures.show(offer.nullifier);
        state.offers.push(OpenOffer { offer, until: None });
    }
    for old in first.orders {
        let mut order = old.migrated(&state);
        old.notes.iter().for_each(|note| state.exposures.show(*note));
        if let Some(request) = first.placing.and_then(|placing| old.request(placing)) {
            let verb = if request.side == Side::Buy { "buy" } else { "sell" };
            let index = adopt(&mut state.intents, verb, Request::Place(request))?;
            state.intents[index].progress.attempts.push(order.id);
            order.state = OrderState::Sent;
        }
        state.orders.push(order);
    }
    Ok(state)
}

impl Tracked {
    fn migrated(&self, state: &fourth::State) -> orders::Tracked {
        let Report { id, order, fills, note, ending, .. } = self.report.clone();
        let standing = ending.map_or(OrderState::Open, OrderState::Ended);
        let mut tracked = orders::Tracked::new(id, order, standing);
        if self.start.is_none() {
            tracked.reported = note;
            return tracked;
        }
        // The last link's successor was not kept. The exchange tells of that fill.
        tracked.chains.push([&self.notes[..], &[Nullifier::MIN]].concat());
        let settled = state.history.recent().iter().filter(|entry| entry.block.is_some());
        let settled = settled.map(|entry| (&entry.event, entry.receipt.as_ref()));
        let receipted = state.receipted.iter().map(|held| (&held.event, Some(&held.receipt)));
        let spent = &self.notes[..self.notes.len().min(fills as usize)];
        for (event, receipt) in settled.chain(receipted).filter(|(it, _)| spent.contains(&it.id)) {
            if let Activity::Trade(swap) = event.activity {
                tracked.count_fill(event.id, swap, receipt);
            }
        }
        tracked
    }

    /// The request that placed the order, of which only a hash was kept.
    fn request(&self, (hash, id): ([u8; 32], OrderId)) -> Option<OrderRequest> {
        let url: NodeUrl = self.exchange.parse().ok().filter(|_| id == self.report.id)?;
        let order = self.report.order;
        let (market, side, kind) = (order.market, order.side, order.kind);
        let mut limits =
            [Limit::Price(order.price)].into_iter().chain((0..1_000_000).map(Limit::Slippage));
        let terms = |limit| (url.address(), market, side, order.size, limit, kind);
        let limit = limits.find(|&limit| hash_of("veil/order-request", &terms(limit)) == hash)?;
        let (size, lifetime_ms) = (Amount::Units(order.size), USUAL_LIFETIME_MS);
        Some(OrderRequest { market, side, size, limit, kind, lifetime_ms, fills: None })
    }
}

impl From<WithdrawRequest> for Request {
    fn from(WithdrawRequest { asset, amount, payee }: WithdrawRequest) -> Self {
        let amount = amount.map_or(Amount::All, Amount::Units);
        Self::Withdraw(wallet::WithdrawRequest { asset, amount, payee })
    }
}
