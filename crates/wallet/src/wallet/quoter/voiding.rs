//! Taking back the fills that the operator has given up, as it does in a rebuild.

use std::sync::Arc;

use super::record::Unsettled;
use super::trades::is_decided;
use super::{RecordedFill, Shared};
use crate::wallet::receipts::unix_ms;
use crate::wallet::view::View;
use crate::{Error, Wallet};

impl Shared {
    /// Judges each recorded fill once its place on the ledger or its deadline has passed.
    pub(super) async fn void_broken_fills(
        self: &Arc<Self>,
        wallet: &Wallet,
        view: &View,
    ) -> Result<(), Error> {
        let is_due = |fill: &&Unsettled| wallet.can_judge(view, &fill.promise);
        let due = Vec::from_iter(self.record.lock().unsettled().filter(is_due).cloned());
        let Some(earliest) = due.iter().map(|fill| fill.promise.batch).min() else { return Ok(()) };
        let trades = wallet.trades_since(earliest)?;
        for Unsettled { sequence, spent, promise } in due {
            let stands = match trades.of(&spent).map(|trade| (trade, trade.keeps(&promise))) {
                None => false,
                Some((_, Some(is_kept))) => is_kept,
                Some((trade, None)) => {
                    let RecordedFill { side, fill, .. } = self.recorded(sequence).await?;
                    trade.amounts(side) == (fill.size, fill.value)
                }
            };
            if !stands {
                self.void(sequence).await?;
            } else if is_decided(view, &promise) {
                self.record.lock().note_settled(sequence);
            }
        }
        Ok(())
    }

    pub(super) async fn void(self: &Arc<Self>, sequence: u64) -> Result<(), Error> {
        Ok(self.add_fill(self.recorded(sequence).await?.voided(unix_ms()))?)
    }

    async fn recorded(self: &Arc<Self>, sequence: u64) -> Result<RecordedFill, Error> {
        let mut page = self.page_after(sequence - 1).await?.into_iter();
        Ok(page.find(|fill| fill.sequence == sequence).expect("a page is whole"))
    }
}
