//! Keeping the wallet caught up behind a quoter, and telling of what it finds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::sleep;
use veil_api::exchange::OrderId;
use veil_protocol::Height;

use super::{News, Shared};
use crate::wallet::orders::Tracked;
use crate::{Error, Order, OrderState};

const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// The orders that are no quotes, and the ledger, as the wallet last found them.
pub(super) struct Survey {
    orders: Vec<Order>,
    height: Height,
    batches: u64,
}

impl Shared {
    pub(super) async fn follow_ledger(self: Arc<Self>) {
        let ledger = self.terms.borrow().connection.ledger.clone();
        loop {
            let mut next = ledger.status().await;
            while let Ok(status) = next {
                if self.terms.borrow().height != status.finalized.height {
                    self.terms.send_modify(|terms| {
                        terms.connection.follow(&status);
                        terms.height = status.finalized.height;
                    });
                    self.look_again.notify_one();
                }
                next = ledger.next_status(&status).await;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    pub(super) async fn follow_wallet(self: Arc<Self>, mut known: Survey) {
        let mut last_error = String::new();
        loop {
            self.look_again.notified().await;
            let started = Instant::now();
            match self.survey().await {
                Ok(found) => {
                    self.tell(found.news_since(&known));
                    (known, last_error) = (found, String::new());
                }
                Err(_) if *self.is_closing.borrow() => return,
                Err(error) => {
                    let cause = error.to_string();
                    if std::mem::replace(&mut last_error, cause.clone()) != cause {
                        self.terms.borrow().connection.notify(crate::Notice::Behind(cause));
                    }
                    sleep(RETRY_PAUSE).await;
                    self.look_again.notify_one();
                }
            }
            // Commands get the directory at least half of the time.
            sleep(started.elapsed().min(RETRY_PAUSE)).await;
        }
    }

    pub(super) async fn survey(&self) -> Result<Survey, Error> {
        let changed = Vec::from_iter(std::mem::take(&mut *self.changed.lock()));
        let survey = async move |wallet: &mut crate::Wallet| {
            let mut view = wallet.sync().await?;
            // Another device's order may have come and gone since the last look.
            for order in changed {
                if wallet.tracked(order).is_none() {
                    wallet.look_up(&mut view, order).await?;
                    wallet.save()?;
                }
            }
            let orders = wallet.state.orders.iter().filter(|order| !wallet.is_quote(order.id));
            let orders = orders.map(Tracked::shown).collect();
            Ok(Survey { orders, height: view.height(), batches: wallet.settled.cursor().batch })
        };
        self.with_wallet(survey).await?
    }
}

impl Survey {
    fn news_since(&self, earlier: &Self) -> Vec<News> {
        let known: BTreeMap<OrderId, _> = earlier.orders.iter().map(|it| (it.id, it)).collect();
        let mut news = Vec::new();
        for order in self.orders.iter().filter(|order| order.state != OrderState::Rejected) {
            let (before, market, side) =
                (known.get(&order.id), order.terms.market, order.terms.side);
            let told = before.map_or(0, |before| before.fills.len());
            let fill = |fill| News::Fill { order: order.id, quote: None, market, side, fill };
            news.extend(order.fills.iter().skip(told).cloned().map(fill));
            if told != order.fills.len() || before.is_none_or(|before| before.state != order.state)
            {
                news.push(News::Order(order.clone()));
            }
        }
        let Self { height, batches, .. } = *self;
        news.extend((height != earlier.height).then_some(News::Final { height, batches }));
        news
    }
}
