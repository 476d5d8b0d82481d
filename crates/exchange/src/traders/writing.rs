//! Gathers a stream's answers and the bulletin's news into messages.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use tonic::Status;
use veil_api::trading::MESSAGE_BYTES_FULL;
use veil_api::trading::proto::{Item, MemberMessage, Rejected};
use veil_protocol::Encoded;

use super::stream::Stream;
use crate::audience::Outgoing;
use crate::bulletin::Reader;

/// News alone is sent no sooner than this after the last message. With an answer it goes at once.
const NEWS_PAUSE: Duration = Duration::from_millis(5);

pub type Messages = mpsc::Sender<Result<MemberMessage, Status>>;

/// Returns once the client has gone.
pub async fn write(
    stream: &Stream,
    mut challenge: Bytes,
    mut reader: Reader,
    mut queued: mpsc::UnboundedReceiver<Outgoing>,
    messages: &Messages,
) {
    let mut bulletin = stream.shared.bulletin.subscribe();
    let mut first = None;
    while let Ok(room) = messages.reserve().await {
        let mut message = gather(stream, first, &mut queued);
        message.challenge = std::mem::take(&mut challenge);
        let news = {
            let latest = bulletin.borrow_and_update();
            let news = reader.read(&latest);
            message.has_more_prices = reader.lacks_prices(&latest);
            news
        };
        message.news = news.iter().map(encoded).collect();
        if message.has_more_prices {
            bulletin.mark_changed();
        }
        if message != MemberMessage::default() {
            room.send(Ok(message));
        }
        let news_due = Instant::now() + NEWS_PAUSE;
        let has_news = async {
            let _ = bulletin.changed().await;
            sleep_until(news_due).await;
        };
        first = tokio::select! {
            outgoing = queued.recv() => outgoing,
            () = has_news => None,
            () = messages.closed() => return,
        };
    }
}

fn gather(
    stream: &Stream,
    first: Option<Outgoing>,
    queued: &mut mpsc::UnboundedReceiver<Outgoing>,
) -> MemberMessage {
    let mut message = MemberMessage::default();
    let mut waiting = first.into_iter().chain(std::iter::from_fn(|| queued.try_recv().ok()));
    let mut bytes = 0;
    while bytes < MESSAGE_BYTES_FULL
        && let Some(outgoing) = waiting.next()
    {
        bytes += outgoing.bytes();
        match outgoing {
            Outgoing::Item(trader, item) => {
                message.items.push(Item { trader, body: encoded(&item) })
            }
            Outgoing::Rejected(item, rejection) => {
                message.rejected.push(Rejected { item, rejection: encoded(&rejection) });
            }
        }
    }
    stream.outbox.release(bytes);
    message
}

/// It allocates only once.
fn encoded(value: &impl Encoded) -> Bytes {
    let mut bytes = Vec::with_capacity(1 + borsh::object_length(value).unwrap_or(0));
    value.encode_onto(&mut bytes);
    bytes.into()
}
