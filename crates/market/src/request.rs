//! What a trader asks of the log, apart from placing orders. Any exchange or gateway may carry it.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{ChainId, PublicKey, Signature, SignatureBatch, SigningKey};

use crate::{Era, OrderId, Pair, Time};

const REQUEST_DOMAIN: &str = "veil/order-request";
const PASS_DOMAIN: &str = "veil/order-request-pass";

/// No desk counts this far, so it marks a nonce that has a [`Request::sweep_id`].
const NAMED_SWEEP: u64 = 1 << 63;
/// These bits tell the requests of one sweep apart. No order's id has them all set.
const SWEEP_TRIES: u64 = 0xffff;

/// The most ids in one request, and the most rows in one page.
pub const REQUEST_IDS_MAX: usize = 256;

/// The most timers of one trader. One that has fired or been stopped counts for another minute.
pub const TIMERS_MAX: usize = 256;

/// A timer needs no funds, so it may not take the sequencers' room for longer than this at a time.
pub const TIMER_SPAN_MAX: Duration = Duration::from_hours(7 * 24);

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ask {
    /// Ends these orders. An id that is not known yet can then never open.
    Cancel(Vec<OrderId>),
    /// Ends all of the trader's orders, or those in one market. A ticket whose `as_of` is before
    /// the sweep's entry then never opens. A replay does nothing.
    Sweep(Option<Pair>),
    /// Sweeps at `deadline`, unless a request with a greater `as_of` and `nonce` has set this timer
    /// again. `None` stops it. Each program of a trader has a `name` of its own.
    Timer { name: u64, deadline: Option<Time> },
    /// Reads these orders.
    Read(Vec<OrderId>),
    /// Reads a page of the trader's rows, by id.
    List { from: OrderId },
    /// Reads these orders, and ends none. An id that is not known yet can then never open.
    Bar(Vec<OrderId>),
    /// The same for orders that were given up for a cause that passes. Their ids end as `Unavailable`.
    Abandon(Vec<OrderId>),
    /// Reads these orders, and lets those that are suspended trade again. Its `as_of` is when the owner
    /// asked, which must be in this era. Only a gateway may carry it, and only from format level 3.
    Resume(Vec<OrderId>),
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub trader: PublicKey,
    /// The latest signed era and time that the desk knew. Only sweeps, timers and resumes depend on them.
    pub era: Era,
    pub as_of: Time,
    /// It names the request in its answer, and grows with each request of one desk. That of a sweep
    /// may instead have a [`Self::sweep_id`].
    pub nonce: u64,
    pub ask: Ask,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedRequest {
    pub request: Request,
    pub signature: Signature,
}

/// A request that a gateway may carry, and whose answers then show rows at any exchange.
///
/// No exchange ever sees the pass. Without one, an exchange could send a request that it has carried
/// through a gateway, and so read the trader's rows at the others.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GatewayRequest {
    pub signed: Arc<SignedRequest>,
    pub pass: Signature,
}

impl Ask {
    /// Whether it is a cancel or a sweep.
    pub fn ends_orders(&self) -> bool {
        matches!(self, Self::Cancel(_) | Self::Sweep(_))
    }

    /// Whether it ends no order and sets no timer. Such a request may wait for others.
    pub fn is_question(&self) -> bool {
        matches!(self, Self::Read(_) | Self::List { .. } | Self::Bar(_) | Self::Abandon(_))
    }

    /// How many orders the log may have to look at for it.
    pub fn weight(&self) -> usize {
        match self {
            Self::List { .. } => REQUEST_IDS_MAX,
            _ => self.ids().len().clamp(1, REQUEST_IDS_MAX),
        }
    }

    /// The orders that it names.
    pub fn ids(&self) -> &[OrderId] {
        match self {
            Self::Cancel(ids)
            | Self::Read(ids)
            | Self::Bar(ids)
            | Self::Abandon(ids)
            | Self::Resume(ids) => ids,
            Self::Sweep(_) | Self::Timer { .. } | Self::List { .. } => &[],
        }
    }
}

impl Request {
    /// The id of the sweep that every folder knows by this `name`.
    pub fn id_of_sweep(name: OrderId) -> OrderId {
        OrderId(name.0 | NAMED_SWEEP | SWEEP_TRIES)
    }

    /// The nonce that gives a sweep this `id`, and keeps the end of its desk's own `nonce`.
    pub fn nonce_of_sweep(id: OrderId, nonce: u64) -> u64 {
        id.0 & !SWEEP_TRIES | nonce & SWEEP_TRIES
    }

    /// The id that the log bars as it takes this sweep, so that no repeat makes it again.
    pub fn sweep_id(&self) -> Option<OrderId> {
        let is_named = matches!(self.ask, Ask::Sweep(_)) && self.nonce & NAMED_SWEEP != 0;
        is_named.then_some(OrderId(self.nonce | SWEEP_TRIES))
    }

    /// Its `as_of`, for comparing with `other`. A desk that has not heard the log names no era and
    /// cannot know the cycle, so it gives only a date.
    pub fn as_of_beside(&self, other: Time) -> Time {
        self.as_of.in_cycle(if self.era == Era(0) { other.cycle() } else { 0 })
    }

    pub fn sign(self, chain: &ChainId, trader: &SigningKey) -> SignedRequest {
        SignedRequest { signature: trader.sign(REQUEST_DOMAIN, &(chain, &self)), request: self }
    }
}

impl GatewayRequest {
    pub fn new(signed: Arc<SignedRequest>, chain: &ChainId, trader: &SigningKey) -> Self {
        Self { pass: trader.sign(PASS_DOMAIN, &(chain, &signed.request)), signed }
    }

    pub fn is_signed(&self, chain: &ChainId) -> bool {
        Self::are_signed(std::slice::from_ref(self), chain)
    }

    /// Whether all are signed, at a fraction of the cost.
    pub fn are_signed(all: &[Self], chain: &ChainId) -> bool {
        let mut batch = SignatureBatch::default();
        for Self { signed, pass } in all {
            let (trader, content) = (signed.request.trader, (chain, &signed.request));
            batch.add(trader, PASS_DOMAIN, &content, *pass);
            batch.add(trader, REQUEST_DOMAIN, &content, signed.signature);
        }
        batch.holds()
    }
}

impl SignedRequest {
    pub fn is_signed(&self, chain: &ChainId) -> bool {
        self.request.trader.has_signed(REQUEST_DOMAIN, &(chain, &self.request), &self.signature)
    }

    /// [`Self::is_signed`] for each, at about half the cost if all are.
    pub fn each_is_signed(all: &[&Self], chain: &ChainId) -> Vec<bool> {
        let mut batch = SignatureBatch::default();
        for Self { request, signature } in all {
            batch.add(request.trader, REQUEST_DOMAIN, &(chain, request), *signature);
        }
        let are_signed = all.len() > 1 && batch.holds();
        all.iter().map(|it| are_signed || it.is_signed(chain)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_signature_or_pass_fails_all_that_are_checked_with_it() {
        let chain = ChainId([2; 32]);
        let good = Vec::from_iter((0..5).map(|nonce: u8| {
            let key = SigningKey::from_bytes(&[nonce / 2; 32]);
            let (trader, ask) = (key.public(), Ask::List { from: OrderId(0) });
            let request = Request { trader, era: Era(1), as_of: Time(1), nonce: nonce.into(), ask };
            GatewayRequest::new(request.sign(&chain, &key).into(), &chain, &key)
        }));
        assert!(GatewayRequest::are_signed(&good, &chain));
        assert!(!GatewayRequest::are_signed(&good, &ChainId([3; 32])));
        let spoilers: [fn(&mut GatewayRequest); 2] = [
            |it| it.pass = it.signed.signature,
            |it| Arc::make_mut(&mut it.signed).signature = it.pass,
        ];
        for (at, spoil) in (0..good.len()).flat_map(|at| spoilers.map(|spoil| (at, spoil))) {
            let mut all = good.clone();
            spoil(&mut all[at]);
            assert!(!GatewayRequest::are_signed(&all, &chain) && !all[at].is_signed(&chain));
            let signed = Vec::from_iter(all.iter().map(|it| &*it.signed));
            let is_unspoilt = all.iter().zip(&good).map(|(it, good)| it.signed == good.signed);
            assert_eq!(SignedRequest::each_is_signed(&signed, &chain), Vec::from_iter(is_unspoilt));
        }
    }
}
