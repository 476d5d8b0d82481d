//! Making sure that an order which ended on a refusal can never trade.
//!
//! A refusal has no signature, and an exchange's gateway can pass on a match that it says was refused.
//! So, as for a payment, the wallet spends the note itself.

use super::{OrderState, Tracked};
use crate::wallet::view::View;
use crate::wallet::{Error, Wallet};

impl Wallet {
    /// Returns once no refused match of the running intent can fill, unless its order rests.
    pub(super) async fn void_refused_matches(&mut self, view: &mut View) -> Result<(), Error> {
        if self.refused_attempts().next().is_none()
            || self.attempts().any(|it| it.state() == OrderState::Open)
        {
            return Ok(());
        }
        let doomed = |wallet: &Self, view: &View| {
            // One that backs another order by now is left to expire.
            let in_orders = wallet.notes_in_orders(view);
            let mut notes =
                Vec::from_iter(wallet.refused_attempts().flat_map(|it| it.live_notes(view)));
            notes.retain(|note| !in_orders.contains(note));
            notes.sort();
            notes.dedup();
            notes
        };
        let spent = self.spend_notes(view, doomed).await;
        self.follow_orders(view);
        self.save()?;
        match self.refused_attempts().next() {
            Some(_) => Err(Error::Unproven(spent.err().unwrap_or(Error::Unknown).into())),
            None => Ok(()),
        }
    }

    pub(super) fn attempts(&self) -> impl Iterator<Item = &Tracked> {
        self.intent().attempts.iter().filter_map(|id| self.tracked(*id))
    }

    fn refused_attempts(&self) -> impl Iterator<Item = &Tracked> {
        self.attempts().filter(|order| order.may_yet_fill())
    }
}
