//! Idle clients of the exchanges, each with a key and a connection of its own.

use std::time::Duration;

use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use veil_api::trading::{self, Link, Member, Traders};
use veil_protocol::{ChainId, SigningKey};

use crate::events::{Event, Events};
use crate::workload::Contest;

const UNREAD_MAX: usize = 1024;

/// Dropping it closes its connections.
pub(crate) struct Crowd {
    clients: Vec<(Member, Traders)>,
    reconnect_at: Option<Duration>,
    links: Vec<Link>,
    reading: Option<AbortOnDropHandle<()>>,
}

impl Crowd {
    /// Its clients are spread over the `members`.
    pub fn new(contest: &Contest, members: &[Member], chain: ChainId) -> Self {
        let client = |member: &Member| {
            let keys = [SigningKey::from_bytes(&rand::random())].into();
            (member.clone(), Traders { chain, keys, watch_prices: false })
        };
        let clients = members.iter().cycle().take(contest.connections).map(client).collect();
        Self { clients, reconnect_at: contest.reconnect_at, links: Vec::new(), reading: None }
    }

    /// Keeps its connections for ever, but for the one time when all clients dial again.
    pub async fn idle(mut self, events: Events) {
        if let Some(due) = self.reconnect_at.map(|after| events.start + after) {
            tokio::time::sleep_until(due.into()).await;
            self.dial(|_| events.send(Event::Reconnected(due.elapsed()))).await;
        }
        std::future::pending().await
    }

    /// All hang up, if they had dialled, and dial at once. It reports how many have an answer.
    pub async fn dial(&mut self, report: impl Fn(usize)) {
        self.links.clear();
        let (events, mut unread) = mpsc::channel(UNREAD_MAX);
        for (number, (member, traders)) in self.clients.iter().cloned().enumerate() {
            self.links.push(Link::open(member, traders, number, events.clone()));
        }
        let mut waiting = foldhash::HashSet::from_iter(0..self.links.len());
        while !waiting.is_empty()
            && let Some((number, event)) = unread.recv().await
        {
            if matches!(event, trading::Event::Heard(_)) && waiting.remove(&number) {
                report(self.links.len() - waiting.len());
            }
        }
        let reading = async move { while unread.recv().await.is_some() {} };
        self.reading = Some(AbortOnDropHandle::new(tokio::spawn(reading)));
    }
}
