//! Catching up with final batches, by the cheapest way that is open: through the operator, by a
//! search that the ledger's replicas cannot follow, or by reading every batch.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::time::Instant;

use futures::{StreamExt, TryFutureExt, TryStreamExt};
use tokio::time::timeout;
use tonic::Status;
use veil_api::gateway::GatewayClient;
use veil_api::guide::{Attestation, Leaves};
use veil_api::ledger::{Excerpt, Item, ProvenExcerpt, Summary};
use veil_chain::Header;
use veil_protocol::{DEADLINE_BLOCKS, Nullifier};

use super::awaiting::Goal;
use super::receipts::{is_due, keeps};
use super::state::{SyncState, Unconfirmed};
use crate::recovery::Succession;
use crate::recovery::guided::{Guide, Inquiry, Unguided, is_busy};
use crate::recovery::unseen::{Retrieved, SPAN_BATCHES_MAX, SPAN_BATCHES_MIN, retrieve};
use crate::wallet::accounts::state::Payout;
use crate::wallet::connection::OPERATOR_PATIENCE;
use crate::wallet::history::entries::{self, Entry, Link};
use crate::wallet::{Error, Notice, Wallet};
use crate::{Activity, BadAnswer, Cursor};

/// A restore or an exit would rather search batches of this many bytes than wait for the operator's word to come true.
const SEARCH_AT_ONCE_BYTES: u64 = 64 << 20;

impl Wallet {
    pub(crate) async fn scan(&mut self, finalized: &Header) -> Result<(), Error> {
        let is_trusted = self.confirm_attestations(finalized).await?;
        let unread = self.settled.cursor().batch..finalized.rollup.batches;
        if unread.is_empty() {
            return Ok(());
        }
        if !self.is_scratch && self.state.remains.is_none() && self.rollup().takes_orders() {
            self.expect_spends(finalized).await;
        }
        let ledger = &self.connection.ledger;
        if let Ok((before, after)) =
            tokio::try_join!(ledger.summary(unread.start), ledger.summary(unread.end))
        {
            let bytes = after.scan_bytes.saturating_sub(before.scan_bytes);
            if bytes <= self.connection.read_whole_up_to {
                return self.read_whole(unread).await;
            }
            if is_trusted && self.follow_guide(finalized, after, bytes).await? {
                return Ok(());
            }
        }
        self.search_ledger(unread).await
    }

    /// Returns once no batch that has been scanned so far rests on the operator's word.
    pub(crate) async fn bear_out_scan(&mut self) -> Result<(), Error> {
        let scanned = self.settled.cursor().batch;
        while self.state.sync.unconfirmed.first().is_some_and(|skipped| skipped.from < scanned) {
            if !self.wait_out_attestations().await? {
                self.state.sync.distrust_attestations();
            }
            self.sync_with_ledger().await?;
        }
        Ok(())
    }

    /// Waits for the ledger to confirm what the operator has attested, if that saves a long search.
    /// Returns whether it did.
    async fn wait_out_attestations(&mut self) -> Result<bool, Error> {
        let Some(&Unconfirmed { from, attestation, deadline }) =
            self.state.sync.unconfirmed.first()
        else {
            return Ok(false);
        };
        let (ledger, scanned) = (&self.connection.ledger, self.settled.cursor().batch);
        match tokio::try_join!(ledger.summary(from), ledger.summary(scanned)) {
            Ok((before, after)) if after.scan_bytes > before.scan_bytes + SEARCH_AT_ONCE_BYTES => {
                self.wait_for(Goal::Confirmation { batches: attestation.batches, deadline })
                    .await?;
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    /// Searches the ledger again wherever the operator's word has not come true. Returns whether it all has.
    async fn confirm_attestations(&mut self, finalized: &Header) -> Result<bool, Error> {
        while let Some(&Unconfirmed { from, attestation, deadline }) =
            self.state.sync.unconfirmed.first()
        {
            let batches = attestation.batches;
            let truth = match batches <= finalized.rollup.batches {
                true => self.connection.ledger.summary(batches).await.ok(),
                false => None,
            };
            match truth.map(|summary| summary.attestation(batches) == attestation) {
                Some(true) => {
                    self.state.sync.unconfirmed.remove(0);
                    continue;
                }
                Some(false) => self.warn(Notice::Distrusted(BadAnswer::HiddenSpend)),
                None if finalized.height <= deadline && !finalized.frozen => break,
                None => {}
            }
            self.search_ledger(from..self.settled.cursor().batch).await?;
            self.state.sync.unconfirmed.clear();
            return Ok(false);
        }
        Ok(true)
    }

    /// Returns whether the operator showed the way. If not, nothing has changed.
    async fn follow_guide(
        &mut self,
        finalized: &Header,
        summary: Summary,
        unread_bytes: u64,
    ) -> Result<bool, Error> {
        let (Cursor { batch: from, inbox }, batches) =
            (self.settled.cursor(), finalized.rollup.batches);
        let due = self
            .state
            .sync
            .receipted
            .iter()
            .filter(|held| is_due(&held.receipt, &finalized.rollup));
        if self.connection.gateway().is_err()
            || is_busy(due.count() + self.desk_link.backlog.expected(), unread_bytes)
        {
            return Ok(false);
        }
        self.review_payouts(finalized.height).await?;
        let guide = self.connection.gateway()?;
        // The status steers the client to a gateway that answers.
        let (deposits, status) = tokio::join!(
            self.deposits_by(self.named_accounts(), (inbox, batches)),
            self.connection.operator_status(OPERATOR_PATIENCE)
        );
        if status.is_err() {
            self.connection.notify(Notice::Unguided);
            return Ok(false);
        }
        let inquiry = Inquiry {
            guide,
            seed: &self.seed,
            chain: self.rollup().chain(),
            batches,
            summary,
            unread_bytes,
        };
        let (excerpts, attestations) = match self.inquire(&inquiry, deposits?, finalized).await {
            Ok(found) => found,
            Err(Unguided::Busy | Unguided::Silent) => {
                self.connection.notify(Notice::Unguided);
                return Ok(false);
            }
            Err(Unguided::Lied(answer)) => {
                self.warn(Notice::Distrusted(answer));
                return Ok(false);
            }
        };
        excerpts.iter().for_each(|excerpt| self.take_excerpt(excerpt));
        // A key can be revoked before its note is made.
        self.settled.doubt(spent_by(&excerpts));
        self.settled.advance(Cursor { batch: batches, inbox: summary.inbox_cursor });
        let deadline = finalized.height + 2 * DEADLINE_BLOCKS;
        let unconfirmed =
            attestations.into_iter().map(|attestation| Unconfirmed { from, attestation, deadline });
        self.state.sync.unconfirmed.extend(unconfirmed);
        Ok(true)
    }

    async fn inquire(
        &self,
        inquiry: &Inquiry<'_, GatewayClient>,
        deposits: Vec<Excerpt>,
        finalized: &Header,
    ) -> Result<(Vec<Excerpt>, Vec<Attestation>), Unguided> {
        let span = (self.settled.cursor().inbox, inquiry.batches);
        let more = |found| {
            self.deposits_after(found, span, finalized.height).map_err(|_| Unguided::Silent)
        };
        let excerpts = inquiry.follow(&self.settled, deposits, more).await?;
        // Only the ledger may say that a receipt is broken.
        let receipts = self.state.sync.receipted.iter().map(|held| &held.receipt);
        let mut due = receipts.filter(|receipt| is_due(receipt, &finalized.rollup));
        if !due.all(|receipt| excerpts.iter().any(|excerpt| keeps(excerpt, receipt))) {
            return Err(Unguided::Silent);
        }
        let (mut after, spent) = (self.settled.clone(), spent_by(&excerpts));
        excerpts.iter().for_each(|excerpt| after.scan_excerpt(excerpt, |_, _| ()));
        // Half of a merge would go into the history as a trade.
        if after.take_trail().len() != inquiry.own_legs(&excerpts) {
            return Err(Unguided::Silent);
        }
        let unspent = Vec::from_iter(after.inputs().filter(|note| !spent.contains(note)));
        let attestations = inquiry.rule_out(&unspent, &self.rollup().charter()).await?;
        Ok((excerpts, attestations))
    }

    async fn search_ledger(&mut self, batches: Range<u64>) -> Result<(), Error> {
        for first in batches.clone().step_by(SPAN_BATCHES_MAX as usize) {
            let span = first..batches.end.min(first + SPAN_BATCHES_MAX);
            let Some(Retrieved { batches, inbox_cursor }) =
                self.retrieve(span.clone(), batches.end).await
            else {
                self.read_whole(span).await?;
                continue;
            };
            batches.iter().for_each(|batch| self.take_excerpt(&batch.excerpt(|_| true)));
            self.settled.advance(Cursor { batch: span.end, inbox: inbox_cursor });
            self.pass_sightings_on().await;
            self.save_progress()?;
        }
        Ok(())
    }

    /// `None` if the span has to be read whole.
    async fn retrieve(&self, span: Range<u64>, batches: u64) -> Option<Retrieved> {
        let (ledger, mut told) = (&self.connection.ledger, Instant::now());
        if span.end - span.start < SPAN_BATCHES_MIN {
            return None;
        }
        let tell = |batch| {
            if told.elapsed() >= self.connection.checkpoint_every {
                self.connection.notify(Notice::Scanning { batch, batches });
                told = Instant::now();
            }
        };
        retrieve(&(ledger, ledger.pair().await?), self.settled.clone(), span, tell).await.ok()?
    }

    async fn read_whole(&mut self, span: Range<u64>) -> Result<(), Error> {
        let mut stream =
            self.connection.ledger.scan(span.start).take((span.end - span.start) as usize);
        let mut saved = Instant::now();
        while let Some(batch) = stream.try_next().await? {
            self.take_excerpt(&batch.excerpt(|_| true));
            if saved.elapsed() >= self.connection.checkpoint_every {
                self.pass_sightings_on().await;
                self.save_progress()?;
                self.connection
                    .notify(Notice::Scanning { batch: batch.number + 1, batches: span.end });
                saved = Instant::now();
            }
        }
        (self.settled.cursor().batch >= span.end).then_some(()).ok_or(Error::LedgerForgot)
    }

    /// `excerpt` must have all of the owner's items in its batch, and no earlier batch any more.
    fn take_excerpt(&mut self, excerpt: &Excerpt) {
        let mut events = Vec::new();
        self.settled.scan_excerpt(excerpt, |_, event| events.push(event));
        if events.is_empty() {
            return;
        }
        let trail = self.settled.take_trail();
        let steps = trail.iter().map(|step| (Nullifier::of_key(&step.leg.key), step));
        let steps = HashMap::<_, _>::from_iter(steps);
        for &event in &events {
            let step = steps.get(&event.id).copied();
            if let (Activity::Withdrawal(paid), Some(step)) = (event.activity, step) {
                self.note_final_withdrawal(step.leg, paid, excerpt.head.height);
            }
            let entry = Entry {
                signed: step.and_then(|step| {
                    self.moment_of(&event, &step.leg, step.other.as_ref(), excerpt.head.height)
                }),
                link: step
                    .filter(|step| self.is_fill(&event, step))
                    .map(|step| Link::of(&step.leg)),
                unix_ms: step.and_then(Succession::filled_at),
                ..Entry::new(event, entries::Status::Final)
            };
            let entry = self.with_expected(entry, excerpt);
            self.state.history.settled(entry, &excerpt.head);
        }
        if events.iter().any(|event| matches!(event.activity, Activity::Withdrawal(_))) {
            let is_new = |payout: &Payout| {
                steps.contains_key(&payout.note)
                    && self
                        .state
                        .accounts
                        .payouts()
                        .iter()
                        .all(|it| it.account() != payout.account())
            };
            let payouts = Vec::from_iter(self.payouts_in(excerpt).filter(is_new));
            self.state.accounts.add_payouts(payouts);
        }
        // First, so that an action which settles in another place than promised still counts.
        self.close_receipts(excerpt, &events);
        self.sight_settled(excerpt, &events);
        self.state.history.mend(&trail);
        self.state.payments.note_landed(&trail);
        let (rollup, signatures) = (&self.connection.rollup, &mut self.state.exit.signatures);
        trail.iter().for_each(|step| signatures.follow(&self.seed, rollup, &step.leg));
        let exits = events.iter().filter(|event| matches!(event.activity, Activity::Exit(_)));
        exits.for_each(|exit| signatures.forget(&exit.id));
        self.witness(trail);
    }
}

impl SyncState {
    /// Has the next scan search the ledger for all that rests on the operator's word. Returns whether anything does.
    pub(crate) fn distrust_attestations(&mut self) -> bool {
        self.unconfirmed.iter_mut().for_each(|unconfirmed| unconfirmed.deadline = 0);
        !self.unconfirmed.is_empty()
    }
}

impl Guide for GatewayClient {
    async fn find_spends(
        &self,
        nullifiers: &[Nullifier],
        batches: u64,
    ) -> Result<Vec<ProvenExcerpt>, Status> {
        in_time(|| GatewayClient::find_spends(self, nullifiers, batches)).await
    }

    async fn open_leaves(&self, nullifiers: &[Nullifier], batches: u64) -> Result<Leaves, Status> {
        in_time(|| GatewayClient::open_leaves(self, nullifiers, batches)).await
    }
}

/// Asks twice, because a question that meets a hung node moves the next one to another.
async fn in_time<T, F: Future<Output = Result<T, Status>>>(
    ask: impl Fn() -> F,
) -> Result<T, Status> {
    match timeout(OPERATOR_PATIENCE, ask()).await {
        Ok(Ok(answer)) => Ok(answer),
        _ => {
            timeout(OPERATOR_PATIENCE, ask()).await.map_err(|_| Status::unavailable("no answer"))?
        }
    }
}

fn spent_by(excerpts: &[Excerpt]) -> HashSet<Nullifier> {
    let items = excerpts.iter().flat_map(|excerpt| &excerpt.items);
    items.map(|(_, item)| item).flat_map(Item::spent).collect()
}
