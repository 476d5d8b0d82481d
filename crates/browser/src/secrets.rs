//! Making, checking and showing the phrase and the view key.

use anyhow::ensure;
use veil_protocol::ViewKey;
use veil_wallet::{Error, Phrase, Vault};
use wasm_bindgen::prelude::wasm_bindgen;
use zeroize::Zeroizing;

use crate::calls::{opened, reply};
use crate::storage::folder;

#[wasm_bindgen(js_name = newPhrase)]
pub fn new_phrase() -> String {
    Phrase::generate().to_string()
}

/// Answers with the phrase. The passphrase is asked for again, as anyone may sit at an open page.
#[wasm_bindgen(js_name = showPhrase)]
pub fn show_phrase(id: u32, passphrase: String) {
    reply(id, async move {
        let vault = Vault::open_unlocked(folder(), &Zeroizing::new(passphrase))?;
        ensure!(!ViewKey::is_meant_by(vault.phrase()), Error::WatchOnly);
        Ok(vault.phrase().to_owned())
    });
}

/// The same for the view key.
#[wasm_bindgen(js_name = showViewKey)]
pub fn show_view_key(id: u32, passphrase: String) {
    reply(id, async move {
        Vault::open_unlocked(folder(), &Zeroizing::new(passphrase))?;
        Ok(opened()?.daemon.read(async |wallet| wallet.view_key().await).await?.to_string())
    });
}
