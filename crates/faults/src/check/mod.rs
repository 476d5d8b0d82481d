//! Judges a record against each promise. Nothing in this module uses the product's code.

mod chain;
mod commands;
mod congestion;
mod exchange;
mod makers;
mod model;
mod receipts;
mod service;

use std::collections::BTreeMap;
use std::fmt;

use crate::record::{Action, Answer, FaultKind, Record};

/// What the product promises. `docs/spec/checks.md` says where, and how each is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    ReceiptsSettle,
    OnTime,
    OneReceiptPerNote,
    RetriesAgree,
    RefusalsAreFinal,
    UnknownsResolve,
    NullifiersSettleOnce,
    NothingIsMinted,
    OneChain,
    ProofsVerify,
    FinalIsFinal,
    OwnersRecover,
    FillsAddUp,
    FundsAreFree,
    CommandsEnd,
    AccountsAddUp,
    ReportedOrdersStand,
    RequestIdsRepeat,
    WalletsShowTheLedger,
    SwitchesFire,
    FeedsAreWhole,
    NothingLeaks,
    HealthyTradesPass,
    RefusesInDoubt,
    RefusalsArePrompt,
    NoQueueStands,
    OverloadIsNamed,
    CapacityIsUsed,
    ServiceReturns,
    BurstsAreJudged,
    MemoryIsBounded,
    NodesComeBack,
}

/// Gives a line for each breach.
type Check = fn(&Record) -> Vec<String>;

const CHECKS: &[(Promise, Check)] = &[
    (Promise::ReceiptsSettle, receipts::lost),
    (Promise::OnTime, receipts::late),
    (Promise::OneReceiptPerNote, receipts::double_spends),
    (Promise::RetriesAgree, receipts::changed_answers),
    (Promise::RefusalsAreFinal, receipts::settled_unasked),
    (Promise::UnknownsResolve, receipts::unanswered),
    (Promise::NullifiersSettleOnce, chain::repeated_nullifiers),
    (Promise::NothingIsMinted, model::unbacked),
    (Promise::OneChain, chain::broken_links),
    (Promise::ProofsVerify, |record| record.chain.rejected.iter().cloned().collect()),
    (Promise::FinalIsFinal, chain::undone_blocks),
    (Promise::OwnersRecover, model::wrong_balances),
    (Promise::FillsAddUp, exchange::wrong_fills),
    (Promise::FundsAreFree, exchange::stuck_funds),
    (Promise::CommandsEnd, commands::never_ended),
    (Promise::AccountsAddUp, commands::wrong_accounts),
    (Promise::ReportedOrdersStand, commands::wrong_trades),
    (Promise::RequestIdsRepeat, commands::changed_outcomes),
    (Promise::WalletsShowTheLedger, commands::wrong_views),
    (Promise::SwitchesFire, makers::fills_after_switches),
    (Promise::FeedsAreWhole, makers::wrong_feeds),
    (Promise::NothingLeaks, |record| record.leaks.clone()),
    (Promise::HealthyTradesPass, service::needless_refusals),
    (Promise::RefusesInDoubt, service::rash_receipts),
    (Promise::RefusalsArePrompt, service::slow_refusals),
    (Promise::NoQueueStands, congestion::standing_queues),
    (Promise::OverloadIsNamed, congestion::misnamed_refusals),
    (Promise::CapacityIsUsed, congestion::wasted_capacity),
    (Promise::ServiceReturns, congestion::slow_returns),
    (Promise::BurstsAreJudged, congestion::unjudged_bursts),
    (Promise::MemoryIsBounded, service::swollen_nodes),
    (Promise::NodesComeBack, service::troubled_nodes),
];

/// The outcome of every check, and a few figures that show how close it was.
#[derive(Clone, Debug)]
pub struct Verdict {
    /// The breaches of each promise that was broken.
    pub broken: BTreeMap<Promise, Vec<String>>,
    pub receipts: usize,
    pub refusals: usize,
    /// Trades sent to a healthy cluster: those that got receipts, and all.
    pub healthy: (usize, usize),
    /// The longest time from a receipt to its being final, in block times.
    pub slowest_blocks: f64,
}

impl Promise {
    pub fn all() -> impl Iterator<Item = Self> {
        CHECKS.iter().copied().map(|(promise, _)| promise)
    }

    /// Whether the record has what it takes to see this promise broken.
    pub fn is_observed_in(self, record: &Record) -> bool {
        match self {
            Self::RetriesAgree => {
                record.requests.iter().any(|each| matches!(each.action, Action::Probe(_)))
            }
            Self::FillsAddUp | Self::FundsAreFree => !record.orders.is_empty(),
            Self::CommandsEnd
            | Self::AccountsAddUp
            | Self::ReportedOrdersStand
            | Self::RequestIdsRepeat
            | Self::WalletsShowTheLedger => !record.commands.is_empty(),
            Self::SwitchesFire | Self::FeedsAreWhole => !record.making.is_empty(),
            Self::FinalIsFinal => !record.sightings.is_empty(),
            Self::RefusesInDoubt => {
                record.faults.iter().any(|fault| fault.kind == FaultKind::Closed)
            }
            Self::NoQueueStands
            | Self::OverloadIsNamed
            | Self::CapacityIsUsed
            | Self::ServiceReturns => congestion::bursts(record).next().is_some(),
            Self::BurstsAreJudged => record.faults.iter().any(|fault| fault.capacity.is_some()),
            Self::MemoryIsBounded | Self::NodesComeBack => !record.nodes.is_empty(),
            _ => true,
        }
    }
}

pub fn check(record: &Record) -> Verdict {
    let results = CHECKS.iter().copied().map(|(promise, check)| (promise, check(record)));
    let refused = record.requests.iter().filter(|each| matches!(each.answer, Answer::Refused(_)));
    let slowest_ms = receipts::waits_ms(record).filter_map(|(_, wait)| wait).max().unwrap_or(0);
    Verdict {
        broken: results.filter(|(_, breaches)| !breaches.is_empty()).collect(),
        receipts: record.receipts().count(),
        refusals: refused.count(),
        healthy: service::healthy_counts(record),
        slowest_blocks: slowest_ms as f64 / record.block_ms as f64,
    }
}

/// One line, which names the first breach of each broken promise.
impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { broken, receipts, refusals, healthy: (passed, sent), slowest_blocks } = self;
        write!(f, "{receipts} receipts, {refusals} refusals, {passed} of {sent} when healthy, ")?;
        write!(f, "slowest {slowest_blocks:.1} blocks")?;
        broken.iter().try_for_each(|(promise, breaches)| {
            write!(f, "; BROKEN {promise:?} ({}): {}", breaches.len(), breaches[0])
        })
    }
}
