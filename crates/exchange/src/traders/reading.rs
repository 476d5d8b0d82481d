//! Signs a stream's traders in, and decodes and charges for its items.

use std::sync::Arc;
use std::time::Instant;

use tokio::sync::OwnedSemaphorePermit;
use tonic::{Status, Streaming};
use veil_api::trading::proto::{Item, SignIn, TraderMessage};
use veil_api::trading::{Challenge, MESSAGE_ITEMS_MAX, Rejection};
use veil_market::{Ask, Mandate, REQUEST_IDS_MAX, ToExchange};
use veil_protocol::{DecodeError, Encoded, PublicKey};
use veil_rpc::release::{THIRD_LEVEL, format_level};
use veil_rpc::{Binding, Client};

use super::line::Waiting;
use super::stream::Stream;

/// Each costs every sequencer a minute of memory, and no note pays for that.
const SWEEP_OR_TIMER_COST: usize = 100;
/// Each of a request's ids may cost the sequencers a read of their disks.
const ID_COST: usize = 2;

pub struct Reading<'a> {
    pub stream: &'a Stream,
    pub challenge: [u8; 32],
    pub binding: Option<Binding>,
    /// It counts this client's signed-in traders, as if each were a stream.
    pub seats: Arc<Client>,
    /// Those who have signed in, by their numbers.
    pub traders: Vec<SignedIn>,
    /// How many items have come.
    pub items: u64,
}

pub struct SignedIn {
    pub trader: PublicKey,
    /// With one, it is only a delegate of that trader.
    mandate: Option<Arc<Mandate>>,
    _seat: OwnedSemaphorePermit,
}

impl Reading<'_> {
    /// Returns once the client has said all that it will.
    pub async fn read(&mut self, inbound: &mut Streaming<TraderMessage>) -> Result<(), Status> {
        while let Some(message) = inbound.message().await? {
            self.take(message).await?;
        }
        self.stream.line.lock().close();
        Ok(())
    }

    pub async fn take(&mut self, message: TraderMessage) -> Result<(), Status> {
        if message.items.len().max(message.sign_ins.len()) > MESSAGE_ITEMS_MAX {
            let advice =
                format!("send at most {MESSAGE_ITEMS_MAX} items or sign-ins in one message");
            return Err(Status::invalid_argument(advice));
        }
        if !message.sign_ins.is_empty() {
            self.sign_in(message.sign_ins).await?;
        }
        let now = Instant::now();
        for item in message.items {
            let admitted = self.admit(&item, now);
            if let Err(rejection) = admitted.and_then(|item| self.stream.line.lock().push(item)) {
                self.stream.reject(self.items, rejection);
            }
            self.items += 1;
        }
        Ok(())
    }

    async fn sign_in(&mut self, sign_ins: Vec<SignIn>) -> Result<(), Status> {
        let Stream { shared, client, outbox, .. } = self.stream;
        client.charge(sign_ins.len(), Instant::now())?;
        let challenge = |is_bound, nonce| Challenge {
            chain: shared.chain,
            exchange: shared.exchange,
            is_bound,
            nonce,
        };
        let unbound = challenge(false, self.challenge);
        let bound = self.binding.map(|binding| challenge(true, binding.0));
        let signer = move |sign_in: &SignIn| {
            if sign_in.is_bound { bound? } else { unbound }.principal(sign_in)
        };
        let count = sign_ins.len();
        let signers = self.stream.check(count, move || Vec::from_iter(sign_ins.iter().map(signer)));
        for signer in signers.await {
            let unsigned =
                || Status::unauthenticated("sign the challenge, for this chain and exchange");
            let (trader, mandate) = signer.ok_or_else(unsigned)?;
            let too_many = |_| Status::resource_exhausted("too many traders from this address");
            let seat = self.seats.open_stream().map_err(too_many)?;
            if !shared.audience.join(trader, outbox, self.traders.len() as u32, mandate.clone()) {
                return Err(Status::invalid_argument("a trader signs in only once on a stream"));
            }
            self.traders.push(SignedIn { trader, mandate, _seat: seat });
        }
        Ok(())
    }

    fn admit(&self, item: &Item, now: Instant) -> Result<Waiting, Rejection> {
        let decoded = self.decode(item);
        let cost = decoded.as_ref().map_or(1, |(_, message)| cost_of(message));
        let is_over_limit = self.stream.client.charge(cost + item.body.len() / 1024, now).is_err();
        let (trader, message) = decoded?;
        let may_end_orders =
            matches!(&message, ToExchange::Request(signed) if signed.request.ask.ends_orders());
        if is_over_limit && !may_end_orders {
            return Err(Rejection::RateLimited);
        }
        let Stream { shared, outbox, .. } = self.stream;
        if !may_end_orders && !shared.is_leading() {
            return Err(Rejection::NotLeading);
        }
        if let ToExchange::Present { guard, .. } = message {
            shared.audience.note_guard(&trader, outbox, guard);
        }
        Ok(Waiting {
            number: self.items,
            trader,
            message,
            is_over_limit,
            since: now,
            is_shed: false,
            is_delegated: self.traders[item.trader as usize].mandate.is_some(),
        })
    }

    fn decode(&self, item: &Item) -> Result<(PublicKey, ToExchange), Rejection> {
        let SignedIn { trader, mandate, .. } =
            self.traders.get(item.trader as usize).ok_or(Rejection::NotSignedIn)?;
        let message = ToExchange::decode(&item.body).map_err(|error| match error {
            DecodeError::Oversized { .. } => Rejection::Oversized,
            _ => Rejection::Malformed,
        })?;
        if let Some(mandate) = mandate {
            let now = self.stream.shared.bulletin.borrow().now().ok_or(Rejection::NotLeading)?;
            if !mandate.allows(&message, now) {
                return Err(Rejection::BeyondMandate);
            }
        }
        let named = match &message {
            // Even its decline would put bytes into the log that release 0.6.0 cannot read.
            ToExchange::Open(open) if open.needs_third_level() && format_level() < THIRD_LEVEL => {
                return Err(Rejection::Malformed);
            }
            ToExchange::Open(open) => &open.ticket().trader,
            ToExchange::Request(signed) => match &signed.request.ask {
                Ask::List { .. } | Ask::Resume(_) => return Err(Rejection::ForGateways),
                ask if ask.ids().len() > REQUEST_IDS_MAX => return Err(Rejection::Oversized),
                _ => &signed.request.trader,
            },
            ToExchange::Set(_)
            | ToExchange::Extend { .. }
            | ToExchange::Present { .. }
            | ToExchange::Look(_)
            | ToExchange::Price(_) => trader,
        };
        if named == trader { Ok((*trader, message)) } else { Err(Rejection::NotSignedIn) }
    }
}

/// In units of its client's `actions_per_second`.
fn cost_of(message: &ToExchange) -> usize {
    let ToExchange::Request(signed) = message else { return 1 };
    match &signed.request.ask {
        Ask::Sweep(_) | Ask::Timer { .. } => SWEEP_OR_TIMER_COST,
        ask => 1 + ID_COST * ask.ids().len(),
    }
}
