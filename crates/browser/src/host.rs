//! All that the module can reach, but for random numbers. `web/browser/host.js` has these functions.

use wasm_bindgen::JsValue;
use wasm_bindgen::prelude::wasm_bindgen;

#[wasm_bindgen(raw_module = "./host.js")]
extern "C" {
    pub fn log(text: &str);
    #[wasm_bindgen(js_name = steadyMs)]
    pub fn steady_ms() -> f64;
    #[wasm_bindgen(js_name = unixMs)]
    pub fn unix_ms() -> f64;

    /// Ends the call `id`. `time` is its header `Veil-Time`.
    pub fn answer(id: u32, status: u16, json: &str, time: Option<&str>);
    /// Gives a message of a call that goes on.
    pub fn tell(id: u32, text: &str);

    #[wasm_bindgen(js_name = openSocket)]
    pub fn open_socket(socket: u32, address: &str);
    /// Returns false, and sends nothing, while too much is unsent.
    pub fn send(socket: u32, bytes: &[u8]) -> bool;
    #[wasm_bindgen(js_name = closeSocket)]
    pub fn close_socket(socket: u32);

    #[wasm_bindgen(catch, js_name = readStore)]
    pub fn read_store(store: u8) -> Result<Vec<u8>, JsValue>;
    #[wasm_bindgen(catch, js_name = writeStore)]
    pub fn write_store(store: u8, bytes: &[u8], offset: f64) -> Result<(), JsValue>;
    #[wasm_bindgen(catch, js_name = truncateStore)]
    pub fn truncate_store(store: u8, size: f64) -> Result<(), JsValue>;
    #[wasm_bindgen(catch, js_name = flushStore)]
    pub fn flush_store(store: u8) -> Result<(), JsValue>;
}
