//! `veil account`: checks an account, and converts one from hex.

use serde_json::json;
use veil_protocol::{Address, PublicKey, pasted_hex};

use crate::Output;

#[derive(clap::Args)]
pub struct Command {
    /// An account that starts with `veil1`, or its key as 64 hex digits. Hex has no checksum, so
    /// convert only a key that was never typed by hand.
    account: String,
}

impl Command {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let key = pasted_hex(&self.account).ok().and_then(|bytes| bytes.try_into().ok());
        let address = match key {
            Some(key) => Address::payable(PublicKey(key))?,
            None => self.account.parse()?,
        };
        let report = json!({ "account": address.to_string(), "key": address.0.to_string() });
        output.print(&report, address)
    }
}
