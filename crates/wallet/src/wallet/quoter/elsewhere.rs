//! The streams to the other exchanges: the connection's, and any on which the wallet has orders. The
//! quoter sets no quote there, but its switches and its record of fills cover them.

use std::sync::Arc;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;
use veil_api::exchange::{Event, Events, ExchangeClient};

use super::Shared;
use super::line::{Line, Other, Stream};
use super::link::{ANY_MARKET, PULSE};
use crate::Error;
use crate::wallet::orders::{saved_venues, within};

impl Shared {
    /// One for each of the other exchanges, or why there is none.
    pub(super) fn other_clients(&self) -> Vec<Result<ExchangeClient, Error>> {
        self.others.lock().iter().map(|other| other.stream.borrow().client()).collect()
    }

    /// The same, once the first attempt at each has succeeded or failed.
    pub(super) fn others_once_tried(
        &self,
    ) -> Vec<impl Future<Output = Result<ExchangeClient, Error>> + use<>> {
        let once_tried = |mut stream: watch::Receiver<Stream>| async move {
            let _ = stream.wait_for(|it| !matches!(it, Stream::Untried)).await;
            stream.borrow().client()
        };
        self.others.lock().iter().map(|other| once_tried(other.stream.clone())).collect()
    }

    /// Follows the exchanges that count now, and no others. Returns whether it knows which those are.
    pub(super) fn open_other_lines(self: &Arc<Self>) -> bool {
        let named = self.terms.borrow().connection.exchanges.clone();
        let saved = saved_venues(&self.vault, self.rollup().chain()).ok().flatten();
        let (first, mut others) = (self.first.lock().clone(), self.others.lock());
        let mut before = std::mem::take(&mut *others);
        let mut keep_or_open = |is_it: &dyn Fn(&Line) -> bool, line: Line| {
            let kept = before.iter().position(|other| is_it(&other.line));
            kept.map_or_else(|| self.open(line.into()), |at| before.swap_remove(at))
        };
        for members in named.iter().skip(1) {
            others.push(keep_or_open(&|it| it.given == *members, Line::new(members.clone(), None)));
        }
        for venue in saved.iter().flatten().filter(|it| !named.is_empty() && !first.leads_to(it)) {
            if !others.iter().any(|other| other.line.leads_to(venue)) {
                let line = Line::new(venue.members(), venue.id);
                others.push(keep_or_open(&|it| it.leads_to(venue), line));
            }
        }
        // Nobody would put its timer off any more. One that the connection names has only moved.
        let is_named = |it: &Other| named.iter().flatten().any(|url| it.line.given.contains(url));
        for dropped in before.iter().filter(|it| !is_named(it)) {
            if let (Ok(client), timer) = (dropped.stream.borrow().client(), self.timer()) {
                tokio::spawn(async move { within(client.cancel_after_on(timer, None)).await });
            }
        }
        saved.is_some()
    }

    fn open(self: &Arc<Self>, line: Arc<Line>) -> Other {
        let ((told, stream), mut task) = (watch::channel(Stream::Untried), JoinSet::new());
        task.spawn(self.clone().follow_other(line.clone(), told));
        Other { line, stream, _task: task }
    }

    async fn follow_other(self: Arc<Self>, line: Arc<Line>, told: watch::Sender<Stream>) {
        let (shared, told) = (&self, &told);
        let follow = |stream: Option<(ExchangeClient, Events)>| async move {
            if let Some((client, events)) = stream
                && shared.cancel_leftovers(&client).await.is_ok()
            {
                // So the record never looks whole in between, and the next look has the client.
                shared.held.lock().note_gap();
                told.send_replace(Stream::Up(client.clone()));
                shared.note_new_stream();
                tokio::select! {
                    () = shared.take_events(&client, events) => {}
                    () = until_silent(&client) => {}
                }
            }
            told.send_replace(Stream::Down);
        };
        loop {
            line.follow_once((&self.rollup(), &self.seed), follow).await;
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
