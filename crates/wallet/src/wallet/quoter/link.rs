//! The quoter's stream to the exchange, and taking in what comes over it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};
use veil_api::exchange::{
    Ending, Event, Events, ExchangeClient, ExchangeError, Market, OrderId, Rejection, Report,
};
use veil_protocol::Asset;
use veil_rpc::NodeUrl;

use super::line::Line;
use super::{News, Quoter, Reach, Shared};
use crate::Error;
use crate::wallet::orders::within;
use crate::wallet::receipts::unix_ms;

pub(super) const PULSE: Duration = Duration::from_millis(500);
pub(super) const ANY_MARKET: Market = Market { base: Asset::FEE, quote: Asset::FEE };
/// Outlasts a change of leader.
const SILENCE_MAX: Duration = Duration::from_secs(2);

impl Quoter {
    /// Takes new addresses for the members of the connection's exchanges, for its next sign-in.
    pub fn find_exchanges_at(&self, exchanges: Vec<Vec<NodeUrl>>) {
        let Some(first) = exchanges.first() else { return };
        if self.shared.first.lock().given != *first {
            *self.shared.first.lock() = Line::new(first.clone(), None).into();
        }
        self.shared.terms.send_modify(|terms| terms.connection.exchanges = exchanges);
        self.shared.open_other_lines();
    }
}

impl Shared {
    /// `tried` is dropped once the first attempt has succeeded or failed.
    pub(super) async fn keep_linked(self: Arc<Self>, tried: oneshot::Sender<()>) {
        let (mut tried, shared) = (Some(tried), &self);
        while !self.terms.borrow().connection.exchanges.is_empty() {
            let (line, mut tried) = (self.first.lock().clone(), tried.take());
            let follow = |stream: Option<_>| async move {
                if let Some((client, events)) = stream {
                    let _ = shared.follow_stream(client, events, &mut tried).await;
                }
                // Whoever needs the exchange meanwhile is told that it is out of reach.
                if let Some(last) = shared.client.send_replace(None) {
                    *shared.earlier_sweep.lock() = last.sweep();
                }
                shared.note_reach(|reach| reach.exchange = false);
            };
            line.follow_once((&self.rollup(), &self.seed), follow).await;
        }
        self.reach.send_modify(|reach| reach.exchange = false);
    }

    pub(super) fn note_reach(&self, change: impl FnOnce(&mut Reach)) {
        self.reach.send_if_modified(|reach| {
            let before = *reach;
            change(reach);
            self.tell((*reach != before).then_some(News::Reach(*reach)));
            *reach != before
        });
    }

    async fn follow_stream(
        self: &Arc<Self>,
        client: ExchangeClient,
        mut events: Events,
        tried: &mut Option<oneshot::Sender<()>>,
    ) -> Result<(), ExchangeError> {
        let watched = self.watched.lock().clone();
        for market in watched {
            self.tell([News::Prices(market, within(client.watch(market)).await?)]);
        }
        self.cancel_leftovers(&client).await?;
        self.client.send_replace(Some(client.clone()));
        self.take(&client, Event::Reconnected).await;
        self.note_reach(|reach| reach.exchange = true);
        *tried = None;

        let (answered, mut pulses) = watch::channel(Instant::now());
        let taking = async {
            loop {
                let (count, pulse) = tokio::select! {
                    biased;
                    Ok(()) = pulses.changed() => (events.len(), Some(*pulses.borrow_and_update())),
                    event = events.recv() => {
                        self.take(&client, event?).await;
                        (0, None)
                    }
                };
                // The events that came before a pulse may be as old as the last one.
                for _ in 0..count {
                    self.take(&client, events.recv().await?).await;
                }
                pulse.into_iter().for_each(|asked| *self.last_pulse.lock() = asked);
            }
        };
        tokio::select! {
            biased;
            None::<()> = taking => {}
            () = self.take_pulse(&client, answered) => {}
        }
        Ok(())
    }

    /// An exchange that hangs closes nothing, so only a question shows whether it is there.
    async fn take_pulse(&self, client: &ExchangeClient, answered: watch::Sender<Instant>) {
        let client = client.ahead();
        while !client.is_closed() {
            sleep(PULSE).await;
            let (since, asked_ms) = (Instant::now(), unix_ms());
            let mut asked = std::pin::pin!(client.prices(ANY_MARKET));
            let mut answer = timeout(SILENCE_MAX, &mut asked).await.ok();
            if answer.is_none() {
                self.note_reach(|reach| reach.exchange = false);
                answer = Some(asked.await);
            }
            answered.send_replace(since);
            let is_answered = answer.is_some_and(|it| it.is_ok());
            if is_answered {
                let mut held = self.held.lock();
                held.note_pulse(asked_ms);
                if held.has_overdue(since) {
                    self.look_again.notify_one();
                }
            }
            self.note_reach(|reach| reach.exchange = is_answered);
        }
    }

    /// No name stands for an earlier quoter's quotes, so nobody would ever move them.
    pub(super) async fn cancel_leftovers(
        &self,
        client: &ExchangeClient,
    ) -> Result<(), ExchangeError> {
        let mut open = within(client.orders(false)).await?;
        open.retain(|report| {
            let board = self.board.lock();
            board.is_quote(report.id) && !board.has(report.id)
        });
        let cancel = async |order| match within(client.cancel(order)).await {
            // It is barred now.
            Err(ExchangeError::Rejected(Rejection::NoSuchOrder)) => Ok(()),
            answer => answer.map(drop),
        };
        let orders = open.iter().map(|report| report.id).chain(self.stragglers.iter().copied());
        try_join_all(Vec::from_iter(orders).into_iter().map(cancel)).await.map(drop)
    }

    pub(super) fn may_have_leftovers(&self) -> bool {
        let expiry = self.board.lock().leftovers_expiry;
        expiry >= Some(self.terms.borrow().height)
    }

    /// No stream counts as up before it has cancelled those at its exchange.
    pub(super) async fn confirm_no_leftovers(&self) -> Result<(), Error> {
        if self.may_have_leftovers() {
            self.client()?;
            try_join_all(self.others_once_tried()).await?;
            self.board.lock().leftovers_expiry = None;
        }
        Ok(())
    }

    pub(super) async fn take(self: &Arc<Self>, client: &ExchangeClient, event: Event) {
        match event {
            Event::Filled(fill) => {
                self.leave_to_wallet(fill.order);
                let time = self.times_of(client, std::slice::from_ref(&fill)).await[0];
                self.take_fill(*fill, time).await;
            }
            Event::Ended(report) => {
                // Another daemon may replace thousands a second.
                if report.fills > 0 || report.ending != Some(Ending::Replaced) {
                    self.leave_to_wallet(report.id);
                } else if !self.board.lock().is_quote(report.id) {
                    self.look_again.notify_one();
                }
                // Its fills came before it, so they are on the board or held.
                self.take_report(&report);
            }
            Event::Prices(market, prices) => self.tell([News::Prices(market, prices)]),
            Event::Reconnected => {
                self.note_new_stream();
                let last_pulse = *self.last_pulse.lock();
                let names = self.board.lock().note_gap(last_pulse);
                self.settle_in_turn(client, names);
            }
        }
    }

    /// The events before it are lost.
    pub(super) fn note_new_stream(&self) {
        *self.streams.lock() += 1;
        self.held.lock().note_gap();
        self.look_again.notify_one();
    }

    pub(super) fn leave_to_wallet(&self, order: OrderId) {
        if !self.board.lock().is_quote(order) {
            self.changed.lock().insert(order);
            self.look_again.notify_one();
        }
    }

    /// `None` if the order is unknown, which it then stays.
    pub(super) async fn resolve(
        self: &Arc<Self>,
        client: &ExchangeClient,
        order: OrderId,
    ) -> Result<Option<Report>, ExchangeError> {
        self.hear_answer(client, order, within(client.resolve(order)).await).await
    }

    pub(super) async fn cancel(
        self: &Arc<Self>,
        client: &ExchangeClient,
        order: OrderId,
    ) -> Result<Option<Report>, ExchangeError> {
        self.hear_answer(client, order, within(client.ahead().cancel(order)).await).await
    }

    async fn hear_answer(
        self: &Arc<Self>,
        client: &ExchangeClient,
        order: OrderId,
        answer: Result<Report, ExchangeError>,
    ) -> Result<Option<Report>, ExchangeError> {
        match answer {
            Ok(report) => self.hear(client, &report).await.map(|()| Some(report)),
            Err(ExchangeError::Rejected(Rejection::NoSuchOrder)) => {
                let forgotten = self.board.lock().remove(order);
                self.held.lock().unwatched.extend(forgotten.map(|(_, live)| live.signed()));
                self.look_again.notify_one();
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// An answer can overtake the events before it, so this fetches any fills that the board lacks.
    pub(super) async fn hear(
        self: &Arc<Self>,
        client: &ExchangeClient,
        report: &Report,
    ) -> Result<(), ExchangeError> {
        let behind = self.board.lock().behind(report);
        if let Some(known) = behind {
            let fills = within(client.fills(report.id, known)).await?;
            let times = self.times_of(client, &fills).await;
            for (fill, time) in fills.into_iter().zip(times) {
                self.take_fill(fill, time).await;
            }
        }
        self.take_report(report);
        Ok(())
    }
}
