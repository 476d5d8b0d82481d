//! The trading page. Its files are no secret, and all that it knows comes from the API.

use serde::Serialize;
use veil_explorer::{PageFile, page_files};
use veil_wallet_api::shown::Shown;

pub const FILES: &[PageFile] = page_files!("trading":
    "index.html", "style.css", "api.js", "balances.js", "calls.js", "chart.js", "controls.js",
    "durable.js", "format.js", "handover.js", "lists.js", "live.js", "main.js", "markets.js",
    "order-form.js", "outcomes.js", "payments.js", "results.js", "samples.js", "slippage.js",
    "state.js", "status.js", "transfers.js", "candles.js", "http.js", "page.js", "sealed.js"
);

#[derive(Serialize)]
pub struct Address<'a> {
    /// The page's. A browser sends its fragment to no server.
    url: String,
    api: &'a str,
    token: &'a str,
}

pub fn address<'a>(api: &'a str, token: &'a str) -> Shown<Address<'a>> {
    let escaped = String::from_iter(form_urlencoded::byte_serialize(token.as_bytes()));
    let url = format!("{api}/#token={escaped}");
    let text = format!("Open this address in a browser. Whoever has it can spend.\n{url}");
    Shown { value: Address { url, api, token }, text }
}
