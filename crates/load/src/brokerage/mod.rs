//! Runs the desks of many traders in one process, with their records in memory.
//!
//! These are the desks that wallets run, so they choose notes, sign orders and check answers as
//! users' do. All of them share one stream to each member of an exchange. A desk starts when its
//! trader has work for it, and stops soon after, so an idle trader costs only its notes.

mod client;
mod errands;
mod exchanges;
mod history;
mod route;
mod session;

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;
use veil_api::trading;
use veil_desk::{Input, Outcome, Stream, Wish};
use veil_market::Market;
use veil_protocol::{HeldNote, Seed};

use self::client::Client;
use self::exchanges::Exchanges;
pub use self::route::{Route, Venues};
use self::session::Office;
pub use self::session::{Letter, Session};
use crate::events::{Event, Events, Reason};
use crate::setback::overloaded;
use crate::workload::Trader;

/// The messages of members that can wait to be passed on to desks.
const UNREAD_MAX: usize = 1024;
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

pub struct Brokerage {
    office: Arc<Office>,
    clients: Arc<[Arc<Client>]>,
    _listening: AbortOnDropHandle<()>,
}

impl Brokerage {
    /// Each trader is known by its place among the `owners`, whose notes must be live deposits. The
    /// connections stay on the caller's runtime, and a desk runs on the one that gives it work.
    pub fn open(route: Route, owners: impl IntoIterator<Item = (Seed, Vec<HeldNote>)>) -> Self {
        let client = |((seed, notes), trader)| Arc::new(Client::new(trader, seed, notes));
        let clients: Arc<[_]> = owners.into_iter().zip(0..).map(client).collect();
        let (events, unread) = mpsc::channel(UNREAD_MAX);
        let office = Arc::new(Office::new(&route, Exchanges::connect(&route, events)));
        let listening = tokio::spawn(listen(route, office.clone(), clients.clone(), unread));
        Self { office, clients, _listening: AbortOnDropHandle::new(listening) }
    }

    /// Does `work` at the trader's desk, after all that was given before this call.
    pub fn work<T: Send + 'static, W: FnOnce(&mut Session) -> T + Send + 'static>(
        &self,
        trader: Trader,
        work: W,
    ) -> impl Future<Output = T> + use<T, W> {
        let (done, result) = oneshot::channel();
        let job = Box::new(move |session: &mut Session| drop(done.send(work(session))));
        self.clients[trader as usize].give(job, &self.office);
        session::promised(result)
    }

    /// Fails a taker's order unsigned if its exchange is overloaded and has no room for it, as a
    /// wallet's desk does. Returns whether it has been counted against a spacing.
    pub(crate) fn take_room(&self, market: Market) -> Result<bool, Reason> {
        match self.office.exchanges.take_room(market.pair()) {
            Some(false) => Err(overloaded()),
            room => Ok(room.is_some()),
        }
    }

    /// Starts the trader's desk if it is not running, so that it catches up while others work.
    pub fn wake(&self, trader: Trader) {
        if !self.clients[trader as usize].is_running() {
            drop(self.work(trader, |_| ()));
        }
    }

    /// Makes a call under a new request id.
    pub async fn call(&self, trader: Trader, wish: Wish) -> Outcome {
        self.work(trader, |session| session.call(new_request_id(), wish)).await.await
    }

    /// Makes a call under a new request id, and repeats it until its outcome is known.
    pub async fn insist(&self, trader: Trader, wish: &Wish) -> Outcome {
        let request_id = new_request_id();
        let first = (request_id.clone(), wish.clone());
        match self.work(trader, |session| session.call(first.0, first.1)).await.await {
            Outcome::Unknown => self.repeat(trader, &request_id, wish).await,
            known => known,
        }
    }

    /// Repeats a call until its outcome is known.
    pub async fn repeat(&self, trader: Trader, request_id: &str, wish: &Wish) -> Outcome {
        loop {
            let request_id = request_id.to_owned();
            let wish = wish.clone();
            match self.work(trader, |session| session.call_as(request_id, false, wish)).await.await
            {
                Outcome::Unknown => {}
                known => return known,
            }
        }
    }

    /// Waits until `find` finds something at the trader's desk.
    pub async fn until<T: Send + 'static>(
        &self,
        trader: Trader,
        find: impl FnMut(&mut Session) -> Option<T> + Send + 'static,
    ) -> T {
        self.work(trader, |session| session.until(find)).await.await
    }

    /// Passes on the receipts of the splits and merges since the last call.
    pub(crate) fn report_moves(&self, events: &Events) {
        let moves = std::mem::take(&mut *self.office.moves.lock());
        if !moves.is_empty() {
            events.send(Event::Signed(std::mem::take(&mut *self.office.signed_moves.lock())));
        }
        moves
            .into_iter()
            .for_each(|(trader, receipt)| events.send(Event::Moved { trader, receipt }));
    }

    /// The members that lead, once every exchange has one.
    pub async fn leaders(&self) -> Vec<trading::Member> {
        self.office.exchanges.leading_members().await
    }

    /// Returns once no desk has an order, or anything under way.
    pub async fn close(&self) {
        self.office.closing.cancel();
        self.office.desks.close();
        self.office.desks.wait().await;
    }
}

pub fn new_request_id() -> String {
    format!("{:x}", rand::random::<u128>())
}

async fn listen(
    mut route: Route,
    office: Arc<Office>,
    clients: Arc<[Arc<Client>]>,
    mut unread: mpsc::Receiver<(Stream, trading::Event)>,
) {
    let passing_on = async {
        while let Some((stream, event)) = unread.recv().await {
            let mut inputs = HashMap::<usize, Vec<Input>>::default();
            for (trader, message) in office.exchanges.hear(stream, event) {
                inputs.entry(trader).or_default().push(Input::Checked(stream, message));
            }
            inputs.into_iter().for_each(|(trader, inputs)| clients[trader].tell(inputs));
        }
    };
    let following = async {
        loop {
            route.refresh().await;
            office.exchanges.follow(&route);
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
    };
    tokio::join!(passing_on, following);
}
