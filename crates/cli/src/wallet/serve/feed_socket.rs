//! The WebSocket that carries the feed.

use std::time::Duration;

use anyhow::Context;
use axum::Extension;
use axum::extract::State;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{self, CloseFrame, WebSocket, WebSocketUpgrade, close_code};
use axum::http::HeaderMap;
use axum::response::Response;
use futures::stream::SplitSink;
use futures::{SinkExt, StreamExt};
use tokio::time::timeout;
use veil_wallet::Daemon;
use veil_wallet_api::calls::feed::{Feed, Message, Notices, Outlet, Subscription};
use veil_wallet_api::calls::{Limited, Problem, Problems, Query, UsualExchange};

use super::access::{HEX_TOKEN_SCHEME, TOKEN_SCHEME};
use super::connections::Caller;
use super::sessions::Session;

/// A client has nothing to send but pings and pongs.
const MESSAGE_BYTES_MAX: usize = 1024;
/// Of pongs that a client does not read. Each message of the feed is flushed by itself.
const UNWRITTEN_BYTES_MAX: usize = 1 << 20;
/// A client whose connection takes nothing for this long counts as gone.
const WRITE_PATIENCE: Duration = Duration::from_secs(10);

struct Writer(SplitSink<WebSocket, ws::Message>);

/// A WebSocket of `Message`s. It is closed if the client falls too far behind to be told everything.
#[utoipa::path(
    get, path = "/feed", params(Subscription),
    responses((status = 101, description = "The feed is open"), Problems)
)]
pub async fn open(
    State(daemon): State<Daemon>,
    Extension(notices): Extension<Notices>,
    Extension(usual): Extension<UsualExchange>,
    (Extension(caller), headers): (Extension<Caller>, HeaderMap),
    limited: Option<Extension<Limited>>,
    Query(wanted): Query<Subscription>,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response, Problem> {
    let upgrade = upgrade.map_err(|it| Problem::new(it.status(), it.body_text()))?;
    let limited = limited.map(|Extension(limited)| limited);
    let has_session = wanted.cancel_on_disconnect;
    let feed = Feed::open(daemon.clone(), &notices, usual, limited, wanted).await?;
    let session =
        if has_session { Some(caller.open_session(&daemon, &headers).await?) } else { None };
    let upgrade = upgrade.protocols([TOKEN_SCHEME, HEX_TOKEN_SCHEME]);
    let upgrade = upgrade.max_message_size(MESSAGE_BYTES_MAX).max_frame_size(MESSAGE_BYTES_MAX);
    let upgrade = upgrade.max_write_buffer_size(UNWRITTEN_BYTES_MAX);
    Ok(upgrade.on_upgrade(|socket| serve(feed, socket, session)))
}

/// It reads while it writes, as calls wait until a session's messages have been read.
async fn serve(feed: Feed, socket: WebSocket, session: Option<Session>) {
    let (writer, mut reader) = socket.split();
    let mut writer = Writer(writer);
    let listen = async {
        match session {
            Some(session) => session.keep(&mut reader).await?,
            None => loop {
                reader.next().await.context("it is closed")??;
            },
        }
        Ok("no pong came in time, so the session has ended")
    };
    let ended = tokio::select! {
        biased;
        ended = listen => ended,
        ended = feed.run(&mut writer) => ended,
    };
    if let Ok(reason) = ended {
        // Many libraries hide why a connection was closed.
        let _ = writer.tell(&Message::Notice { message: reason.into() }).await;
        let frame = CloseFrame { code: close_code::AGAIN, reason: reason.into() };
        let _ = writer.send(ws::Message::Close(Some(frame))).await;
    } else {
        // A client that has closed the feed waits for the reply to that.
        let _ = timeout(WRITE_PATIENCE, writer.0.close()).await;
    }
}

impl Writer {
    async fn send(&mut self, message: ws::Message) -> anyhow::Result<()> {
        Ok(timeout(WRITE_PATIENCE, self.0.send(message)).await??)
    }
}

impl Outlet for Writer {
    async fn tell(&mut self, message: &Message) -> anyhow::Result<()> {
        self.send(ws::Message::text(serde_json::to_string(message)?)).await
    }

    async fn ping(&mut self) -> anyhow::Result<()> {
        self.send(ws::Message::Ping(Default::default())).await
    }
}
