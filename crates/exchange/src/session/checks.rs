//! The checks of a chain that need no book: its terms, its first signature and its note. They run
//! in parallel, before the log, and only on the leader.

use std::sync::Arc;

use tokio::sync::Semaphore;
use veil_api::exchange::{
    Chain, Conditions, Flaw, LeaseId, LeaseStep, Placement, Rejection, Request,
};
use veil_protocol::{Breach, ChainId, Fee, Note, SignedOrder};

use crate::engine::{Command, OrderKey};
use crate::machine::Shared;
use crate::operator::Operator;
use crate::outbox::ReplyTo;
use crate::task::{Input, Query, Task};

#[derive(Clone)]
pub struct Checker {
    shared: Arc<Shared>,
    operator: Operator,
    /// One permit for each thread that may check signatures.
    threads: Arc<Semaphore>,
}

impl Checker {
    pub fn new(shared: Arc<Shared>, operator: Operator) -> Self {
        // With every thread checking, a backlog would starve the engine and so grow further.
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self { shared, operator, threads: Semaphore::new(cores.div_ceil(2)).into() }
    }

    pub async fn check(self, requests: Vec<(ReplyTo, Request)>) -> Input {
        let any_signed = requests.iter().any(|(_, request)| chain_of(request).is_some());
        // In place, because handing one signature to another thread and back costs as much again.
        let turn = if any_signed { self.threads.acquire().await.ok() } else { None };
        let fee = *self.shared.fee.lock();
        let is_stale = requests.first().is_some_and(|(to, _)| to.has_waited_too_long());
        let chains = requests.iter().map(|(_, request)| chain_of(request));
        let notes = match is_stale {
            true => {
                chains.map(|chain| chain.map_or(Ok(None), |_| Err(Rejection::Overloaded))).collect()
            }
            false => notes_to_look_up(&Vec::from_iter(chains), &self.shared.chain, fee),
        };
        let with_its_fee = |((to, request), note): ((ReplyTo, Request), Result<_, _>)| {
            let under = |fee| {
                Some((
                    notes_to_look_up(&[chain_of(&request)], &self.shared.chain, fee).pop()?.ok()?,
                    fee,
                ))
            };
            let others =
                matches!(note, Err(Rejection::Flawed(_))).then(|| self.operator.fees_around(fee));
            let (note, fee) = others
                .into_iter()
                .flatten()
                .find_map(under)
                .map_or((note, fee), |(note, fee)| (Ok(note), fee));
            (to, request, note, fee)
        };
        let sound: Vec<_> = requests.into_iter().zip(notes).map(with_its_fee).collect();
        drop(turn);
        let tasks = sound.into_iter().map(async |(mut reply_to, request, note, fee)| {
            let checked = match note {
                Ok(Some(_)) if reply_to.outbox.lookup_allowance.spend() => Ok(()),
                Ok(Some(note)) => match self.operator.is_live(note).await {
                    Some(live) => live.then_some(()).ok_or(Rejection::NoSuchNote),
                    None => Err(Rejection::OperatorDown),
                },
                other => other.map(drop),
            };
            reply_to.start_waiting();
            let task = task_for(&reply_to, request, checked, fee);
            (reply_to, task)
        });
        Input::Requests(futures::future::join_all(tasks).await)
    }
}

/// The request's chain, and whether its first note must be that of an open order.
pub fn chain_of(request: &Request) -> Option<(&Chain, bool)> {
    match request {
        Request::Place(placement) => Some((&placement.chain, placement.replaces.is_some())),
        Request::PlaceWith(placement, conditions) => {
            let same_note = placement.replaces.is_some() && conditions.replaced_after.is_none();
            Some((&placement.chain, same_note))
        }
        Request::Renew(renewal) => Some((&renewal.chain, false)),
        _ => None,
    }
}

/// Checks their first signatures together. A requote brings no new note onto the book, so the
/// operator is not asked about it.
fn notes_to_look_up(
    chains: &[Option<(&Chain, bool)>],
    id: &ChainId,
    fee: Fee,
) -> Vec<Result<Option<Note>, Rejection>> {
    let first =
        |chain: &Chain| chain.check(fee).and_then(|()| chain.signed(0, fee).ok_or(Flaw::Links));
    let firsts: Vec<_> = chains.iter().map(|it| it.map(|(chain, _)| first(chain))).collect();
    let mut signed =
        SignedOrder::each_is_signed(&Vec::from_iter(firsts.iter().flatten().flatten()), id)
            .into_iter();
    let note = |(chain, first): (&Option<(&Chain, bool)>, Option<Result<SignedOrder, _>>)| {
        let Some(((chain, is_on_book), first)) = chain.zip(first) else { return Ok(None) };
        let head = first?.order.head;
        if signed.next() != Some(true) {
            return Err(Rejection::from(Flaw::Invalid(Breach::Unsigned)));
        }
        Ok((!is_on_book).then_some(Note { head, balances: chain.balances }))
    };
    chains.iter().zip(firsts).map(note).collect()
}

pub fn task_for(to: &ReplyTo, request: Request, checked: Result<(), Rejection>, fee: Fee) -> Task {
    let trader = to.trader;
    let leased = |command| match to.lease {
        Some(lease) => Task::Change(Command::Under { trader, lease, command: Box::new(command) }),
        None => Task::Change(command),
    };
    let place = |placement: Box<Placement>, conditions| match checked.clone() {
        Ok(()) => leased(Command::Place { trader, placement, conditions, fee }),
        Err(rejection) => Task::Read(Query::PlacedOr(placement.id, rejection)),
    };
    match request {
        Request::Place(placement) => place(placement, Conditions::default()),
        Request::PlaceWith(placement, conditions) => place(placement, conditions),
        Request::Renew(renewal) => match checked {
            Ok(()) => leased(Command::Renew { trader, renewal, fee }),
            Err(rejection) => {
                Task::Read(Query::RenewedOr(renewal.id, renewal.chain.into(), rejection))
            }
        },
        Request::Reprice(repricing) => leased(Command::Reprice { trader, repricing }),
        Request::Cancel(id) => Task::Change(Command::Cancel(OrderKey { trader, id })),
        Request::Resolve(id) => Task::Change(Command::Resolve(OrderKey { trader, id })),
        Request::CancelAll(market) => Task::Change(Command::CancelAll { trader, market }),
        Request::CancelAfter(ms) => Task::Change(Command::CancelAfter { trader, ms }),
        Request::CancelAfterOn { timer, ms } => {
            Task::Change(Command::CancelAfterOn { trader, timer, ms })
        }
        Request::CancelOnDisconnect(step) => {
            let id = match step {
                LeaseStep::Open => LeaseId(rand::random_range(1..=u64::MAX)),
                LeaseStep::End(id) | LeaseStep::Renew { id, .. } | LeaseStep::Cover(id, _) => id,
            };
            Task::Change(Command::Lease { trader, id, step })
        }
        Request::Traded { from } => Task::Read(Query::Traded { from }),
        Request::Rules(market) => Task::Read(Query::Rules(market)),
        Request::Batch(_) => unreachable!("a session takes each batch apart"),
        Request::Order(id) => Task::Read(Query::Order(id)),
        Request::Orders { ended, from } => Task::Read(Query::Orders { ended, from }),
        Request::Fills { order, from } => Task::Read(Query::Fills { order, from }),
        Request::Prices(market) => Task::Read(Query::Prices(market)),
        Request::Markets { after } => Task::Read(Query::Markets { after }),
        Request::Watch(market) => Task::Read(Query::Watch(market)),
    }
}
