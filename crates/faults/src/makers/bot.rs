//! A bot that quotes through a daemon with cancel on disconnect, and meets one mishap after another.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::POLL;
use crate::daemon::{Daemon, Directory, Feed};
use crate::files::now_ms;
use crate::record::{Making, SWITCH_MS};

const REQUOTE_EVERY: Duration = Duration::from_millis(200);
/// Leaves the taker time to try what should have gone.
const ABSENCE: Duration = Duration::from_millis(SWITCH_MS + 1500);
const MISHAPS: [Mishap; 6] = {
    use Mishap::*;
    [DaemonDies, BotHangs, BotDies, DaemonHangs, AllAreCancelled, FeedReconnects]
};

#[derive(Clone, Copy, Debug)]
enum Mishap {
    DaemonDies,
    DaemonHangs,
    BotDies,
    BotHangs,
    AllAreCancelled,
    FeedReconnects,
}

pub(super) struct Bot<'a> {
    directory: Directory<'a>,
    daemon: Daemon,
    asks: Asks<'a>,
    rng: StdRng,
    heard: Vec<(u64, String)>,
}

/// Each is dearer than the last, so whatever is stale is what a taker meets first.
struct Asks<'a> {
    number: usize,
    price: u64,
    log: &'a Log,
}

impl<'a> Bot<'a> {
    pub async fn start(
        directory: Directory<'a>,
        number: usize,
        log: &'a Log,
        rng: StdRng,
    ) -> Result<Self> {
        let (daemon, asks) = (directory.serve().await?, Asks { number, price: 100, log });
        Ok(Self { directory, daemon, asks, rng, heard: Vec::new() })
    }

    pub async fn trade(&mut self, end: Instant) -> Result<()> {
        // The two bots meet different mishaps, and between them all.
        for mishap in MISHAPS.into_iter().cycle().skip(self.asks.number * MISHAPS.len() / 2) {
            if Instant::now() >= end {
                break;
            }
            let mut feed = self.connect("&cancel_on_disconnect=true").await;
            let spell = Duration::from_millis(self.rng.random_range(2000..5000));
            let is_open = tokio::select! {
                () = listen(&mut feed, &mut self.heard) => false,
                quoted = self.asks.keep_up(&self.daemon, spell) => quoted.map(|()| true)?,
            };
            if is_open {
                self.suffer(mishap, feed).await?;
            }
        }
        self.cancel_all().await
    }

    /// Waits until its feed has told of so many fills, or says that there are no more.
    pub async fn finish(&mut self, fills: usize) -> Result<()> {
        let (mut feed, deadline) =
            (self.connect("").await, Instant::now() + self.directory.cluster.patience());
        while Instant::now() < deadline {
            let _ = timeout(5 * POLL, listen(&mut feed, &mut self.heard)).await;
            let (_, rest) = self
                .daemon
                .call(&format!("GET /fills?after={}", self.last()), &Value::Null)
                .await?;
            if self.heard.len() >= fills && rest["up_to_date"] == true && rest["fills"] == json!([])
            {
                break;
            }
        }
        self.asks
            .log
            .lock()
            .push(Making::Heard { daemon: self.asks.number, fills: self.heard.clone() });
        Ok(())
    }

    async fn suffer(&mut self, mishap: Mishap, mut feed: Feed) -> Result<()> {
        if let Mishap::AllAreCancelled = mishap {
            let cancelled = async {
                self.cancel_all().await.map(|()| sleep(10 * POLL))?.await;
                Ok(())
            };
            let mut heard = Vec::new();
            let reading = async {
                listen(&mut feed, &mut heard).await;
                std::future::pending().await
            };
            let cancelled =
                tokio::select! { cancelled = cancelled => cancelled, never = reading => never };
            self.heard.append(&mut heard);
            return cancelled;
        }
        // It is on its way as the mishap strikes.
        let unanswered = self.daemon.send("POST /orders", &self.asks.order()).await?;
        sleep(Duration::from_millis(self.rng.random_range(1..30))).await;
        match mishap {
            Mishap::DaemonDies => self.daemon.signal(Signal::KILL),
            Mishap::DaemonHangs => self.daemon.signal(Signal::STOP),
            Mishap::BotDies | Mishap::FeedReconnects => drop((unanswered, feed)),
            Mishap::BotHangs | Mishap::AllAreCancelled => {}
        }
        if let Mishap::FeedReconnects = mishap {
            // The daemon may see the new feed before the end of the old one, so no switch need fire.
            return Ok(());
        }
        let fired_ms = now_ms();
        self.asks.note_switch(format!("{mishap:?}"), fired_ms, fired_ms + SWITCH_MS);
        sleep(ABSENCE).await;
        match mishap {
            Mishap::DaemonDies => self.daemon = self.directory.serve().await?,
            _ => self.daemon.signal(Signal::CONT),
        }
        Ok(())
    }

    /// Repeats it until it is done.
    async fn cancel_all(&self) -> Result<()> {
        let fired_ms = now_ms();
        loop {
            let call = json!({ "request_id": rand::random::<u64>().to_string(), "all": true });
            if self.daemon.call("POST /cancel", &call).await?.0 == 200 {
                self.asks.note_switch("all were cancelled".into(), fired_ms, now_ms());
                return Ok(());
            }
            sleep(POLL).await;
        }
    }

    async fn connect(&self, query: &str) -> Feed {
        loop {
            match self.daemon.feed(&format!("quiet=true&after={}{query}", self.last())).await {
                Ok(feed) => return feed,
                Err(_) => sleep(POLL).await,
            }
        }
    }

    fn last(&self) -> u64 {
        self.heard.last().map_or(0, |fill| fill.0)
    }
}

impl Asks<'_> {
    /// One order, and then quotes. Any may be refused.
    async fn keep_up(&mut self, daemon: &Daemon, spell: Duration) -> Result<()> {
        let end = Instant::now() + spell;
        let mut order = self.order();
        order["amount"] = "3".into();
        daemon.call("POST /orders", &order).await.context("a maker's daemon has stopped")?;
        while Instant::now() < end {
            let mut quote = self.order();
            let id = quote.as_object_mut().and_then(|it| it.remove("request_id"));
            (quote["name"], quote["limit"], quote["expires"]) =
                ("ask".into(), "100".into(), "50m".into());
            daemon.call("POST /quotes", &json!({ "request_id": id, "set": [quote] })).await?;
            sleep(REQUOTE_EVERY).await;
        }
        Ok(())
    }

    /// It outlasts all that a taker can do to it before its switch is due.
    fn order(&mut self) -> Value {
        self.price += 1;
        let (daemon, price) = (self.number, self.price);
        self.log.lock().push(Making::Asked { daemon, price, sent_ms: now_ms() });
        let (id, price) = (price.to_string(), price.to_string());
        json!({ "request_id": id, "market": market(daemon), "side": "sell", "amount": "100", "price": price, "fills": 64 })
    }

    fn note_switch(&self, what: String, fired_ms: u64, due_ms: u64) {
        self.log.lock().push(Making::Switch { daemon: Some(self.number), what, fired_ms, due_ms });
    }
}

/// Answers pings and keeps the fills, until the feed closes.
async fn listen(feed: &mut Feed, heard: &mut Vec<(u64, String)>) {
    while let Some(Ok(message)) = feed.next().await {
        let news: Value = serde_json::from_slice(&message.into_data()).unwrap_or_default();
        if news["type"] == "fill" {
            let receipt = news["receipt"].as_str().unwrap_or_default().into();
            heard.push((news["sequence"].as_u64().unwrap_or(0), receipt));
        }
    }
}

pub(crate) type Log = Mutex<Vec<Making>>;

pub(super) fn market(daemon: usize) -> String {
    format!("T{}/T950", 951 + daemon)
}
