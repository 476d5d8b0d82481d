//! What sessions and chores hand to the leader.

use std::sync::Arc;
use std::time::Instant;

use tokio::sync::{mpsc, oneshot};
use veil_api::exchange::{
    Chain, Conditions, LeaseId, LeaseStep, Market, OrderId, Placement, Rejection, Request,
    RuleChange, Rules,
};
use veil_protocol::{Fee, PublicKey};

use crate::engine::{Command, OrderKey, Step};
use crate::outbox::{Outbox, ReplyTo};

/// The way in to a member while it leads. It closes when that ends.
#[derive(Clone)]
pub struct Lead {
    pub term: u64,
    pub inputs: mpsc::Sender<Input>,
    /// The leader empties this one first.
    pub ahead: mpsc::Sender<Input>,
}

pub enum Input {
    SignedIn {
        trader: PublicKey,
        former: Vec<PublicKey>,
        outbox: Arc<Outbox>,
    },
    SignedOut {
        trader: PublicKey,
        stream: u64,
    },
    /// They go into one entry of the log, and have been ready for it since then.
    Requests(Vec<(ReplyTo, Task)>, Instant),
    /// Nobody waits for its result.
    Command(Command),
    ChangeRules(RuleChange, oneshot::Sender<Rules>),
}

/// A request that has been through its checks.
pub enum Task {
    Step(Step),
    Change(Command),
    Read(Query),
}

/// Answered once all that was asked before it has taken effect.
pub enum Query {
    Order(OrderId),
    /// A placement that failed its checks. That does not count against a repeat, whose note may
    /// have been spent by its own fill.
    PlacedOr(OrderId, Rejection),
    /// Likewise for a renewal.
    RenewedOr(OrderId, Box<Chain>, Rejection),
    Orders {
        ended: bool,
        from: OrderId,
    },
    Fills {
        order: OrderId,
        from: u32,
    },
    FillTimes {
        order: OrderId,
        from: u32,
    },
    Prices(Market),
    Markets {
        after: Option<Market>,
    },
    Watch(Market),
    Traded {
        from: OrderId,
    },
    Rules(Market),
    LinksLeft(OrderId),
    NextLink(OrderId),
}

impl Input {
    /// Each comes with the flat fee that its chain, if it has one, is signed for.
    pub fn requests(
        checked: impl Iterator<Item = (ReplyTo, Request, Result<Fee, Rejection>)>,
    ) -> Self {
        let task = |(to, request, verdict): (ReplyTo, _, _)| {
            let task = Task::new(to.trader, request, verdict);
            (to, task)
        };
        Self::Requests(checked.map(task).collect(), Instant::now())
    }
}

impl Task {
    fn new(trader: PublicKey, request: Request, verdict: Result<Fee, Rejection>) -> Self {
        let place = |placement: Box<Placement>, conditions| match verdict.clone() {
            Ok(fee) => Self::Step(Step::Place(placement, conditions, fee)),
            Err(rejection) => Self::Read(Query::PlacedOr(placement.id, rejection)),
        };
        match request {
            Request::Place(placement) => place(placement, Conditions::default()),
            Request::PlaceWith(placement, conditions) => place(placement, conditions),
            Request::Renew(renewal) => match verdict {
                Ok(fee) => Self::Step(Step::Renew(renewal, fee)),
                Err(rejection) => {
                    Self::Read(Query::RenewedOr(renewal.id, renewal.chain.into(), rejection))
                }
            },
            Request::Reprice(repricing) => Self::Step(Step::Reprice(repricing)),
            Request::RepriceWhole(repricing) => Self::Step(Step::RepriceWhole(repricing)),
            Request::Cancel(id) => Self::Change(Command::Cancel(OrderKey { trader, id })),
            Request::Resolve(id) => Self::Change(Command::Resolve(OrderKey { trader, id })),
            Request::Pause(id) => Self::Change(Command::Pause(OrderKey { trader, id })),
            Request::Resume(id) => Self::Change(Command::Resume(OrderKey { trader, id })),
            Request::CancelAll(market) => Self::Change(Command::CancelAll { trader, market }),
            Request::CancelAfter(ms) => Self::Change(Command::CancelAfter { trader, ms }),
            Request::CancelAfterOn { timer, ms } => {
                Self::Change(Command::CancelAfterOn { trader, timer, ms })
            }
            Request::CancelOnDisconnect(step) => {
                let id = match step {
                    LeaseStep::Open => LeaseId(rand::random_range(1..=u64::MAX)),
                    LeaseStep::End(id) | LeaseStep::Renew { id, .. } | LeaseStep::Cover(id, _) => {
                        id
                    }
                };
                Self::Change(Command::Lease { trader, id, step })
            }
            Request::Traded { from } => Self::Read(Query::Traded { from }),
            Request::Rules(market) => Self::Read(Query::Rules(market)),
            Request::LinksLeft(id) => Self::Read(Query::LinksLeft(id)),
            Request::NextLink(id) => Self::Read(Query::NextLink(id)),
            Request::Batch(_) => unreachable!("a session takes each batch apart"),
            Request::Order(id) => Self::Read(Query::Order(id)),
            Request::Orders { ended, from } => Self::Read(Query::Orders { ended, from }),
            Request::Fills { order, from } => Self::Read(Query::Fills { order, from }),
            Request::FillTimes { order, from } => Self::Read(Query::FillTimes { order, from }),
            Request::Prices(market) => Self::Read(Query::Prices(market)),
            Request::Markets { after } => Self::Read(Query::Markets { after }),
            Request::Watch(market) => Self::Read(Query::Watch(market)),
        }
    }
}
