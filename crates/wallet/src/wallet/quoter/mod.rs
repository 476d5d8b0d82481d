//! Quoting at speed, for a program that keeps running.
//!
//! A command catches up and saves the whole wallet, which takes tens of milliseconds. A quoter borrows a
//! note from the wallet for each quote, and from then on signs and follows that note in memory. To the
//! wallet it is much like a second device, so nothing is lost if it dies.

mod board;
mod calls;
mod cancelling;
mod doubts;
mod elsewhere;
mod fills;
mod held;
mod lease;
mod lending;
mod line;
mod link;
mod news;
mod quote;
mod record;
mod refilling;
mod requote;
mod round;
mod switches;
mod trades;
mod unclaimed;
mod voiding;
mod watch;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, broadcast, mpsc, oneshot, watch as latest};
use tokio::task::JoinSet;
use veil_api::exchange::{ExchangeClient, ExchangeError, Market, OrderId, Prices, Rules, Sweep};
use veil_protocol::{Height, Seed};

pub(super) use self::board::Behind;
use self::board::Board;
use self::held::Held;
pub use self::lease::CancelOnDisconnect;
use self::line::Line;
pub use self::news::{News, Reach};
pub use self::quote::{Quote, Quoted, Requote, Requoted, StandingQuote};
use self::record::Record;
pub use self::record::RecordedFill;
use self::switches::{Arrival, Placing};
use super::orders::within;
use super::state::chain_tag;
use super::{Connection, Error, Notice, Wallet};
use crate::{RequestId, Rollup, Vault};

/// A reader that falls this far behind is told so, and misses news.
const NEWS_QUEUED: usize = 1 << 16;
/// Each has a thread, and they take turns at the directory.
const COMMANDS_MAX: usize = 64;
/// A disk that hangs must not hold up a stop.
const MARK_PATIENCE: Duration = Duration::from_secs(1);

/// Keeps a maker's quotes on the connection's first exchange. Clones share it.
#[derive(Clone)]
pub struct Quoter {
    shared: Arc<Shared>,
    /// That of the call which this clone is for, if it is for one.
    arrival: Option<Arrival>,
    /// They end with the last clone.
    _tasks: Arc<Tasks>,
}

struct Tasks(JoinSet<()>, Arc<Shared>);

impl Drop for Tasks {
    fn drop(&mut self) {
        self.0.abort_all();
        self.1.others.lock().clear();
    }
}

struct Shared {
    vault: Vault,
    seed: Seed,
    terms: latest::Sender<Terms>,
    /// `None` while the exchange is out of reach.
    client: latest::Sender<Option<ExchangeClient>>,
    /// The way to that exchange.
    first: Mutex<Arc<Line>>,
    /// The latest sweep that the client before this one had heard of.
    earlier_sweep: Mutex<Option<Sweep>>,
    others: Mutex<Vec<line::Other>>,
    /// The quotes of an earlier quoter that may still be on their way.
    stragglers: Vec<OrderId>,
    reach: latest::Sender<Reach>,
    /// Counts the streams that it has had, between which events may have been missed.
    streams: Mutex<u64>,
    /// When the last question that the exchange has answered was asked.
    last_pulse: Mutex<Instant>,
    /// The greatest height that a receipt may state without a question to the ledger.
    believed_height: Mutex<Height>,
    /// It is locked before `record`, and that before `held`.
    board: Arc<Mutex<Board>>,
    record: Mutex<Record>,
    held: Mutex<Held>,
    untold: mpsc::UnboundedSender<News>,
    news: broadcast::Sender<News>,
    /// The number of the last fill among the news.
    told: latest::Sender<u64>,
    watched: Mutex<BTreeSet<Market>>,
    /// When a program with cancel on disconnect last showed that it is there.
    last_heard: Arc<Mutex<tokio::time::Instant>>,
    /// Held while a lease is being opened.
    leasing: tokio::sync::Mutex<()>,
    leasing_others: tokio::sync::Mutex<()>,
    /// Orders that are no quotes and have changed, for the wallet to look at.
    changed: Mutex<BTreeSet<OrderId>>,
    look_again: Notify,
    commands: Arc<Semaphore>,
    is_closing: latest::Sender<bool>,
    _only_quoter: std::fs::File,
}

/// The chain as of the ledger's last final block.
#[derive(Clone)]
struct Terms {
    connection: Connection,
    height: Height,
    /// What quotes expire from. It is the operator's while the ledger is out of reach.
    signing_height: Height,
}

impl Quoter {
    /// Takes over `vault`, and cancels the quotes that an earlier quoter has left. Commands can go on
    /// using the directory, but no second quoter can.
    pub async fn open(vault: Vault, connection: Connection) -> Result<Self, Error> {
        let tag = chain_tag(connection.rollup());
        let only_quoter = vault.lock_alone(&format!("quotes-{tag}-lock"))?;
        let (calls, unwatched) = calls::Calls::open(&vault, &format!("quotes-{tag}"), calls::KEPT)?;
        let record = Record::open(&vault, &format!("fills-{tag}"), Record::FILE_FILLS)?;
        let mut wallet = Wallet::open(vault, connection).await?;
        let view = wallet.sync_with_ledger().await?;
        wallet.save()?;
        let (Wallet { connection, vault, seed, .. }, (untold, to_tell)) =
            (wallet, mpsc::unbounded_channel());
        let first = Line::new(connection.exchanges.first().cloned().unwrap_or_default(), None);
        let shared = Arc::new(Shared {
            vault: vault.share(),
            seed,
            terms: latest::Sender::new(Terms {
                connection,
                height: view.height(),
                signing_height: view.height(),
            }),
            client: latest::Sender::new(None),
            first: Mutex::new(first.into()),
            earlier_sweep: Mutex::default(),
            others: Mutex::default(),
            stragglers: unwatched
                .iter()
                .map(|it| it.id)
                .filter(|id| calls.is_unanswered(*id))
                .collect(),
            reach: latest::Sender::new(Reach { exchange: true, ledger: true }),
            streams: Mutex::default(),
            last_pulse: Instant::now().into(),
            believed_height: Mutex::default(),
            board: Arc::new(Board::new(calls).into()),
            told: latest::Sender::new(record.last()),
            record: record.into(),
            held: Held::new(unwatched).into(),
            untold,
            news: broadcast::Sender::new(NEWS_QUEUED),
            watched: Mutex::default(),
            last_heard: Arc::new(tokio::time::Instant::now().into()),
            leasing: Default::default(),
            leasing_others: Default::default(),
            changed: Mutex::default(),
            look_again: Notify::new(),
            commands: Semaphore::new(COMMANDS_MAX).into(),
            is_closing: latest::Sender::new(false),
            _only_quoter: only_quoter,
        });
        drop(vault);
        let (mut all, (tried, has_tried)) =
            (Tasks(JoinSet::new(), shared.clone()), oneshot::channel());
        let tasks = &mut all.0;
        tasks.spawn(shared.clone().publish(to_tell));
        tasks.spawn(shared.clone().keep_linked(tried));
        shared.open_other_lines();
        let _ = tokio::join!(has_tried, join_all(shared.others_once_tried()));
        let _ = shared.confirm_no_leftovers().await;
        let known = shared.survey().await?;
        shared.open_other_lines();
        // The fills that it has found are past, and no news for whoever listens from now on.
        let last = shared.record.lock().last();
        let _ = shared.told.subscribe().wait_for(|told| *told >= last).await;
        tasks.spawn(shared.clone().keep_leased());
        tasks.spawn(shared.clone().follow_ledger());
        tasks.spawn(shared.clone().follow_wallet(known));
        Ok(Self { shared, arrival: None, _tasks: all.into() })
    }

    /// A clone for a call that reached this machine when it `arrived`, however long it then waited to be
    /// read, from a program that has been `connected` since then. It places nothing after a cancel that
    /// the quoter hears of later, nor after that program's session has ended.
    pub fn for_call(&self, arrived: Instant, connected: Instant) -> Self {
        Self {
            arrival: Some(Arrival { connected, ..self.shared.arrival_at(arrived) }),
            ..self.clone()
        }
    }

    /// Cuts every command off, as a kill would, and takes the quotes off the book. Call it before the
    /// runtime stops.
    pub async fn close(self) -> Result<(), Error> {
        self.shared.is_closing.send_replace(true);
        let cancelled = self.cancel_quotes(None).await;
        if cancelled.is_ok() {
            // Without this mark the next quoter is only more careful.
            let written = {
                let calls = &mut self.shared.board.lock().calls;
                let _ = calls.note_all_ended();
                calls.written()
            };
            let _ = tokio::time::timeout(MARK_PATIENCE, written).await;
        }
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
        self.shared.with_wallet(self.arrival(), command).await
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
        let is_in_reach = self.reach().exchange;
        let mut quotes = self.shared.board.lock().standing();
        quotes.iter_mut().for_each(|quote| quote.is_certain &= is_in_reach);
        quotes
    }

    /// Which nodes answer. Its changes are among the news.
    pub fn reach(&self) -> Reach {
        *self.shared.reach.borrow()
    }

    /// What `market` asks of an order.
    pub async fn rules(&self, market: Market) -> Result<Rules, Error> {
        Ok(within(self.shared.client()?.rules(market)).await?)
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
        self.shared.watched.lock().insert(market);
        Ok(prices)
    }

    /// Has every exchange cancel all of the owner's orders after `silence`, unless this is called again
    /// before then. `None` stops the timer. Each directory has a timer of its own.
    pub async fn cancel_after(&self, silence: Option<Duration>) -> Result<(), Error> {
        let (timer, knows_all) = (self.shared.timer(), self.shared.open_other_lines());
        let due = silence.and_then(|silence| Instant::now().checked_add(silence));
        let set = async |client: Result<ExchangeClient, Error>| {
            Ok::<_, Error>(within(client?.ahead().cancel_after_on(timer, silence)).await?)
        };
        let at_first = async {
            set(self.shared.client()).await?;
            self.shared.board.lock().switches.set_timer(due);
            Ok(())
        };
        let at_others = self.shared.others_once_tried().into_iter();
        let at_others = join_all(at_others.map(async |client| set(client.await).await));
        let (at_first, at_others) = tokio::join!(at_first, at_others);
        let unlisted =
            || ExchangeError::Unreachable("the wallet's list of exchanges is unread".into());
        let listed = if knows_all { Ok(()) } else { Err(unlisted().into()) };
        at_others.into_iter().chain([at_first, listed]).collect()
    }

    fn arrival(&self) -> Arrival {
        self.arrival.unwrap_or_else(|| self.shared.arrival())
    }
}

impl Shared {
    fn rollup(&self) -> Arc<Rollup> {
        self.terms.borrow().connection.rollup.clone()
    }

    fn arrival(&self) -> Arrival {
        self.arrival_at(Instant::now())
    }

    fn arrival_at(&self, at: Instant) -> Arrival {
        let sweep = self.client.borrow().as_ref().and_then(|client| client.sweep_at(at));
        Arrival { at, connected: at, until: None, sweep: sweep.or(*self.earlier_sweep.lock()) }
    }

    /// The number of this directory's timer at every exchange.
    fn timer(&self) -> u64 {
        let timer = veil_protocol::hash_of("veil/timer", &self.vault.identity());
        u64::from_le_bytes(*timer.first_chunk().expect("a hash is longer"))
    }

    fn client(&self) -> Result<ExchangeClient, Error> {
        if self.terms.borrow().connection.exchanges.is_empty() {
            return Err(Error::NoExchange);
        }
        let silent = || ExchangeError::Unreachable("no member answers".into()).into();
        self.client.borrow().clone().filter(|client| !client.is_closed()).ok_or_else(silent)
    }

    fn tell(&self, news: impl IntoIterator<Item = News>) {
        news.into_iter().for_each(|news| drop(self.untold.send(news)));
    }

    fn notify(&self, notice: Notice) {
        self.terms.borrow().connection.notify(notice);
    }

    /// On a thread of its own, as a command waits for the disk and may compute for long.
    async fn with_wallet<T: Send + 'static>(
        &self,
        arrival: Arrival,
        command: impl AsyncFnOnce(&mut Wallet) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let turn = self.commands.clone().try_acquire_owned().map_err(|_| Error::TooManyCommands)?;
        let (board, client) = (self.board.clone(), self.client.subscribe());
        let (mut vault, behind) = (self.vault.share(), Behind { board, client, arrival });
        let connection = self.terms.borrow().connection.clone();
        let ((reply, result), runtime) = (oneshot::channel(), tokio::runtime::Handle::current());
        let run = async move || {
            vault.take_back().await?;
            let mut wallet =
                Wallet { quoter: Some(behind), ..Wallet::open(vault, connection).await? };
            let result = command(&mut wallet).await;
            wallet.take_used_notes_from_names();
            Ok(result)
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
