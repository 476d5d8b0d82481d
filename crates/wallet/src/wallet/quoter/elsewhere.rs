//! The streams to the connection's other exchanges. The quoter places nothing there, but the owner's
//! other devices may, and their fills belong in the record.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use tokio::sync::mpsc;
use tokio::time::sleep;
use veil_api::exchange::{Event, Events, ExchangeClient, ExchangeError};
use veil_rpc::NodeUrl;

use super::link::{ANY_MARKET, PULSE, RETRY_PAUSE};
use super::{Shared, Terms};
use crate::Error;
use crate::wallet::orders::within;

impl Shared {
    /// One for each of the other exchanges, or why there is none.
    pub(super) fn other_clients(&self) -> Vec<Result<ExchangeClient, Error>> {
        let silent = || ExchangeError::Unreachable("no member of another exchange answers".into());
        self.others.lock().iter().map(|it| Ok(it.clone().ok_or_else(silent)?)).collect()
    }

    /// `tried` is dropped once the first attempt at each has succeeded or failed.
    pub(super) async fn follow_other_exchanges(self: Arc<Self>, tried: mpsc::Sender<()>) {
        let others_in =
            |it: &Terms| Vec::from_iter(it.connection.exchanges.iter().skip(1).cloned());
        let (mut terms, mut tried) = (self.terms.subscribe(), Some(tried));
        loop {
            let others = others_in(&terms.borrow());
            *self.others.lock() = vec![None; others.len()];
            let each = others.iter().cloned().enumerate();
            let each =
                join_all(each.map(|(at, members)| self.follow_other(at, members, tried.clone())));
            tried = None;
            tokio::select! {
                _ = each, if !others.is_empty() => {}
                () = terms.wait_for(|terms| others_in(terms) != others).map(drop) => {}
            }
        }
    }

    async fn follow_other(
        self: &Arc<Self>,
        at: usize,
        mut members: Vec<NodeUrl>,
        mut tried: Option<mpsc::Sender<()>>,
    ) {
        loop {
            let charter = self.rollup().charter();
            let signed_in =
                within(ExchangeClient::connect(&members, &charter, &self.seed, &[])).await;
            if let Ok((client, events)) = signed_in {
                // So the record never looks whole in between, and the next look has the client.
                self.held.lock().note_gap();
                self.others.lock()[at] = Some(client.clone());
                self.note_new_stream();
                drop(tried.take());
                tokio::select! {
                    () = self.take_events(&client, events) => {}
                    () = until_silent(&client) => {}
                }
                self.others.lock()[at] = None;
                members = client.members();
            }
            drop(tried.take());
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn take_events(self: &Arc<Self>, client: &ExchangeClient, mut events: Events) {
        while let Some(event) = events.recv().await {
            // Two lists of addresses may lead to one exchange.
            if self.client().is_ok_and(|first| first.exchange() == client.exchange()) {
                continue;
            }
            match event {
                Event::Filled(_) => self.take(client, event).await,
                Event::Ended(report) => self.leave_to_wallet(report.id),
                Event::Reconnected => self.note_new_stream(),
                Event::Prices(..) => {}
            }
        }
    }
}

async fn until_silent(client: &ExchangeClient) {
    while within(client.ahead().prices(ANY_MARKET)).await.is_ok() {
        sleep(PULSE).await;
    }
}
