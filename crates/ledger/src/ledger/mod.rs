//! The replicated state: the chain, the blocks that can still be undone, the pool and the settings.

mod admin;
mod doubt;
mod errand;
mod import;
mod present;
mod reorg;
mod snapshot;
#[cfg(test)]
mod tests;
mod trace;
mod upgrade;

pub use admin::AdminError;
pub use errand::Errand;
pub use import::Misfit;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use veil_api::ledger::{
    AccountStatus, Clock, ClockMark, LedgerStatus, NoteFate, Progress, ReorgReport, Settings,
    SignedAdminOrder,
};
use veil_chain::{
    Arrival, Call, ChainState, Effects, FINALITY_DEPTH, Hash, Header, Lookahead, Movement,
    OpenBlock, Refusal, Settled, Signed, Transaction, Verifier,
};
use veil_protocol::{AccountId, Genesis, Nullifier};

use crate::archive::{Archive, StoredBatch, StoredBlock, VOLUME_BYTES};
use crate::barred::Barred;
use crate::dropped::Dropped;
use crate::floor::Floor;
use crate::outcomes::{Outcomes, Stamp};
use crate::pool::{Luck, Pool, Terms};

pub struct Ledger {
    genesis: Arc<Genesis>,
    verifier: Arc<Verifier>,
    controls: Controls,
    /// See [`veil_rpc::release`].
    format_level: u32,
    clock: Clock,
    finalized: ChainState,
    /// The blocks on top of `finalized`, oldest first.
    recent: VecDeque<Recent>,
    pool: Pool,
    barred: Barred,
    dropped: Dropped,
    floor: Floor,
    archive: Archive,
    lookahead: Lookahead,
    /// Those from before the start have no stamp.
    included: Outcomes<Option<Stamp>>,
    refused: Outcomes<Refusal>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Controls {
    revision: u64,
    reorgs: u64,
    settings: Settings,
    /// The latest admin order and its result, to answer a repeat of it.
    last_order: Option<(SignedAdminOrder, ReorgReport)>,
}

/// A block that is not final, and the state after it.
struct Recent {
    state: ChainState,
    stored: StoredBlock,
    transactions: Vec<Signed>,
    batches: Vec<StoredBatch>,
    arrivals: Vec<Arrival>,
    movements: Vec<Movement>,
}

impl Ledger {
    pub fn head(&self) -> &ChainState {
        self.recent.back().map_or(&self.finalized, |recent| &recent.state)
    }

    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// Call it between blocks, at the same points of the log on every replica.
    pub fn close_full_volume(&mut self) -> io::Result<()> {
        self.archive.close_volume_at(VOLUME_BYTES)
    }

    pub fn format_level(&self) -> u32 {
        self.format_level
    }

    pub fn raise_format_level(&mut self, level: u32) {
        self.format_level = self.format_level.max(level);
    }

    pub fn clock(&self) -> &Clock {
        &self.clock
    }

    pub fn undoable_headers(&self) -> Vec<Header> {
        self.recent.iter().map(|recent| recent.state.header().clone()).collect()
    }

    pub fn status(&self) -> LedgerStatus {
        LedgerStatus {
            revision: self.controls.revision,
            head: self.head().header().clone(),
            finalized: self.finalized.header().clone(),
            settings: self.controls.settings,
            reorgs: self.controls.reorgs,
            admin_orders: self.controls.admin_orders(),
            operator: self.head().charter().operator,
            operator_funds: self.head().operator_funds(),
            charter: self.finalized.charter().clone(),
            fees_earned: self.head().fees_earned(),
            late_batches: self.finalized.late_batches(),
            // Disks are no part of the replicated state, so the service fills this in.
            short_of_room: false,
            offered_batches: self.offered_batches(),
            is_freeze_near: self.finalized.is_freeze_near(),
            pace: self.clock.latest(),
        }
    }

    /// See [`LedgerStatus::offered_batches`].
    pub fn offered_batches(&self) -> u64 {
        let last = self.pool.last_batch().max(self.head().last_staged_batch());
        last.map_or(0, |batch| batch.saturating_add(1))
    }

    pub fn fate(&self, note: &Nullifier) -> NoteFate {
        if self.head().is_claimed(note) {
            NoteFate::Claimed { is_final: self.finalized.is_claimed(note) }
        } else if self.finalized.is_parked(note) {
            NoteFate::Parked
        } else {
            NoteFate::InRollup
        }
    }

    pub fn account(&self, id: &AccountId) -> AccountStatus {
        let balances = self.head().account(id).map(|account| account.holdings.as_slice().to_vec());
        AccountStatus { next_nonce: self.next_nonce(id), balances: balances.unwrap_or_default() }
    }

    pub fn final_nonce(&self, id: &AccountId) -> u64 {
        self.finalized.nonce(id).max(self.floor.nonce)
    }

    fn next_nonce(&self, id: &AccountId) -> u64 {
        self.pool.next_nonce(id, self.head().nonce(id).max(self.floor.nonce))
    }

    pub fn progress(&self, id: &Hash) -> Progress {
        if let Some(progress) = self.inclusion(id) {
            progress
        } else if self.pool.contains(id) {
            Progress::Pending
        } else if let Some((_, refusal)) = self.refused.get(id) {
            Progress::Refused(refusal.clone())
        } else {
            Progress::Unknown
        }
    }

    /// Puts transactions in the pool, and starts checking the groups that they complete.
    pub fn submit(&mut self, transactions: &[Transaction], luck: Option<Luck>) -> Vec<Progress> {
        let charter = self.head().charter().clone();
        self.submit_if(transactions, luck, |call| call.check_keys_and_lines(&charter))
    }

    /// For the log of 0.3.0 and earlier, which knew one kind of key. A call with any bytes for a key
    /// waited in the pool, and kept its nonce from others until a block refused it.
    pub fn submit_before_schnorr(&mut self, transactions: &[Transaction]) -> Vec<Progress> {
        self.submit_if(transactions, None, |_| Ok(()))
    }

    fn submit_if(
        &mut self,
        transactions: &[Transaction],
        luck: Option<Luck>,
        screen: impl Fn(&Call) -> Result<(), Refusal>,
    ) -> Vec<Progress> {
        let head = self.head().clone();
        let checked = check_signatures(transactions, &head);
        let mut admit = |(transaction, signed): (&Transaction, Result<Signed, Refusal>)| {
            let (id, limits) = (transaction.id(), &self.controls.settings.limits);
            let is_new = !self.pool.contains(&id);
            let signed = signed.and_then(|signed| screen(signed.call()).map(|()| signed));
            let admitted = signed.and_then(|signed| {
                self.barred.get(&signed).cloned().map_or(Ok(()), Err)?;
                let terms = Terms { head: &head, floor: self.floor.nonce, limits };
                match self.pool.admit(signed, terms, &self.verifier, luck) {
                    // One that waits is judged by its block, under the limits of that time.
                    Err(Refusal::TooLarge { .. }) if !is_new && transaction.piece().is_none() => {
                        Ok(())
                    }
                    Err(refusal @ Refusal::TooLarge { .. }) => {
                        // It may have been paid under an earlier limit.
                        let expected = terms.nonce_of(&transaction.sender());
                        if transaction.nonce() < expected && transaction.piece().is_none() {
                            return Err(Refusal::NonceUsed { expected });
                        }
                        self.barred.record(transaction, &refusal, head.charter());
                        Err(refusal)
                    }
                    admitted => admitted,
                }
            });
            if admitted.is_ok() && is_new {
                self.refused.forget(&id);
                self.lookahead.offer(transaction, &self.verifier);
            }
            let answer = admitted.map_or_else(Progress::Refused, |()| Progress::Pending);
            self.inclusion(&id).unwrap_or(answer)
        };
        transactions.iter().zip(checked).map(&mut admit).collect()
    }

    /// Makes the next block, perhaps after a reorg.
    pub fn make_block(&mut self) -> io::Result<()> {
        if self.controls.settings.stalled {
            return Ok(());
        }
        self.reorg_by_chance()?;
        self.extend()?;
        self.finish_block()
    }

    pub fn make_block_at(&mut self, unix_ms: u64) -> io::Result<()> {
        if !self.controls.settings.stalled {
            let height = self.head().header().height + 1;
            self.clock.note(ClockMark { height, unix_ms }, self.genesis.block_time());
        }
        self.make_block()
    }

    /// Makes the head final at once.
    fn bury_head(&mut self) -> io::Result<()> {
        (0..FINALITY_DEPTH).try_for_each(|_| self.extend().and_then(|()| self.finish_block()))
    }

    /// Makes final the block that the new head has buried.
    fn finish_block(&mut self) -> io::Result<()> {
        if self.recent.len() > FINALITY_DEPTH as usize {
            // Replicas replay the blocks of earlier releases from different snapshots, and must all
            // write the same records.
            self.finalize_oldest(self.clock.latest().is_some())?;
        }
        self.controls.revision += 1;
        self.restart_lookahead();
        Ok(())
    }

    fn finalize_oldest(&mut self, keeps_movements: bool) -> io::Result<()> {
        if let Some(Recent { state, stored, transactions, batches, arrivals, movements }) =
            self.recent.pop_front()
        {
            let ids: Vec<_> = transactions.iter().map(|transaction| transaction.id()).collect();
            self.archive.finalize(&stored, &ids, &batches, &arrivals)?;
            if keeps_movements {
                self.archive.record(&movements)?;
            }
            for taker in &transactions {
                self.barred.close_nonce(taker);
                self.dropped.close_nonce(taker);
            }
            self.included.trim(state.header().height);
            self.refused.trim(state.header().height);
            self.finalized = state;
        }
        Ok(())
    }

    /// Puts a block from the pool on top of the head.
    fn extend(&mut self) -> io::Result<()> {
        let limits = self.controls.settings.limits;
        let mut block = OpenBlock::new(self.head(), limits, self.controls.reorgs);
        let refused = self.pool.fill(&mut block, &limits, &self.verifier);
        let (state, effects) = block.seal();
        let header = state.header();
        tracing::debug!(
            height = header.height,
            transactions = header.transactions,
            bytes = header.bytes,
            batches = effects.settled.len(),
            refused = refused.len(),
            "made a block"
        );
        for (transaction, refusal) in refused {
            self.barred.record(&transaction, &refusal, state.charter());
            self.refused.record(header.height, transaction.id(), refusal);
        }
        let stored = self.archive.stage(header.clone(), &effects.transactions)?;
        self.push(state, stored, effects);
        Ok(())
    }

    fn push(&mut self, state: ChainState, stored: StoredBlock, effects: Effects) {
        let Effects { transactions, settled, arrivals, movements } = effects;
        for transaction in &transactions {
            let stamp = Stamp::of(transaction.signature());
            self.included.record(state.header().height, transaction.id(), Some(stamp));
        }
        let batches = settled.into_iter().map(stored_batch).collect();
        self.recent.push_back(Recent { state, stored, transactions, batches, arrivals, movements });
    }

    fn inclusion(&self, id: &Hash) -> Option<Progress> {
        let &(height, _) = self.included.get(id)?;
        let is_final = height <= self.finalized.header().height;
        Some(if is_final { Progress::Final { height } } else { Progress::Included { height } })
    }

    fn restart_lookahead(&mut self) {
        self.lookahead = Lookahead::new(self.head());
        self.pool.pieces().for_each(|piece| self.lookahead.offer(piece, &self.verifier));
    }
}

fn check_signatures(
    transactions: &[Transaction],
    state: &ChainState,
) -> Vec<Result<Signed, Refusal>> {
    let chain = state.rules().chain;
    transactions.par_iter().map(|transaction| transaction.check_signature(&chain)).collect()
}

fn stored_batch(Settled { statement, settlement }: Settled) -> StoredBatch {
    const BYTES_PER_ITEM: usize = 205;
    let inbox_entries = statement.inbox.len();
    let scan_bytes = BYTES_PER_ITEM * (1 + inbox_entries + statement.batch.actions.len());
    StoredBatch { settlement, inbox_entries: inbox_entries as u64, scan_bytes: scan_bytes as u64 }
}
