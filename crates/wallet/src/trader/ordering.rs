//! Placing, replacing and cancelling. Each takes effect once, however it is interrupted and rerun.

use std::time::{Duration, SystemTime};

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use veil_desk::{
    Effect, Failure, Outcome as Ending, Pricing, Reach, Status, Summary, Wish, order_id,
};
use veil_market::{Cause, Kind, LimitOrder, Market, OrderId, Rate, Side, TICKET_LIFETIME, Time};
use veil_protocol::Seed;

use super::dates::{date_in, log_time};
use super::error::TradeError;
use super::handle::Trader;
use super::invocation::Invocation;
use super::messages::{Called, Question, Reply, random_name};
use super::requests::{Cancel, OrderRequest, ReplaceRequest};
use super::views::Order;
use crate::mandate::Grant;
use crate::{Cost, Error, Notice, Outcome, Phrase, RequestId, Verdict};

/// A cancel waits this long for its outcome file, and then goes without one.
const OUTCOME_FILE_PATIENCE: Duration = Duration::from_millis(500);

impl Trader {
    /// Places an order, and returns once it has filled, rests or has ended.
    ///
    /// With an `id`, the first outcome is kept for ever. Without, it is kept until it is reported. Another
    /// run may have sent that `id`, so a failure that passes is unknown unless this is a [`Self::first_attempt`].
    pub async fn place(&self, request: OrderRequest, id: Option<&RequestId>) -> Outcome<Order> {
        let verb = if request.side == Side::Buy { "buy" } else { "sell" };
        if let Some(id) = id
            && let Err(error) = self.import_if_traded(id, request).await
        {
            return undone(error, true);
        }
        match self.chosen_exchange(request.exchange).await {
            Ok(exchange) => self.open(verb, OrderRequest { exchange, ..request }.wish(), id).await,
            // Another folder may have placed it, and nobody can be asked.
            Err(error @ Error::Trade(TradeError::NoListing)) if id.is_some() => undone(error, true),
            Err(error) => self.unstarted(error, verb, id),
        }
    }

    /// Swaps an order for a new one, or else leaves it as it is.
    pub async fn replace(&self, request: ReplaceRequest, id: Option<&RequestId>) -> Outcome<Order> {
        let mut outcome = self.open("replace", request.wish(), id).await;
        if outcome.result.is_ok() {
            outcome.ended_orders.push(request.order);
        }
        outcome
    }

    /// Ends orders, and returns them as they have ended, perhaps in another way first.
    pub async fn cancel(&self, cancel: &Cancel, id: Option<&RequestId>) -> Outcome<Vec<Order>> {
        self.hurry().await;
        let order = match &cancel.order {
            None => None,
            Some(name) => match self.order_meant(name, id).await {
                Ok(order) => Some(order),
                Err(error) => return self.unstarted(error, "cancel", id),
            },
        };
        let wish = cancel.wish(order);
        let begun = timeout(OUTCOME_FILE_PATIENCE, self.begin("cancel", &wish, id)).await;
        let run = begun.ok().and_then(Result::ok).unwrap_or_else(|| Invocation::without_file(id));
        let cancel_as = async |request_id| match self.call(request_id, wish.clone()).await {
            Ok(called) => self.cancelled(called).await,
            Err(error) => undone(error, run.may_be_rerun),
        };
        let mut outcome = cancel_as(run.request_id.as_deref()).await;
        // "All are cancelled" must be true when it is said, whatever was signed since an earlier run.
        let is_stale = run.may_be_rerun && id.is_none() && order.is_none();
        if is_stale && outcome.verdict != Verdict::Unknown {
            outcome = with_earlier(cancel_as(None).await, outcome);
        }
        Outcome { untold: run.end(outcome.verdict), ..outcome }
    }

    async fn cancelled(&self, called: Called) -> Outcome<Vec<Order>> {
        let result = match &called.outcome {
            Ending::Done(Effect::Order(summary)) if summary.terms.is_some() => {
                self.with_fills(summary).await.map(|order| vec![order])
            }
            Ending::Done(Effect::Swept { orders, .. }) => {
                Ok(orders.iter().filter_map(Order::of).collect())
            }
            Ending::Done(Effect::Order(summary)) if !summary.has_opened => {
                Err(TradeError::NoSuchOrder.into())
            }
            Ending::Done(_) => Ok(Vec::new()),
            other => Err(error_of(other)),
        };
        let is_cancelled = |order: &&Order| order.status == Status::Ended(Some(Cause::Cancelled));
        let ended = result.iter().flatten().filter(is_cancelled).filter(|_| !called.came_late);
        let ended_orders = ended.map(|order| order.id).collect();
        let mut outcome = Outcome { ended_orders, ..self.outcome(&called, result) };
        if let Ending::Done(Effect::Swept { unlisted: unlisted @ 1.., .. }) = called.outcome {
            let warning = format!("{unlisted} more orders of other devices were cancelled too");
            outcome.warnings.push(warning);
        }
        outcome
    }

    /// Has the sequencers cancel all of the owner's orders after `silence`, unless this is called
    /// again before then. `None` stops the timer.
    pub async fn cancel_after(&self, silence: Option<Duration>) -> Result<(), Error> {
        let wish = Wish::Timer { after_ms: silence.map(millis) };
        match self.call(None, wish).await?.outcome {
            Ending::Done(_) => Ok(()),
            other => Err(error_of(&other)),
        }
    }

    /// Returns once no call that was made under the `permit` with this id can place anything more.
    pub async fn revoke_permit(&self, permit: u64) {
        // A daemon that does not answer still places nothing after a call's deadline.
        let last_deadline = Instant::now() + Wish::Reserve.patience(None);
        let told = timeout_at(last_deadline, self.ask(Question::Revoke(permit))).await;
        if !matches!(told, Ok(Ok(_))) {
            sleep_until(last_deadline).await;
        }
    }

    /// The id of the order that a call with this request id places.
    pub fn order_id(&self, request_id: &str) -> Result<OrderId, Error> {
        Ok(order_id(&self.seed()?, self.rollup().chain(), request_id))
    }

    /// What another machine needs to move `order`, which was placed with a delegated limit. It ends
    /// when the order is `lifetime` old.
    pub fn grant(&self, order: &Order, lifetime: Duration) -> Result<Grant, Error> {
        let placed = Duration::from_millis(order.unix_ms.unwrap_or_default());
        let expiry = (Time(0) + placed + lifetime).in_cycle(order.cycle);
        Ok(Grant::new(
            &self.seed()?,
            self.rollup().chain(),
            order.id,
            order.exchange,
            order.terms,
            expiry,
        ))
    }

    fn seed(&self) -> Result<Seed, Error> {
        self.require_phrase()?;
        Ok(self.shared.vault.phrase().parse::<Phrase>()?.seed())
    }

    /// The order that a call with this request id has placed, if one has.
    pub async fn order_placed_as(&self, request_id: &RequestId) -> Result<Option<Order>, Error> {
        match self.order(&self.order_id(request_id.as_str())?.into()).await {
            Err(Error::Trade(TradeError::NoSuchOrder)) => Ok(None),
            // A bot must not take this for a request that it can make again under a new id.
            Err(Error::Trade(TradeError::Forgotten(id))) => {
                Err(TradeError::PlacedElsewhere(id).into())
            }
            found => found.map(Some),
        }
    }

    /// After an error, this call has had no effect.
    pub(super) async fn call(&self, request_id: Option<&str>, wish: Wish) -> Result<Called, Error> {
        let request_id = request_id.map_or_else(random_name, str::to_owned);
        // It may have thousands of notes to spend.
        let longest = matches!(wish, Wish::Sweep { is_hard: true, .. }).then_some(Duration::MAX);
        let patience_ms = millis(wish.patience(self.patience.or(longest)));
        let permit = self.permit.clone();
        // A repeat may leave `first_sent` out, so an id's own date is the one that counts.
        let first_sent = date_in(&request_id).or(self.first_sent).map(log_time);
        let is_new = self.is_first_attempt;
        let call = Question::Call { request_id, first_sent, is_new, patience_ms, wish, permit };
        match self.deliver(call).await? {
            Ok(Reply::Called(called)) => Ok(called),
            Err(error @ TradeError::Unsaved(_)) => Err(error.into()),
            _ => Ok(Called {
                outcome: Ending::Unknown,
                is_repeat: false,
                moves: Vec::new(),
                may_lack_moves: false,
                took_offered_note: false,
                came_late: false,
                unsaved: None,
                was_redelivered: false,
            }),
        }
    }

    pub(super) fn cost_of(&self, called: &Called) -> Cost {
        let rollup = self.rollup();
        let fees = called.moves.iter().map(|receipt| rollup.fee_of(receipt).units().unsigned_abs());
        Cost { fee: fees.sum(), moves: called.moves.clone() }
    }

    async fn open(&self, verb: &'static str, wish: Wish, id: Option<&RequestId>) -> Outcome<Order> {
        let run = match self.begin(verb, &wish, id).await {
            Ok(run) => run,
            Err(error) => return self.unstarted(error, verb, id),
        };
        let request_id = run.request_id.clone().unwrap_or_else(random_name);
        let dated = self.clone().first_sent(run.began.or(self.first_sent));
        let is_new = self.is_first_attempt || (id.is_none() && !run.may_be_rerun);
        let dated = dated.first_attempt(is_new && !run.may_be_rerun);
        let outcome = match dated.call(Some(&request_id), wish.clone()).await {
            Ok(called) => {
                let placed = self.placed(&called, &request_id, id.is_none(), &wish).await;
                let mut outcome = self.outcome(&called, placed);
                if let Ending::Failed(failure) = &called.outcome
                    && outcome.verdict == Verdict::Failed
                    && (!is_new || called.was_redelivered)
                    && !rules_out_other_runs(failure, run.began)
                {
                    outcome.verdict = Verdict::Unknown;
                }
                outcome
            }
            Err(error) => undone(error, run.may_be_rerun),
        };
        Outcome { untold: run.end(outcome.verdict), ..outcome }
    }

    /// Nobody has seen the first outcome of a call that `is_untold`, so that gets the order as it is now.
    async fn placed(
        &self,
        called: &Called,
        request_id: &str,
        is_untold: bool,
        wish: &Wish,
    ) -> Result<Order, Error> {
        let mut summary = match &called.outcome {
            Ending::Done(Effect::Order(summary)) => Summary::clone(summary),
            Ending::Unknown => {
                Err(self.fault().unwrap_or(TradeError::OrderUnknown(self.order_id(request_id)?)))?
            }
            other => Err(error_of(other))?,
        };
        let replaces = matches!(wish, Wish::Replace { .. });
        // A replacement that has opened has ended the old order, so it is done however it ends.
        if called.is_repeat && summary.was_left_before_taking() && !replaces {
            return Err(TradeError::Desk(Failure::Abandoned).into());
        }
        if let Some(cause) = turned_away(&summary).filter(|_| !replaces) {
            return Err(TradeError::NotPlaced(cause).into());
        }
        if is_untold && called.is_repeat {
            // A mandate keeps the terms that it was signed for.
            let signed = summary.terms.filter(|_| summary.quote_limit.is_some());
            summary = self.summary(summary.id).await?.unwrap_or(summary);
            summary.terms = signed.or(summary.terms);
        }
        if let Wish::Replace { price, size, .. } = *wish
            && summary.terms.is_none()
            && let Some(market) = self.traded_in(&summary)
        {
            summary = self.described(summary, market, price, size).await?;
        }
        self.with_fills(&summary).await
    }

    /// A replacement of which only the fills are left, with such terms as they and its request show.
    async fn described(
        &self,
        summary: Summary,
        market: Market,
        price: Option<Rate>,
        size: Option<u64>,
    ) -> Result<Summary, Error> {
        let exchange = self.listing().await?.directory.home(market.pair());
        let side = if summary.traded.gave.asset == market.base { Side::Sell } else { Side::Buy };
        let terms = LimitOrder {
            market,
            side,
            size: size.unwrap_or(0).max(summary.traded.filled(side)),
            price: price.unwrap_or(Rate::new(1, 1).expect("one is a price")),
            kind: Kind::GoodTillTime,
            expiry: 0,
        };
        Ok(Summary {
            terms: exchange.map(|exchange| (exchange, terms)),
            pricing: if price.is_some() { Pricing::Named } else { Pricing::AtUnknownBound },
            ..summary
        })
    }

    pub(super) fn outcome<T>(&self, called: &Called, result: Result<T, Error>) -> Outcome<T> {
        let verdict = match (&result, &called.outcome) {
            (Ok(_), _) => Verdict::Done,
            (Err(_), Ending::Refused(_)) => Verdict::Refused,
            (Err(error), _) if error.is_refusal() => Verdict::Refused,
            (Err(_), Ending::Failed(_)) => Verdict::Failed,
            (Err(_), Ending::Done(_) | Ending::Unknown) => Verdict::Unknown,
        };
        let unsaved = called.unsaved.clone().map(Notice::Unsaved);
        let offered = called.took_offered_note.then_some(Notice::SpendsOfferedNote);
        let unlisted = called.may_lack_moves.then_some(Notice::MayLackMoves);
        let notices = Vec::from_iter([unsaved, offered, unlisted].into_iter().flatten());
        let warnings = notices.iter().map(Notice::to_string).collect();
        notices.into_iter().for_each(|notice| self.connection().notify(notice));
        Outcome {
            result,
            repeated: called.is_repeat,
            cost: self.cost_of(called),
            warnings,
            ..Outcome::undone(Error::Unknown, verdict)
        }
    }

    fn unstarted<T>(&self, error: Error, verb: &str, id: Option<&RequestId>) -> Outcome<T> {
        undone(error, crate::may_have_run(self.shared.vault.dir(), verb, id))
    }

    /// A daemon's callers keep track of their own calls. A command's files are made on a thread that
    /// nothing waits for, as the disk may hang.
    async fn begin(
        &self,
        verb: &'static str,
        wish: &Wish,
        id: Option<&RequestId>,
    ) -> Result<Invocation, Error> {
        if self.is_daemon() {
            return Ok(Invocation::without_file(id));
        }
        let vault = self.shared.vault.share();
        let chain = *self.rollup().chain();
        let wish = wish.clone();
        let id = id.cloned();
        let (reply, run) = oneshot::channel();
        veil_host::LocalThread::start(async move || {
            if let Err(Ok(late)) =
                reply.send(Invocation::begin(&vault, &chain, verb, &wish, id.as_ref()))
            {
                let _ = late.end(Verdict::Failed).reported();
            }
        });
        Ok(run.await.map_err(|_| TradeError::HostSilent)??)
    }
}

/// Why a call was not done.
pub(super) fn error_of(outcome: &Ending) -> Error {
    match outcome {
        Ending::Refused(failure) | Ending::Failed(failure) => match failure {
            Failure::OtherTerms => Error::OtherTerms,
            Failure::NoFunds => Error::NoFunds,
            Failure::NoFees => Error::NoFeeTokens,
            other => TradeError::Desk(other.clone()).into(),
        },
        Ending::Done(_) | Ending::Unknown => TradeError::Unconfirmed.into(),
    }
}

/// Whether every run of the request fails in this way. Any other failure speaks of one run alone, while
/// another's ticket may be on its way. A first run that made its id up `began` then, and named no date.
fn rules_out_other_runs(failure: &Failure, began: Option<SystemTime>) -> bool {
    // A run may take one lifetime to sign, and its ticket lasts another.
    let has_lapsed = |began: SystemTime| began.elapsed().is_ok_and(|age| age > 2 * TICKET_LIFETIME);
    match failure.reach() {
        Reach::Refusal | Reach::EveryRun | Reach::Permit => true,
        Reach::Date => began.is_none_or(has_lapsed),
        Reach::OneRun => false,
    }
}

/// The outcome of a run that has done nothing. An earlier one may have, if it `may_be_rerun`.
fn undone<T>(error: Error, may_be_rerun: bool) -> Outcome<T> {
    let verdict = match error.is_refusal() {
        true => Verdict::Refused,
        false if may_be_rerun => Verdict::Unknown,
        false => Verdict::Failed,
    };
    Outcome::undone(error, verdict)
}

/// Why the order ended on arrival, unless it traded, rested or ran its course.
fn turned_away(summary: &Summary) -> Option<Cause> {
    use Cause::*;
    let Status::Ended(Some(cause)) = summary.status else { return None };
    let ran_its_course = matches!(
        cause,
        Filled
            | Unmatched
            | Frozen
            | Expired
            | Cancelled
            | Replaced
            | Disconnected
            | TimerFired
            | Restored
            | NoteSpent
            | Upgraded
    );
    (summary.traded.fills == 0 && !summary.has_stood && !ran_its_course).then_some(cause)
}

pub(super) fn millis(span: Duration) -> u64 {
    span.as_millis().try_into().unwrap_or(u64::MAX)
}

/// Adds what an interrupted run of the same cancel did, as nobody has been told of that.
fn with_earlier(
    mut outcome: Outcome<Vec<Order>>,
    earlier: Outcome<Vec<Order>>,
) -> Outcome<Vec<Order>> {
    if let (Ok(orders), Ok(earlier)) = (&mut outcome.result, earlier.result) {
        orders.extend(earlier);
    }
    outcome.ended_orders.extend(earlier.ended_orders);
    outcome.warnings.extend(earlier.warnings);
    outcome.cost.fee += earlier.cost.fee;
    outcome.cost.moves.extend(earlier.cost.moves);
    outcome
}
