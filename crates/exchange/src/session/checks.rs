//! The checks of a chain that need no book: its terms, its first signature and its note. They run
//! in parallel, before the log, and only on the leader.

use std::sync::Arc;
use std::time::Instant;

use futures::future::{Either, Ready, ready};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;
use veil_api::exchange::{Chain, Flaw, Rejection, Request};
use veil_host::Workers;
use veil_monitor::Stage;
use veil_protocol::{Breach, ChainId, Fee, Note, SignedOrder};

use crate::machine::Shared;
use crate::operator::Operator;
use crate::outbox::ReplyTo;
use crate::patience::Patience;
use crate::task::Input;

pub type Checking = Either<Ready<Result<Input, JoinError>>, AbortOnDropHandle<Input>>;

pub struct Checker {
    shared: Arc<Shared>,
    operator: Operator,
    workers: Workers,
    /// One permit for each worker that may check signatures.
    turns: Semaphore,
    patience: Mutex<Patience>,
}

/// A request on its way through the checks.
struct Candidate {
    to: ReplyTo,
    request: Request,
    needs_signature: bool,
    needs_lookup: bool,
    /// The flat fee that its chain is signed for.
    verdict: Result<Fee, Rejection>,
}

impl Checker {
    pub fn new(shared: Arc<Shared>, operator: Operator) -> Arc<Self> {
        // With every core checking, a backlog would starve the engine and so grow further.
        let workers = Workers::new();
        let turns = Semaphore::new(workers.cores().div_ceil(2));
        Arc::new(Self { shared, operator, workers, turns, patience: Mutex::default() })
    }

    pub fn check(self: &Arc<Self>, requests: Vec<(ReplyTo, Request)>) -> Checking {
        let fee = *self.shared.fee.lock();
        let candidate = |(to, request): (ReplyTo, Request)| {
            let (chain, has_new_note) = chain_of(&request).unzip();
            // A requote brings no new note onto the book, so the operator is not asked about it.
            let (needs_signature, needs_lookup) = (chain.is_some(), has_new_note == Some(true));
            Candidate { to, request, needs_signature, needs_lookup, verdict: Ok(fee) }
        };
        let candidates = Vec::from_iter(requests.into_iter().map(candidate));
        if !candidates.iter().any(|it| it.needs_signature) {
            return Either::Left(ready(Ok(input_of(candidates))));
        }
        let checking = self.clone().check_fully(candidates, fee, Instant::now());
        Either::Right(AbortOnDropHandle::new(tokio::spawn(checking)))
    }

    async fn check_fully(
        self: Arc<Self>,
        mut all: Vec<Candidate>,
        fee: Fee,
        since: Instant,
    ) -> Input {
        let (turn, this) = (self.turns.acquire().await, self.clone());
        if self.patience.lock().is_spent(since, Instant::now()) {
            let unchecked = all.iter_mut().filter(|it| it.needs_signature);
            unchecked.for_each(|it| it.verdict = Err(Rejection::Overloaded));
        } else {
            all = self.workers.run(move || this.check_signatures(all, fee)).await;
        }
        drop(turn);

        let ask = |it: &Candidate| {
            let (chain, _) =
                chain_of(&it.request).filter(|_| it.needs_lookup && it.verdict.is_ok())?;
            let note = Note { head: chain.head(0)?, balances: chain.balances };
            Some(Box::pin(self.operator.is_live(note)))
        };
        for (at, live) in Vec::from_iter(all.iter().map(ask)).into_iter().enumerate() {
            let Some(live) = live else { continue };
            match live.await {
                Some(true) => {}
                Some(false) => all[at].verdict = Err(Rejection::NoSuchNote),
                None => all[at].verdict = Err(Rejection::OperatorDown),
            }
        }
        Stage::FirstCheck.record_since(since, all.len());
        input_of(all)
    }

    fn check_signatures(&self, mut all: Vec<Candidate>, fee: Fee) -> Vec<Candidate> {
        let (chains, verdicts): (Vec<_>, Vec<_>) = (all.iter_mut())
            .filter(|it| it.needs_signature)
            .filter_map(|it| Some((chain_of(&it.request)?.0, &mut it.verdict)))
            .unzip();
        let (id, flaws) = (&self.shared.chain, flaws_of(&chains, &self.shared.chain, fee));
        for ((chain, verdict), flaw) in chains.into_iter().zip(verdicts).zip(flaws) {
            if let Some(flaw) = flaw {
                let mut others = self.operator.fees_around(fee).into_iter();
                let signed_for = others.find(|fee| flaws_of(&[chain], id, *fee) == [None]);
                *verdict = signed_for.ok_or(flaw.into());
            }
        }
        all
    }
}

/// The request's chain, and whether its first note need not be that of an open order.
pub fn chain_of(request: &Request) -> Option<(&Chain, bool)> {
    match request {
        Request::Place(placement) => Some((&placement.chain, placement.replaces.is_none())),
        Request::PlaceWith(placement, conditions) => {
            let is_new = placement.replaces.is_none() || conditions.replaced_after.is_some();
            Some((&placement.chain, is_new))
        }
        Request::Renew(renewal) => Some((&renewal.chain, true)),
        _ => None,
    }
}

/// Checks their first signatures together.
fn flaws_of(chains: &[&Chain], id: &ChainId, fee: Fee) -> Vec<Option<Flaw>> {
    let first =
        |chain: &&Chain| chain.check(fee).and_then(|()| chain.signed(0, fee).ok_or(Flaw::Links));
    let firsts = Vec::from_iter(chains.iter().map(first));
    let sound = Vec::from_iter(firsts.iter().flatten());
    let mut signed = SignedOrder::each_is_signed(&sound, id).into_iter();
    let flaw = |first: Result<_, _>| match first {
        Ok(_) => (signed.next() != Some(true)).then_some(Flaw::Invalid(Breach::Unsigned)),
        Err(flaw) => Some(flaw),
    };
    firsts.into_iter().map(flaw).collect()
}

fn input_of(checked: Vec<Candidate>) -> Input {
    Input::requests(checked.into_iter().map(|it| (it.to, it.request, it.verdict)))
}
