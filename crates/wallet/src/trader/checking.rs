//! Checks the operator's signatures on what exchanges send, together and before the desk's thread has it.

use tokio::sync::{mpsc, watch};
use veil_api::trading::Event;
use veil_desk::{Checked, Stream};

use crate::Connection;

/// The most events whose signatures are checked together.
const TOGETHER_MAX: usize = 16;

pub(super) struct Said {
    pub stream: Stream,
    /// It has no items left.
    pub event: Event,
    pub items: Vec<Checked>,
}

/// Passes all that is `heard` on, in order, until either end has gone.
pub(super) async fn check(
    mut heard: mpsc::Receiver<(Stream, Event)>,
    connection: watch::Receiver<Connection>,
    checked: mpsc::Sender<Said>,
) {
    let mut events = Vec::new();
    while heard.recv_many(&mut events, TOGETHER_MAX).await > 0 {
        let mut messages = Vec::new();
        let mut counts = Vec::new();
        for (_, event) in &mut events {
            let before = messages.len();
            if let Event::Heard(heard) = event {
                messages.extend(heard.items.drain(..).map(|(_, item)| item));
            }
            counts.push(messages.len() - before);
        }
        let charter = connection.borrow().rollup().charter();
        let mut all = Checked::all(&charter, messages).into_iter();
        for ((stream, event), count) in events.drain(..).zip(counts) {
            let items = all.by_ref().take(count).collect();
            if checked.send(Said { stream, event, items }).await.is_err() {
                return;
            }
        }
    }
}
