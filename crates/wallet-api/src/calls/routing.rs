//! Which exchange a call is for.

use anyhow::Context;
use veil_market::ExchangeId;

/// The exchange that the daemon's `--exchange` named.
#[derive(Clone, Copy)]
pub struct UsualExchange(pub Option<ExchangeId>);

impl UsualExchange {
    /// The exchange for a call that may have `named` its own. `None` leaves it to the wallet.
    pub fn unless(self, named: Option<&str>) -> anyhow::Result<Option<ExchangeId>> {
        let Some(name) = named else { return Ok(self.0) };
        name.parse().map(Some).map_err(anyhow::Error::msg).context("exchange")
    }
}
