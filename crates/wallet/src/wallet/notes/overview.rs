//! What a daemon keeps of its last catching up, so that a read need not wait for the folder.

use super::balance::less;
use crate::trader::Pulse;
use crate::wallet::view::View;
use crate::wallet::{Balance, Error, Line, Selection, Wallet};
use crate::{Totals, totals};

pub(crate) struct Overview {
    balance: Balance,
    /// The final deposits that the desk has yet to get.
    undelivered: Totals,
    /// The latest of the history, with its moves.
    pub lines: Vec<Line>,
    /// How many of those were asked for.
    pub lines_wanted: usize,
    spends_taken: u64,
    /// As [`Pulse::handovers`]. The overview holds only while that stays the same.
    pub handovers: u64,
}

impl Wallet {
    /// Catches up. There is no overview unless the desk has the wallet's notes.
    pub(crate) async fn overview(
        &mut self,
        lines_wanted: usize,
    ) -> Result<Option<Overview>, Error> {
        let view = self.catch_up_to_view().await?;
        if view.at_desk.is_empty() || view.ledger.finalized.frozen {
            return Ok(None);
        }
        // A read then asks for itself, and is told why that fails.
        Ok(self.overview_of(&view, lines_wanted).await.ok())
    }

    async fn overview_of(&mut self, view: &View, lines_wanted: usize) -> Result<Overview, Error> {
        let handovers = self.trader.pulse().await?.handovers;
        let mut undelivered = Vec::new();
        for note in view.notes().filter(|note| view.is_queued(note)) {
            undelivered.extend((!self.trader.has_had_note(note.key()).await?).then_some(note));
        }
        let undelivered = totals(undelivered);
        let balance = self.balance_in(view).await?;
        let latest = Selection { moves: true, last: Some(lines_wanted), ..Selection::default() };
        let lines = if lines_wanted > 0 { self.lines_in(view, latest).await? } else { Vec::new() };
        let spends_taken = self.spends_taken();
        Ok(Overview { balance, undelivered, lines, lines_wanted, spends_taken, handovers })
    }

    pub(crate) fn spends_taken(&self) -> u64 {
        self.state.desk.spends_taken()
    }
}

impl Overview {
    /// The balance, with what the desk holds now.
    pub fn balance(&self, pulse: &Pulse) -> Balance {
        let mut total = self.undelivered.clone();
        for held in &pulse.balances {
            *total.entry(held.asset).or_default() += held.total;
        }
        let ordered = pulse.balances.iter().map(|held| (held.asset, held.in_orders));
        let unlent = less(&less(&total, &self.balance.in_offers), &self.balance.exiting);
        let unlent = less(&unlent, &self.balance.withdrawing);
        let available = less(&unlent, &ordered.collect());
        Balance {
            total,
            in_orders: less(&unlent, &available),
            available,
            is_current: self.balance.is_current && pulse.is_in_touch,
            up_to_date: self.balance.up_to_date && pulse.is_in_touch,
            ..self.balance.clone()
        }
    }

    /// Whether its lines have all that the desk knows.
    pub fn has_all_lines(&self, pulse: &Pulse) -> bool {
        self.balance.is_current && pulse.is_in_touch && self.spends_taken == pulse.last_spend
    }
}
