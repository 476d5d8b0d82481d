//! The quoter's stream to the exchange, and taking in what comes over it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::sync::oneshot;
use tokio::time::sleep;
use veil_api::exchange::{Event, ExchangeClient, ExchangeError, OrderId, Rejection, Report};

use super::{News, Shared};
use crate::wallet::orders::within;

const RETRY_PAUSE: Duration = Duration::from_millis(250);

impl Shared {
    /// `tried` is dropped once the first attempt has succeeded or failed.
    pub(super) async fn keep_linked(self: Arc<Self>, tried: oneshot::Sender<()>) {
        let mut tried = Some(tried);
        while !self.terms.borrow().connection.exchanges.is_empty() {
            // Whoever needs the exchange meanwhile is told that it is out of reach.
            let _ = self.follow_stream(&mut tried).await;
            self.client.send_replace(None);
            tried = None;
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn follow_stream(
        self: &Arc<Self>,
        tried: &mut Option<oneshot::Sender<()>>,
    ) -> Result<(), ExchangeError> {
        let connection = self.terms.borrow().connection.clone();
        let (members, charter) = (&connection.exchanges[0], connection.rollup.charter());
        let (client, mut events) =
            within(ExchangeClient::connect(members, &charter, &self.seed, &[])).await?;
        let (watched, has_lifeline) = {
            let wishes = self.wishes.lock();
            (wishes.watched.clone(), wishes.lifelines > 0)
        };
        within(client.cancel_on_disconnect(has_lifeline)).await?;
        for market in watched {
            self.tell([News::Prices(market, within(client.watch(market)).await?)]);
        }
        self.cancel_leftovers(&client).await?;
        self.client.send_replace(Some(client.clone()));
        *tried = None;

        let mut event = Some(Event::Reconnected);
        while let Some(next) = event {
            self.take(&client, next).await?;
            event = events.recv().await;
        }
        Ok(())
    }

    /// No name stands for an earlier quoter's quotes, so nobody would ever move them.
    async fn cancel_leftovers(&self, client: &ExchangeClient) -> Result<(), ExchangeError> {
        let mut open = within(client.orders(false)).await?;
        open.retain(|report| {
            let board = self.board.lock();
            board.is_quote(report.id) && !board.has(report.id)
        });
        try_join_all(open.iter().map(|report| within(client.cancel(report.id)))).await.map(drop)
    }

    async fn take(
        self: &Arc<Self>,
        client: &ExchangeClient,
        event: Event,
    ) -> Result<(), ExchangeError> {
        match event {
            Event::Filled(fill) => {
                self.leave_to_wallet(fill.order);
                let rollup = self.rollup();
                self.tell(self.board.lock().fill(&self.seed, &rollup, *fill));
            }
            Event::Ended(report) => {
                self.leave_to_wallet(report.id);
                self.hear(client, &report).await?;
            }
            Event::Prices(market, prices) => self.tell([News::Prices(market, prices)]),
            Event::Reconnected => {
                self.look_again.notify_one();
                let names = self.board.lock().used_names();
                for name in names {
                    tokio::spawn(self.clone().reconcile_in_turn(client.clone(), name));
                }
            }
        }
        Ok(())
    }

    fn leave_to_wallet(&self, order: OrderId) {
        if !self.board.lock().is_quote(order) {
            self.changed.lock().insert(order);
            self.look_again.notify_one();
        }
    }

    async fn reconcile_in_turn(self: Arc<Self>, client: ExchangeClient, name: String) {
        if let Ok(_turn) = self.take_turns([&name].into_iter()).await {
            let is_in_doubt = self.reconcile(&client, &name).await.is_err();
            self.board.lock().slot(&name).is_in_doubt = is_in_doubt;
        }
    }

    /// Finds out what has become of the orders of a name whose turn the caller holds.
    pub(super) async fn reconcile(
        &self,
        client: &ExchangeClient,
        name: &str,
    ) -> Result<(), ExchangeError> {
        let orders = self.board.lock().slot(name).order_ids();
        for order in orders {
            self.resolve(client, order).await?;
        }
        Ok(())
    }

    /// `None` if the order is unknown, which it then stays.
    pub(super) async fn resolve(
        &self,
        client: &ExchangeClient,
        order: OrderId,
    ) -> Result<Option<Report>, ExchangeError> {
        self.hear_answer(client, order, within(client.resolve(order)).await).await
    }

    pub(super) async fn cancel(
        &self,
        client: &ExchangeClient,
        order: OrderId,
    ) -> Result<(), ExchangeError> {
        self.hear_answer(client, order, within(client.cancel(order)).await).await.map(drop)
    }

    async fn hear_answer(
        &self,
        client: &ExchangeClient,
        order: OrderId,
        answer: Result<Report, ExchangeError>,
    ) -> Result<Option<Report>, ExchangeError> {
        match answer {
            Ok(report) => self.hear(client, &report).await.map(|()| Some(report)),
            Err(ExchangeError::Rejected(Rejection::NoSuchOrder)) => {
                self.board.lock().remove(order);
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// An answer can overtake the events before it, so this fetches any fills that the board lacks.
    pub(super) async fn hear(
        &self,
        client: &ExchangeClient,
        report: &Report,
    ) -> Result<(), ExchangeError> {
        let behind = self.board.lock().behind(report);
        if let Some(known) = behind {
            let (fills, rollup) = (within(client.fills(report.id, known)).await?, self.rollup());
            let mut board = self.board.lock();
            self.tell(fills.into_iter().filter_map(|fill| board.fill(&self.seed, &rollup, fill)));
        }
        let mut board = self.board.lock();
        self.tell(board.hear(report));
        Ok(())
    }

    /// Cancels all of the owner's orders, however long it takes to reach the exchange, unless a new
    /// lifeline has come by then.
    pub(super) async fn cut_lifeline(self: Arc<Self>) {
        loop {
            if let Ok(client) = self.client()
                && within(client.cancel_all(None)).await.is_ok()
            {
                let has_lifeline = self.wishes.lock().lifelines > 0;
                let _ = within(client.cancel_on_disconnect(has_lifeline)).await;
                return;
            }
            sleep(RETRY_PAUSE).await;
            if self.wishes.lock().lifelines > 0 {
                return;
            }
        }
    }
}
