//! Verifies state that was synced from fewer than three ledger replicas, which are too few to outvote a liar.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_chain::{Header, encode};
use veil_desk::Sighting;
use veil_disk::{durable, files};

use crate::wallet::accounts::state::{AccountsState, Payout};
use crate::wallet::loading::{first_checkpoint, saved, scanner};
use crate::wallet::state::{State, chain_tag, state_file};
use crate::wallet::{Entry, Error, Notice, Wallet};
use crate::{Checkpoint, VaultError};

/// What the wallet knew before it first saved such a replica's word. The default is nothing.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct LastChecked {
    checkpoint: Option<Checkpoint>,
    payouts: Vec<Payout>,
}

impl Wallet {
    /// Call it before the state is saved.
    pub(crate) fn keep_last_checked(&self) -> Result<(), Error> {
        let name = self.last_checked_file();
        if self.connection.ledger.outvotes_a_liar() || files::exists(&self.vault.dir().join(&name))
        {
            return Ok(());
        }
        let checked = saved(&self.vault, self.rollup())?.map(|(checkpoint, state)| LastChecked {
            checkpoint: Some(checkpoint),
            payouts: state.accounts.payouts().to_vec(),
        });
        Ok(self.vault.save(&name, &checked.unwrap_or_default())?)
    }

    /// Repeats the scan that has just reached `finalized`, from the last point that a majority bore out.
    pub(super) async fn recheck(&mut self, finalized: &Header) -> Result<(), Error> {
        let (name, ledger) = (self.last_checked_file(), &self.connection.ledger);
        let path = self.vault.dir().join(&name);
        if !ledger.outvotes_a_liar() || !files::exists(&path) {
            return Ok(());
        }
        // A file that cannot be read only makes the scan longer.
        let LastChecked { checkpoint, payouts } =
            self.vault.load(&name).ok().flatten().unwrap_or_default();
        let from = checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.cursor.batch);
        let checkpoint = checkpoint.unwrap_or_else(|| first_checkpoint(self.rollup()));
        let truth = self.scan_again(checkpoint, payouts, finalized).await?;

        self.correct_payouts(truth.state.accounts.payouts().to_vec());
        if !self.has_scanned_like(&truth, from)? {
            self.warn(Notice::Corrected);
            self.adopt_scan(truth, from)?;
        }
        self.drop_strangers_accounts()?;
        let saved =
            self.save().and_then(|()| Ok(durable::remove(&path).map_err(VaultError::from)?));
        self.unless_only_reading(saved)
    }

    /// A scratch wallet of the same seed, which has scanned from `checkpoint` and saves nothing.
    pub(crate) async fn scan_again(
        &self,
        checkpoint: Checkpoint,
        payouts: Vec<Payout>,
        finalized: &Header,
    ) -> Result<Self, Error> {
        let accounts = AccountsState::new(Vec::new(), payouts, Vec::new());
        let state = State { accounts, ..State::default() };
        let settled = scanner(self.rollup(), &self.seed, checkpoint, &state);
        let (vault, connection) = (self.vault.share(), self.connection.clone());
        let mut scratch = Self::with_state(
            vault,
            connection,
            self.trader.clone(),
            self.seed.clone(),
            settled,
            state,
        );
        scratch.is_scratch = true;
        Box::pin(scratch.scan(finalized)).await?;
        Ok(scratch)
    }

    /// Notes that have been claimed since are in no scan, so `truth` may hold more.
    fn has_scanned_like(&self, truth: &Self, from: u64) -> Result<bool, Error> {
        let facts = |entries: &[Entry]| {
            let fact = |entry: &Entry| (entry.event.id, (entry.event, entry.batch, entry.block));
            BTreeMap::from_iter(entries.iter().map(fact))
        };
        let own =
            self.find_closed(|entry| entry.batch < Some(from), |entry| entry.settled_since(from))?;
        let true_notes = Vec::from_iter(truth.settled.notes().map(encode));
        Ok(facts(&own) == facts(truth.state.history.recent())
            && self.settled.notes().all(|note| true_notes.contains(&encode(note))))
    }

    fn adopt_scan(&mut self, truth: Self, from: u64) -> Result<(), Error> {
        let (name, settled) = (state_file(self.rollup()), truth.state.history.recent);
        let claimed = self.state.history.resettle(&self.vault, &name, from, settled)?;
        let invented = self.settled.nullifiers().filter(|note| !truth.settled.holds(note));
        self.state.desk.sight(truth.state.desk.into_sightings());
        self.state.desk.sight(invented.chain(claimed.clone()).map(Sighting::Exited));
        self.settled = truth.settled;
        for note in &claimed {
            self.settled.forget(note);
        }
        self.state.sync.unconfirmed.retain(|skipped| skipped.from < from);
        self.state.sync.unconfirmed.extend(truth.state.sync.unconfirmed);
        Ok(())
    }

    fn last_checked_file(&self) -> String {
        format!("last-checked-{}", chain_tag(self.rollup()))
    }
}
