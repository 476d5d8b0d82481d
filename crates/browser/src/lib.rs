//! The wallet's daemon and its API, as a module for a browser's worker. `web/browser` runs it.
//!
//! The worker calls one of the exported functions for each event, and then [`clock::turn`]. A function
//! that takes an `id` is answered later, under that id. A panic ends the worker, as a kill would.
#![cfg(target_family = "wasm")]
#![allow(unsafe_code, reason = "it exports functions, and replaces the clocks")]

mod calls;
mod clock;
mod host;
mod opening;
mod secrets;
mod sockets;
mod storage;

use wasm_bindgen::prelude::wasm_bindgen;

#[wasm_bindgen(start)]
fn start() {
    std::panic::set_hook(Box::new(|panic| host::log(&panic.to_string())));
    veil_host::install_dialer(sockets::dial);
}
