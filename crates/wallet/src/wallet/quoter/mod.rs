//! Quoting at speed, for a program that keeps running.
//!
//! A command catches up and saves the whole wallet, which takes tens of milliseconds. A quoter borrows a
//! note from the wallet for each quote, and from then on signs and follows that note in memory. To the
//! wallet it is much like a second device, so nothing is lost if it dies.

mod board;
mod calls;
mod lending;
mod link;
mod quote;
mod requote;
mod round;
mod watch;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, broadcast, oneshot, watch as latest};
use tokio::task::JoinSet;
use veil_api::exchange::{ExchangeClient, ExchangeError, Market, OrderId, Prices, Side};
use veil_protocol::{Height, Seed};

pub(super) use self::board::Board;
pub use self::quote::{Quote, Quoted, Requote, Requoted, StandingQuote};
use super::orders::within;
use super::{Connection, Error, Order, OrderFill, Wallet, chain_tag};
use crate::{RequestId, Rollup, Vault};

/// A reader that falls this far behind is told so, and misses news.
const NEWS_QUEUED: usize = 1 << 16;
/// Each has a thread, and they take turns at the directory.
const COMMANDS_MAX: usize = 64;

/// Keeps a maker's quotes on the connection's first exchange. Clones share it.
#[derive(Clone)]
pub struct Quoter {
    shared: Arc<Shared>,
    /// They end with the last clone.
    _tasks: Arc<JoinSet<()>>,
}

struct Shared {
    vault: Vault,
    seed: Seed,
    terms: latest::Sender<Terms>,
    /// `None` while the exchange is out of reach.
    client: latest::Sender<Option<ExchangeClient>>,
    board: Arc<Mutex<Board>>,
    news: broadcast::Sender<News>,
    wishes: Mutex<Wishes>,
    /// Orders that are no quotes and have changed, for the wallet to look at.
    changed: Mutex<BTreeSet<OrderId>>,
    look_again: Notify,
    commands: Arc<Semaphore>,
    is_closing: latest::Sender<bool>,
    _only_desk: std::fs::File,
}

/// The chain as of the ledger's last final block.
#[derive(Clone)]
struct Terms {
    connection: Connection,
    height: Height,
}

/// What every new stream to the exchange has to ask for.
#[derive(Default)]
struct Wishes {
    watched: BTreeSet<Market>,
    /// The number of [`Lifeline`]s.
    lifelines: usize,
}

/// Something that has happened to the owner's orders, or to the markets that are watched.
#[derive(Clone)]
pub enum News {
    /// A trade, checked against the operator's receipt. `quote` is its name, if the order is one.
    Fill { order: OrderId, quote: Option<String>, market: Market, side: Side, fill: OrderFill },
    /// A quote has been placed, has moved, or has ended other than by being replaced.
    Quote(StandingQuote),
    /// Another order has been placed, has traded or has ended.
    Order(Order),
    /// The best prices have changed.
    Prices(Market, Prices),
    /// The batches below this number are final, as of the ledger's block `height`.
    Final { height: Height, batches: u64 },
}

/// While any of these lives, the exchange cancels all of the owner's orders if this process dies. So
/// does dropping the last one.
pub struct Lifeline(Arc<Shared>);

impl Quoter {
    /// Takes over `vault`, and cancels the quotes that an earlier quoter has left. Commands can go on
    /// using the directory, but no second quoter can.
    pub async fn open(vault: Vault, connection: Connection) -> Result<Self, Error> {
        let name = format!("quotes-{}", chain_tag(connection.rollup()));
        let only_desk = vault.lock_alone(&format!("{name}-lock"))?;
        let board = Board::new(calls::Calls::open(&vault, &name)?);
        let mut wallet = Wallet::open(vault, connection).await?;
        let view = wallet.sync_to_read().await?;
        let Wallet { connection, vault, seed, .. } = wallet;
        let shared = Arc::new(Shared {
            vault: vault.share(),
            seed,
            terms: latest::Sender::new(Terms { connection, height: view.height() }),
            client: latest::Sender::new(None),
            board: Arc::new(board.into()),
            news: broadcast::Sender::new(NEWS_QUEUED),
            wishes: Mutex::default(),
            changed: Mutex::default(),
            look_again: Notify::new(),
            commands: Semaphore::new(COMMANDS_MAX).into(),
            is_closing: latest::Sender::new(false),
            _only_desk: only_desk,
        });
        drop(vault);
        let (mut tasks, (tried, has_tried)) = (JoinSet::new(), oneshot::channel());
        tasks.spawn(shared.clone().keep_linked(tried));
        let _ = has_tried.await;
        let known = shared.survey().await?;
        tasks.spawn(shared.clone().follow_ledger());
        tasks.spawn(shared.clone().follow_wallet(known));
        Ok(Self { shared, _tasks: tasks.into() })
    }

    /// Cuts every command off, as a kill would, and takes the quotes off the book. Call it before the
    /// runtime stops.
    pub async fn close(self) -> Result<(), Error> {
        self.shared.is_closing.send_replace(true);
        let cancelled = self.cancel_quotes().await;
        let _all = self.shared.commands.acquire_many(COMMANDS_MAX as u32).await;
        self.shared.commands.close();
        cancelled.map(drop)
    }

    /// The chain as it is now.
    pub fn rollup(&self) -> Arc<Rollup> {
        self.shared.rollup()
    }

    /// Runs `command` on the wallet, which leaves the quotes and their notes alone. It goes on to its
    /// end even if the future is dropped.
    pub async fn with_wallet<T: Send + 'static>(
        &self,
        command: impl AsyncFnOnce(&mut Wallet) -> T + Send + 'static,
    ) -> Result<T, Error> {
        self.shared.with_wallet(command).await
    }

    /// Whether a command with this id has been begun, at any time.
    pub fn may_have_run(&self, id: &RequestId) -> bool {
        crate::may_have_run(self.shared.vault.dir(), "", Some(id))
    }

    /// Has the news tell of whatever a command has just done to orders.
    pub fn look_again(&self) {
        self.shared.look_again.notify_one();
    }

    /// The quotes that are, or may be, on the book.
    pub fn quotes(&self) -> Vec<StandingQuote> {
        self.shared.board.lock().standing()
    }

    /// What happens from now on.
    pub fn news(&self) -> broadcast::Receiver<News> {
        self.shared.news.subscribe()
    }

    /// The best prices in `market`.
    pub async fn prices(&self, market: Market) -> Result<Prices, Error> {
        Ok(within(self.shared.client()?.prices(market)).await?)
    }

    /// The markets that have resting orders.
    pub async fn markets(&self) -> Result<Vec<(Market, Prices)>, Error> {
        Ok(within(self.shared.client()?.markets()).await?)
    }

    /// The best prices in `market`, whose changes are among the news from now on.
    pub async fn watch(&self, market: Market) -> Result<Prices, Error> {
        let prices = within(self.shared.client()?.watch(market)).await?;
        self.shared.wishes.lock().watched.insert(market);
        Ok(prices)
    }

    /// Has the exchange cancel all of the owner's orders after `silence`, unless this is called again
    /// before then. `None` stops the timer.
    pub async fn cancel_after(&self, silence: Option<Duration>) -> Result<(), Error> {
        Ok(within(self.shared.client()?.cancel_after(silence)).await?)
    }

    /// Ties the owner's orders to the result.
    pub async fn lifeline(&self) -> Result<Lifeline, Error> {
        within(self.shared.client()?.cancel_on_disconnect(true)).await?;
        self.shared.wishes.lock().lifelines += 1;
        Ok(Lifeline(self.shared.clone()))
    }
}

impl Shared {
    fn rollup(&self) -> Arc<Rollup> {
        self.terms.borrow().connection.rollup.clone()
    }

    fn client(&self) -> Result<ExchangeClient, Error> {
        if self.terms.borrow().connection.exchanges.is_empty() {
            return Err(Error::NoExchange);
        }
        let silent = || ExchangeError::Unreachable("no member answers".into()).into();
        self.client.borrow().clone().filter(|client| !client.is_closed()).ok_or_else(silent)
    }

    fn tell(&self, news: impl IntoIterator<Item = News>) {
        news.into_iter().for_each(|news| drop(self.news.send(news)));
    }

    /// On a thread of its own, as a command waits for the disk and may compute for long.
    async fn with_wallet<T: Send + 'static>(
        &self,
        command: impl AsyncFnOnce(&mut Wallet) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let turn = self.commands.clone().try_acquire_owned().map_err(|_| Error::TooManyCommands)?;
        let (mut vault, board) = (self.vault.share(), self.board.clone());
        let connection = self.terms.borrow().connection.clone();
        let ((reply, result), runtime) = (oneshot::channel(), tokio::runtime::Handle::current());
        let run = async move || {
            vault.take_back().await?;
            let mut wallet =
                Wallet { quoter: Some(board), ..Wallet::open(vault, connection).await? };
            Ok(command(&mut wallet).await)
        };
        let mut is_closing = self.is_closing.subscribe();
        let until_closing = async move || {
            tokio::select! {
                result = run() => drop(reply.send(result)),
                _ = is_closing.wait_for(|is_closing| *is_closing) => {}
            }
        };
        std::thread::spawn(move || {
            runtime.block_on(until_closing());
            drop(turn);
        });
        result.await.map_err(|_| Error::Unknown)?
    }
}

impl Drop for Lifeline {
    fn drop(&mut self) {
        let mut wishes = self.0.wishes.lock();
        wishes.lifelines -= 1;
        if wishes.lifelines == 0 {
            self.0.board.lock().stop_calls();
            tokio::spawn(self.0.clone().cut_lifeline());
        }
    }
}
