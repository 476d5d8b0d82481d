//! Stopping a withdrawal that an earlier release has sent under the same request id, and that is still on its way.
//!
//! It spends no request note, so only a spend of its note stops it, and that can be any note that could pay. No earlier
//! release can use a chain that has the sixth rules, so this ends once all that was signed before those has expired.

use veil_protocol::{DEADLINE_BLOCKS, Height, RulesVersion};

use crate::OwnedNote;
use crate::wallet::desk_link::borrowing::{Wanted, spent_by};
use crate::wallet::notes::spendable::Notes;
use crate::wallet::payments::flight::{ACTION_LIFETIME, explain_own};
use crate::wallet::view::View;
use crate::wallet::{Amount, Error, Wallet, WithdrawRequest};

impl Wallet {
    /// Whether a batch of this `height` can hold an action that an earlier release signed.
    pub(crate) fn may_be_of_earlier_release(&self, height: Height) -> bool {
        let lifetime = self.rollup().expiry(0, ACTION_LIFETIME) + DEADLINE_BLOCKS;
        self.rollup().charter().version_at(height.saturating_sub(lifetime)) < RulesVersion::Sixth
    }

    /// Spends each free note that could pay the running `request`, and then looks for its payment again.
    pub(crate) async fn outrun_earlier_releases(
        &mut self,
        view: &mut View,
        request: &WithdrawRequest,
    ) -> Result<(), Error> {
        // "All" spends every such note itself.
        let Amount::Units(units @ 1..) = request.amount else { return Ok(()) };
        if !self.may_be_of_earlier_release(view.height()) {
            return Ok(());
        }
        let Some(request_note) = self.request_note(view).await?.filter(|it| !it.is_made()) else {
            return Ok(());
        };
        let (rollup, soon) = (self.connection.rollup.clone(), self.action_expiry(view));
        let plan = |wallet: &Self, _: &View, notes: Notes| {
            let could_pay = |note: &&OwnedNote| {
                note.held(request.asset) >= units && !wallet.intent().has_spent(&note.origin)
            };
            let older =
                Vec::from_iter(notes.free.iter().filter(could_pay).map(OwnedNote::nullifier));
            if older.is_empty() {
                return Ok((Vec::new(), Vec::new()));
            }
            // Tried with the payment, so that no fee is paid for a withdrawal that cannot follow.
            let moves = wallet.plan(&notes, |purse| {
                let moves = purse.hard_cancel_all(&rollup, &older, soon)?;
                request_note.sign(request, purse, &rollup, soon).map(|_| moves)
            })?;
            let spent = spent_by(&moves);
            Ok((moves, spent))
        };
        let moves = self.plan_on_loan(view, Some(Wanted::default()), plan).await?;
        self.send(view, moves).await.map_err(explain_own)?;
        *view = self.sync_to_act().await?;
        self.adopt_withdrawals(view, request).await
    }
}
