//! The admin's orders.

use std::io;

use veil_api::ledger::{AdminOrder, ReorgReport, Settings, SettingsChange, SignedAdminOrder};
use veil_chain::{FINALITY_DEPTH, Limits};

use super::{Controls, Ledger};

/// Why an admin order changed nothing.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdminError {
    #[error("the order is not signed by the admin key in genesis")]
    Unsigned,
    #[error("another order has taken this one's number")]
    Superseded,
    #[error("a reorg undoes 1 to {FINALITY_DEPTH} blocks, because the ones below those are final")]
    Depth,
    #[error("the reorg rate must be from 0 to 1")]
    Rate,
    #[error(
        "the post limit must be from {} to {} bytes, and the block limit from the post limit to {}",
        Limits::POST_BYTES.0,
        Limits::POST_BYTES.1,
        Limits::BLOCK_BYTES_MAX
    )]
    Limits,
}

impl Controls {
    pub(super) fn admin_orders(&self) -> u64 {
        self.last_order.map_or(0, |(last, _)| last.number + 1)
    }
}

impl Ledger {
    pub fn administer(
        &mut self,
        signed: SignedAdminOrder,
    ) -> io::Result<Result<ReorgReport, AdminError>> {
        if let Some((_, report)) = self.controls.last_order.filter(|(last, _)| *last == signed) {
            return Ok(Ok(report));
        }
        if let Err(error) = self.check_order(&signed) {
            return Ok(Err(error));
        }
        let mut report = ReorgReport::default();
        match signed.order {
            AdminOrder::Reorg(reorg) => report = self.reorg(reorg)?,
            AdminOrder::RaiseFormatLevel(level) => self.raise_format_level(level),
            AdminOrder::Set(change) => {
                self.controls.settings = changed(self.controls.settings, change);
                tracing::info!(settings = ?self.controls.settings, "changed the settings");
            }
        }
        self.controls.last_order = Some((signed, report));
        self.controls.revision += 1;
        self.restart_lookahead();
        Ok(Ok(report))
    }

    fn check_order(&self, signed: &SignedAdminOrder) -> Result<(), AdminError> {
        if !signed.is_signed(&self.head().rules().chain, &self.genesis.ledger.admin) {
            return Err(AdminError::Unsigned);
        }
        if signed.number != self.controls.admin_orders() {
            return Err(AdminError::Superseded);
        }
        match signed.order {
            AdminOrder::Reorg(reorg) if (1..=FINALITY_DEPTH).contains(&reorg.depth.into()) => {
                Ok(())
            }
            AdminOrder::Reorg(_) => Err(AdminError::Depth),
            // Replicas of two releases would judge it differently, so only the leader does, before it logs it.
            AdminOrder::RaiseFormatLevel(_) => Ok(()),
            AdminOrder::Set(change) => match changed(self.controls.settings, change) {
                settings if !(0.0..=1.0).contains(&settings.reorg_rate) => Err(AdminError::Rate),
                settings if !settings.limits.are_valid() => Err(AdminError::Limits),
                _ => Ok(()),
            },
        }
    }
}

fn changed(old: Settings, change: SettingsChange) -> Settings {
    Settings {
        limits: Limits {
            max_post_bytes: change.max_post_bytes.unwrap_or(old.limits.max_post_bytes),
            max_block_bytes: change.max_block_bytes.unwrap_or(old.limits.max_block_bytes),
        },
        reorg_rate: change.reorg_rate.unwrap_or(old.reorg_rate),
        reorg_seed: change.reorg_seed.unwrap_or(old.reorg_seed),
        stalled: change.stalled.unwrap_or(old.stalled),
    }
}
