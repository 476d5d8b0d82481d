//! The chain that every world is on.

use std::time::Duration;

use veil_orders::Limits;
use veil_orders::testing::{MemoryLog, MemoryRollup};
use veil_protocol::{
    Aged, Charter, Fee, Genesis, LedgerParams, RollupState, RulesVersion, UnsealingKey,
};

pub const FLAT_FEE: u64 = 800;
pub(crate) const BLOCK_TIME: Duration = Duration::from_secs(12);

/// A log, and the charter by which desks check what it signs.
pub(crate) fn log_and_charter(level: u32, limits: Limits) -> (MemoryLog, Charter) {
    let mut log = MemoryLog::new(MemoryRollup::default(), limits);
    let key = log.receipt_key();
    let charter = Charter::at_genesis(&Genesis {
        fee: Fee::new(FLAT_FEE as i64).expect("the fee is in range"),
        operator: key,
        receipt_key: key,
        sealing_key: UnsealingKey::from_bytes(&[7; 32]).public(),
        tokens: Vec::new(),
        aged: Aged::default(),
        state: RollupState::empty(),
        ledger: LedgerParams {
            block_time_ms: BLOCK_TIME.as_millis() as u32,
            admin: key,
            bond: 1,
            operator_funds: 1,
            exit_delay: 100,
        },
        governor: None,
        starts_under: if level < 3 { RulesVersion::Sixth } else { RulesVersion::Seventh },
    });
    log.rollup.rules = charter.rules_at(log.rollup.height);
    (log, charter)
}
