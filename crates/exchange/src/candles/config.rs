//! The settings for candles.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// Where a member keeps its candles.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CandlesConfig {
    pub dir: PathBuf,
    /// None is saved while less is free there. Other nodes on that disk keep less, so candles stop before trades.
    pub reserve_mib: u64,
}

impl Default for CandlesConfig {
    fn default() -> Self {
        Self { dir: "candles".into(), reserve_mib: 4096 }
    }
}

impl CandlesConfig {
    /// Then it is not written, as release 0.6.0 would refuse the file.
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}
