//! Carries the page's messages to the wallet's API, and its feed back.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::{HeaderMap, Request};
use axum::response::{IntoResponse, Response};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::task::AbortHandle;
use tower::ServiceExt;
use veil_wallet::trader::{CallersFeed, Trader};
use veil_wallet::{Daemon, Notice, Owner};
use veil_wallet_api::calls::feed::{Feed, Message, Notices, Outlet, Subscription};
use veil_wallet_api::calls::{self, Origin, Problem, UsualExchange};
use wasm_bindgen::prelude::wasm_bindgen;

use crate::{clock, host};

/// Any call has lapsed long before this.
const AGE_MAX: Duration = Duration::from_hours(24);
const UNHEARD_MAX: usize = 64;

static OPENED: OnceLock<Opened> = OnceLock::new();
static FEEDS: Mutex<BTreeMap<u32, AbortHandle>> = Mutex::new(BTreeMap::new());
/// The notices that no feed has heard. The wallet says some only once, and may do so as it opens.
static UNHEARD: Mutex<Option<Vec<String>>> = Mutex::new(Some(Vec::new()));

pub struct Opened {
    pub daemon: Daemon,
    notices: Notices,
    routes: Router,
}

/// When a tab made a call. The worker may have been frozen since.
struct Sent(Instant);

struct Tab(u32);

pub fn serve(daemon: Daemon, owner: Owner, notices: Notices) -> anyhow::Result<()> {
    let (routes, _) =
        calls::router(&daemon, owner, UsualExchange(None), false, Default::default())?;
    let routes = routes.with_state(daemon.clone());
    OPENED.set(Opened { daemon, notices, routes }).ok().context("the wallet is open already")
}

pub fn keep_for_first_feed(notice: &Notice) {
    let text = notice.to_string();
    if let Some(unheard) = &mut *UNHEARD.lock()
        && unheard.len() < UNHEARD_MAX
        && !unheard.contains(&text)
    {
        unheard.push(text);
    }
}

pub fn opened() -> anyhow::Result<&'static Opened> {
    OPENED.get().context("the wallet is locked")
}

/// Answers only if the daemon has had to stop.
#[wasm_bindgen(js_name = awaitFailure)]
pub fn await_failure(id: u32) {
    reply::<()>(id, async { Err(opened()?.daemon.failed().await.into()) });
}

/// Makes a call of the API. `headers` has each name, and then its value.
#[wasm_bindgen]
pub fn call(id: u32, age_ms: f64, headers: Vec<String>, target: String, body: Option<String>) {
    let sent = Instant::now() - Duration::from_millis(age_ms as u64).min(AGE_MAX);
    respond(id, async move {
        let request = if body.is_some() { Request::post(target) } else { Request::get(target) };
        let request =
            headers.as_chunks().0.iter().fold(request, |it, [name, value]| it.header(name, value));
        let request = request.extension(Arc::new(Sent(sent)) as Arc<dyn Origin>);
        let request = request.body(Body::from(body.unwrap_or_default())).context("the call")?;
        let Ok(response) = opened()?.routes.clone().oneshot(request).await;
        Ok(response)
    });
}

/// Tells the feed's messages, and answers at its end.
#[wasm_bindgen(js_name = openFeed)]
pub fn open_feed(id: u32, target: String) {
    let feed = respond(id, async move {
        let uri = target.parse().context("the feed's address")?;
        let wanted =
            axum::extract::Query::<Subscription>::try_from_uri(&uri).context("the feed")?.0;
        if wanted.cancel_on_disconnect {
            return Err(anyhow::anyhow!("a browser has no cancel on disconnect").into());
        }
        let Opened { daemon, notices, .. } = opened()?;
        let feed = Feed::open(daemon.clone(), notices, UsualExchange(None), None, wanted).await?;
        let unheard = UNHEARD.lock().take();
        for message in unheard.into_iter().flatten() {
            Tab(id).tell(&Message::Notice { message }).await?;
        }
        Ok(axum::Json(feed.run(&mut Tab(id)).await?).into_response())
    });
    let mut feeds = FEEDS.lock();
    feeds.retain(|_, feed| !feed.is_finished());
    feeds.insert(id, feed);
}

/// The feed is then never answered.
#[wasm_bindgen(js_name = closeFeed)]
pub fn close_feed(id: u32) {
    FEEDS.lock().remove(&id).inspect(|feed| feed.abort());
}

/// Answers `id` with what `work` comes to, in the form of the API.
pub fn reply<T: Serialize>(id: u32, work: impl Future<Output = anyhow::Result<T>> + 'static) {
    respond(id, async { Ok(axum::Json(work.await?).into_response()) });
}

fn respond(
    id: u32,
    work: impl Future<Output = Result<Response, Problem>> + 'static,
) -> AbortHandle {
    clock::spawn(async move {
        let (head, body) = work.await.into_response().into_parts();
        let body = to_bytes(body, usize::MAX).await.expect("the body is in memory");
        let time = head.headers.get("veil-time").and_then(|time| time.to_str().ok());
        host::answer(id, head.status.as_u16(), &String::from_utf8_lossy(&body), time);
    })
}

impl Origin for Sent {
    fn dated<'a>(&'a self, trader: &'a Trader, _: &'a HeaderMap) -> BoxFuture<'a, Trader> {
        Box::pin(async move { trader.for_call(self.0, self.0, CallersFeed::Absent) })
    }
}

impl Outlet for Tab {
    async fn tell(&mut self, message: &Message) -> anyhow::Result<()> {
        host::tell(self.0, &serde_json::to_string(message)?);
        Ok(())
    }

    async fn ping(&mut self) -> anyhow::Result<()> {
        Ok(())
    }
}
