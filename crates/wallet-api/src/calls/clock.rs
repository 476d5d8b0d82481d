//! Tells callers the sequencers' time, so that they need no right clock to date their request ids.

use axum::extract::State;
use axum::response::Response;
use veil_wallet::Daemon;

const TIME_HEADER: &str = "veil-time";

pub async fn tell_time(State(daemon): State<Daemon>, mut response: Response) -> Response {
    if let Some(time) = daemon.log_time() {
        response.headers_mut().insert(TIME_HEADER, time.millis().into());
    }
    response
}
