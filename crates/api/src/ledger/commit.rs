//! Sending transactions, and seeing them through reorgs, failovers and a full pool.

use std::collections::HashSet;
use std::error::Error as _;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use futures::TryFutureExt;
use tonic::{Response, Status};
use veil_chain::{Call, Hash, Refusal, Transaction, encode};
use veil_protocol::{Asset, Height, SigningKey};

use super::{
    LedgerClient, LedgerError, Progress, REQUEST_ITEMS_MAX, SUBMIT_BYTES_MAX, Sent, Stub, decode,
    one_each, proto,
};

/// Every copy of a write goes into the ledger's log. Over slow links between the replicas, copies of a
/// larger one would cause the very silence that sets off more.
const HEDGED_BYTES_MAX: usize = 2048;

/// How long [`LedgerClient::commit`] waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Until {
    /// In a block. A reorg after the call has returned can still drop the transaction.
    Included,
    Final,
}

impl LedgerClient {
    /// Sends any number of transactions and waits until each is in a block or refused, sending
    /// again whatever is lost on the way. Returns the height or the refusal of each.
    ///
    /// [`Refusal::NonceUsed`] means here that the transaction is in no block, and never will be.
    ///
    /// One account's transactions must be listed in nonce order. Waits for as long as the ledger is
    /// stalled. After an error, calling again with the same list is safe and resumes the wait.
    pub async fn commit(
        &self,
        transactions: &[Transaction],
        until: Until,
    ) -> Result<Vec<Result<Height, Refusal>>, LedgerError> {
        self.commit_reporting(transactions, until, |_| ()).await
    }

    /// [`commit`](Self::commit), calling `report` with everyone's progress after each block.
    pub async fn commit_reporting(
        &self,
        transactions: &[Transaction],
        until: Until,
        mut report: impl FnMut(&[Progress]),
    ) -> Result<Vec<Result<Height, Refusal>>, LedgerError> {
        let mut flight =
            Flight { transactions, progress: vec![Progress::Unknown; transactions.len()] };
        let mut status = self.status().await?;
        let first_head = status.head.height;
        loop {
            let lost = flight.select(|progress| *progress == Progress::Unknown);
            let sending = flight.pick(&lost);
            let answers = self.submit(&sending).await?;
            // An earlier call may have sent them, at any time.
            flight.update(&lost, self.confirm(&sending, answers, 0).await?);
            if let Some(outcomes) = flight.outcomes(until) {
                return Ok(outcomes);
            }
            report(&flight.progress);

            let reorgs = status.reorgs;
            status = self.next_status(&status).await?;
            if status.reorgs != reorgs {
                flight.doubt_refused_pieces();
            }
            let open = flight.select(|progress| {
                matches!(progress, Progress::Pending | Progress::Included { .. })
            });
            let waiting = flight.pick(&open);
            let answers =
                self.progress(&Vec::from_iter(waiting.iter().map(Transaction::id))).await?;
            flight.update(&open, self.confirm(&waiting, answers, first_head).await?);
        }
    }

    /// A replica forgets old transactions, and then takes them for unknown, or their nonces for used by
    /// others. So this traces each such answer. None of the `sent` was final when the head was at `head`.
    async fn confirm(
        &self,
        sent: &[Transaction],
        mut answers: Vec<Progress>,
        head: Height,
    ) -> Result<Vec<Progress>, LedgerError> {
        let is_doubtful = |(sent, answer): &(&Transaction, &mut Progress)| {
            matches!(answer, Progress::Unknown | Progress::Refused(Refusal::NonceUsed { .. }))
                && sent.piece().is_none()
        };
        let doubtful = Vec::from_iter(sent.iter().zip(&mut answers).filter(is_doubtful));
        let traces = self.trace(doubtful.iter().map(|(it, _)| Sent::new(it, head)).collect());
        for ((_, answer), trace) in doubtful.into_iter().zip(traces.await?) {
            match trace {
                // Its nonce is not final, so it is sent again.
                Some(Progress::Refused(_)) => *answer = Progress::Unknown,
                Some(progress) => *answer = progress,
                None => {}
            }
        }
        Ok(answers)
    }

    /// The nonce of a new account's first transaction, which is zero until the ledger has a floor (rule T7).
    pub async fn first_nonce(&self) -> Result<u64, LedgerError> {
        Ok(self.account(&SigningKey::from_bytes(&rand::random()).public()).await?.next_nonce)
    }

    /// Commits `call` until it is final, from a fresh account that the faucet funds. So it says
    /// nothing about who sent it.
    pub async fn commit_anonymously(
        &self,
        call: Call,
    ) -> Result<Result<Height, Refusal>, LedgerError> {
        self.commit_from_faucet(Vec::new(), call).await
    }

    /// [`Self::commit_anonymously`], for a call that needs these `funds` beside its gas.
    pub async fn commit_from_faucet(
        &self,
        funds: Vec<(Asset, u64)>,
        call: Call,
    ) -> Result<Result<Height, Refusal>, LedgerError> {
        let chain = *self.status().await?.charter.chain();
        loop {
            let (key, nonce) = (SigningKey::from_bytes(&rand::random()), self.first_nonce().await?);
            let transactions = [(nonce, Call::Faucet(funds.clone())), (nonce + 1, call.clone())]
                .map(|(nonce, call)| Transaction::sign(&key, &chain, nonce, call));
            let outcomes = self.commit(&transactions, Until::Final).await?;
            match outcomes.into_iter().try_fold(0, |_, outcome| outcome) {
                // Nobody else has the key, so a floor has ended the call.
                Err(refusal) if !refusal.is_lasting() => {}
                outcome => return Ok(outcome),
            }
        }
    }

    /// Hands transactions to the ledger once, in order, without waiting for a block. Safe to repeat.
    ///
    /// Once the ledger's pool is full, the rest are not sent and are reported as [`Refusal::Busy`].
    pub async fn submit(&self, transactions: &[Transaction]) -> Result<Vec<Progress>, LedgerError> {
        let busy = Progress::Refused(Refusal::Busy);
        let mut progress = Vec::with_capacity(transactions.len());
        while let Some(next) = transactions.get(progress.len()) {
            let sending = one_request(&transactions[progress.len()..]);
            if sending.is_empty() {
                let limit = self.status().await?.settings.limits.max_post_bytes;
                progress.push(Progress::Refused(Refusal::TooLarge { bytes: next.size(), limit }));
                continue;
            }
            let request = &proto::SubmitRequest { transactions: encode(&sending).into() };
            let (attempts, has_missed_one) = (AtomicUsize::new(0), AtomicBool::new(false));
            let hedges = self.hedges && request.transactions.len() <= HEDGED_BYTES_MAX;
            let client = Self { hedges, ..self.clone() };
            let reply = client.call_one(|mut stub| {
                let attempt = attempts.fetch_add(1, Relaxed);
                let is_barred =
                    attempt >= self.replicas.positions().len() && has_missed_one.load(Relaxed);
                let is_copy = attempt > 0 && request.transactions.len() > HEDGED_BYTES_MAX;
                let request = self.detour.request(request.clone(), is_barred);
                async move {
                    if is_copy && let Some(taken) = already_taken(&mut stub, sending).await? {
                        return Ok(taken);
                    }
                    stub.submit(request).await
                }
                .inspect_err(|status| {
                    _ = has_missed_one.fetch_or(status.source().is_some(), Relaxed)
                })
            });
            let answers = one_each(decode(&reply.await?.progress)?, sending.len())?;
            let full = answers.contains(&busy);
            progress.extend(answers);
            if full {
                progress.resize(transactions.len(), busy.clone());
            }
        }
        Ok(progress)
    }

    /// How far each of these transactions has come.
    pub async fn progress(&self, ids: &[Hash]) -> Result<Vec<Progress>, LedgerError> {
        let mut progress = Vec::with_capacity(ids.len());
        for asked in ids.chunks(REQUEST_ITEMS_MAX) {
            let request = &proto::ProgressRequest { ids: encode(&asked).into() };
            let reply =
                self.call(|mut stub| async move { stub.get_progress(request.clone()).await });
            progress.extend(one_each(decode(&reply.await?.progress)?, asked.len())?);
        }
        Ok(progress)
    }
}

/// A write whose answer was lost may still be in the log, and on a slow link a second copy there would
/// cost the leader its lease, and so bring a third.
async fn already_taken(
    stub: &mut Stub,
    sent: &[Transaction],
) -> Result<Option<Response<proto::ProgressReply>>, Status> {
    let ids = encode(&Vec::from_iter(sent.iter().map(Transaction::id))).into();
    let reply = stub.get_progress(proto::ProgressRequest { ids }).await?;
    let is_taken = |it: &Progress| matches!(it, Progress::Pending | Progress::Included { .. });
    let answers = decode::<Vec<Progress>>(&reply.get_ref().progress);
    Ok(answers.is_ok_and(|answers| answers.iter().all(is_taken)).then_some(reply))
}

/// As many of the first transactions as fit in a request.
fn one_request(transactions: &[Transaction]) -> &[Transaction] {
    let mut bytes = 0;
    let fitting = transactions.iter().take(REQUEST_ITEMS_MAX).take_while(|transaction| {
        bytes += transaction.size();
        bytes <= SUBMIT_BYTES_MAX as u64
    });
    &transactions[..fitting.count()]
}

/// A list on its way. [`Progress::Unknown`] marks what has to be sent.
struct Flight<'a> {
    transactions: &'a [Transaction],
    progress: Vec<Progress>,
}

impl Flight<'_> {
    fn pick(&self, positions: &[usize]) -> Vec<Transaction> {
        positions.iter().map(|&at| self.transactions[at].clone()).collect()
    }

    fn select(&self, wanted: impl Fn(&Progress) -> bool) -> Vec<usize> {
        (0..self.progress.len()).filter(|&at| wanted(&self.progress[at])).collect()
    }

    /// Records answers, and marks for sending again those whose refusal will pass: the pool was
    /// full, or the account's previous transaction, which is in this list too, was lost.
    fn update(&mut self, positions: &[usize], answers: Vec<Progress>) {
        for (&at, answer) in positions.iter().zip(answers) {
            self.progress[at] = answer;
        }
        let mut alive = HashSet::new();
        for (transaction, progress) in self.transactions.iter().zip(&mut self.progress) {
            let sender = transaction.sender();
            let passing = match progress {
                Progress::Refused(Refusal::Busy) => true,
                Progress::Refused(Refusal::NonceAhead { .. }) => {
                    alive.contains(&(sender, transaction.nonce().wrapping_sub(1)))
                }
                _ => false,
            };
            if passing {
                *progress = Progress::Unknown;
            }
            if !matches!(progress, Progress::Refused(_)) {
                alive.insert((sender, transaction.nonce()));
            }
        }
    }

    /// A piece is refused for what the chain has already, which a reorg can take away. Later
    /// pieces would then wait for it for ever.
    fn doubt_refused_pieces(&mut self) {
        for (transaction, progress) in self.transactions.iter().zip(&mut self.progress) {
            if transaction.piece().is_some() && matches!(progress, Progress::Refused(_)) {
                *progress = Progress::Unknown;
            }
        }
    }

    fn outcomes(&self, until: Until) -> Option<Vec<Result<Height, Refusal>>> {
        let outcome = |progress: &Progress| match progress {
            Progress::Final { height } => Some(Ok(*height)),
            Progress::Included { height } if until == Until::Included => Some(Ok(*height)),
            Progress::Refused(refusal) => Some(Err(refusal.clone())),
            _ => None,
        };
        self.progress.iter().map(outcome).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use parking_lot::Mutex;
    use tonic::codegen::http::{HeaderMap, Uri};
    use tonic::service::Routes;
    use veil_protocol::ChainId;
    use veil_rpc::{Authority, Role};

    use super::super::PASS_ON_HEADER;
    use super::*;

    /// The calls for a faucet of so many `assets`, to a replica that fails two and rejects the third.
    async fn calls(assets: usize) -> Vec<String> {
        let (dir, authority) =
            (tempfile::tempdir().unwrap(), Authority::from_seed(&[9; 32]).unwrap());
        let identity = authority.issue(Role::Ledger, "ledger", dir.path()).unwrap();
        let listener = veil_rpc::bind(([127, 0, 0, 1], 0).into()).await.unwrap();
        let url = authority.url(Role::Ledger, listener.local_addr().unwrap()).unwrap();
        let calls = Arc::new(Mutex::new(Vec::new()));
        let noted = calls.clone();
        let answer = move |uri: Uri, headers: HeaderMap| {
            let detour = if headers.contains_key(PASS_ON_HEADER) { " by a detour" } else { "" };
            let mut calls = noted.lock();
            let method = uri.path().strip_prefix("/veil.v1.ledger.Ledger/");
            calls.extend(method.map(|method| format!("{method}{detour}")));
            let fail = if calls.len() < 3 { Status::unavailable } else { Status::invalid_argument };
            std::future::ready(fail("no").into_http::<String>())
        };
        let routes = Routes::default().into_axum_router().fallback(answer).into();

        let (key, call) =
            (SigningKey::from_bytes(&[1; 32]), Call::Faucet(vec![(Asset::FEE, 1); assets]));
        let write = [Transaction::sign(&key, &ChainId([0; 32]), 0, call)];
        let client = LedgerClient::new(&[url], Some(&identity)).unwrap();
        tokio::select! {
            ended = veil_rpc::serve_on(listener, &identity, routes, Default::default()) => panic!("{ended:?}"),
            answer = client.submit(&write) => assert!(matches!(answer, Err(LedgerError::Rejected(_)))),
        }
        calls.lock().clone()
    }

    #[tokio::test]
    async fn a_write_that_a_replica_fails_takes_no_detour_and_a_large_one_is_not_sent_again_blindly()
     {
        assert_eq!(calls(1).await, ["Submit"; 3]);
        assert_eq!(calls(1000).await, ["Submit", "GetProgress", "GetProgress"]);
    }
}
