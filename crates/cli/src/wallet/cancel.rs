//! `cancel`, which must take orders off the book even while the ledger is down or the folder is busy.

use std::pin::pin;
use std::time::Duration;

use tokio::time::timeout;
use veil_wallet::trader::{Cancel, Order, OrderName};
use veil_wallet::{Outcome, Verdict};
use veil_wallet_api::outcome::Failure;
use veil_wallet_api::trading;

use super::Session;
use super::outcome::{self, Ended, Naming};

/// A hard cancel leaves its orders on the book for this long, while the wallet catches up.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Command {
    /// As `veil wallet orders` shows it, or its first few digits.
    #[arg(required_unless_present = "all")]
    id: Option<OrderName>,
    /// Cancel every open order, on every exchange.
    #[arg(long, conflicts_with = "id")]
    all: bool,
    /// Also spend the order's note, so that not even a dishonest operator can fill it. Costs one fee.
    #[arg(long)]
    hard: bool,
    #[command(flatten)]
    naming: Naming,
}

impl Command {
    pub async fn run(self, session: &Session) -> Ended {
        if self.hard {
            return self.run_hard(session).await;
        }
        let trader = session.trader_now().await.map_err(|cause| self.unstarted(session, cause))?;
        let outcome = trader.cancel(&self.request(), self.naming.request_id.as_ref()).await;
        trader.release();
        outcome::print(session, trading::cancelled(&trader.rollup(), &self.request(), outcome))
    }

    /// It has to know every note, so it needs the ledger and the folder.
    async fn run_hard(self, session: &Session) -> Ended {
        // A person may take long to type the passphrase.
        let vault = session.peek().map_err(|cause| self.unstarted(session, cause))?;
        let mut catching_up = pin!(session.caught_up(vault));
        let (ahead, trader) = match timeout(CATCH_UP_PATIENCE, &mut catching_up).await {
            Ok(Ok(trader)) => (None, Ok(trader)),
            Ok(failed) => (self.cancel_ahead(session).await, failed),
            Err(_) => tokio::join!(self.cancel_ahead(session), catching_up),
        };
        let trader = trader.map_err(|cause| match &ahead {
            None => self.unstarted(session, cause),
            Some(ahead) => {
                let mut failure = Failure::from(cause.context("no note has been spent yet"));
                failure.verdict = Verdict::Unknown;
                failure.ended_orders = ahead.ended_orders.iter().map(ToString::to_string).collect();
                failure
            }
        })?;
        let mut outcome = trader.cancel(&self.request(), self.naming.request_id.as_ref()).await;
        trader.release();
        if let Some(ahead) = ahead {
            include(&mut outcome, ahead);
        }
        outcome::print(session, trading::cancelled(&trader.rollup(), &self.request(), outcome))
    }

    /// Ends the orders without spending their notes. A named cancel of all does not, as it may be a
    /// rerun, which must leave later orders alone.
    async fn cancel_ahead(&self, session: &Session) -> Option<Outcome<Vec<Order>>> {
        if self.all && self.naming.request_id.is_some() {
            return None;
        }
        let trader = session.trader_now().await.ok()?;
        let mut outcome = trader.cancel(&Cancel { hard: false, ..self.request() }, None).await;
        trader.release();
        // At worst, this step stays listed as unfinished.
        let _ = std::mem::take(&mut outcome.untold).reported();
        Some(outcome).filter(|outcome| matches!(outcome.verdict, Verdict::Done | Verdict::Unknown))
    }

    fn request(&self) -> Cancel {
        Cancel { order: self.id.clone(), market: None, hard: self.hard }
    }

    fn unstarted(&self, session: &Session, cause: anyhow::Error) -> Failure {
        self.naming.unstarted(session, "cancel", cause)
    }
}

/// Adds the orders that were ended `ahead` to the `outcome` of the whole command.
fn include(outcome: &mut Outcome<Vec<Order>>, ahead: Outcome<Vec<Order>>) {
    outcome.ended_orders.retain(|id| !ahead.ended_orders.contains(id));
    outcome.ended_orders.extend(ahead.ended_orders);
    if let (Ok(orders), Ok(mut earlier)) = (&mut outcome.result, ahead.result) {
        earlier.retain(|old| orders.iter().all(|order| order.id != old.id));
        orders.extend(earlier);
    }
}
