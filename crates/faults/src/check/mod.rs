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

use crate::record::{Action, Answer, Asked, FaultKind, Record};

/// What the product promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Crashes never lose a receipt, and whatever gets one can be proven and posted. It is broken if a receipt
    /// is unsigned, or its place in a final batch does not hold its nullifiers, commitments and positions.
    ReceiptsSettle,
    /// A receipt is final in 50 block times. It is broken if its batch is included after its deadline, or is
    /// seen final over 50 block times after the receipt.
    OnTime,
    /// A note is spent once. It is broken if two actions have receipts for one nullifier, or one has a receipt
    /// for an aged note.
    OneReceiptPerNote,
    /// A retry gets the same receipt, after a failover and after settlement. It is broken if two copies of an
    /// action get different receipts, or a receipt and a refusal.
    RetriesAgree,
    /// A refusal is final, and a timeout is never a refusal. It is broken if a trade or withdrawal settles that
    /// has no receipt.
    RefusalsAreFinal,
    /// An unknown can always be resolved. It is broken if an action is never answered.
    UnknownsResolve,
    /// No nullifier settles twice. It is broken if one repeats in the final batches, or repeats an aged one.
    NullifiersSettleOnce,
    /// No batch mints value. It is broken if for some asset, recovered notes, withdrawals and fees exceed
    /// deposits.
    NothingIsMinted,
    /// Settled roots form one chain. It is broken if a batch's number or parent root does not follow the one
    /// before.
    OneChain,
    /// An independent verifier accepts each link. It is broken if a replay of the export, with no key, rejects
    /// a block.
    ProofsVerify,
    /// No reorg reaches a final block. It is broken if a block that any replica called final is not in the
    /// export, or a replica's height goes back.
    FinalIsFinal,
    /// A key and the ledger alone rebuild the funds. It is broken if a balance recovered from a phrase and the
    /// export differs from the model's.
    OwnersRecover,
    /// No fill is lost or doubled, and none follows a cancel that is done. It is broken if a match lacks one
    /// seller and one buyer who agree on it, an order's fills break its size, its price or the log's answer to its
    /// cancel, a fill has another's receipt, an announced fill is gone, or under 20 fills follow the last fault.
    FillsAddUp,
    /// An exchange cannot strand funds. It is broken if an order cannot be placed, cancelled or followed, or
    /// its trader cannot withdraw at the end.
    FundsAreFree,
    /// No fault loses an order, and after a break orders wait for their owners. It is broken if an order that
    /// rested through the storm is gone, is on the book between a power cut and its owner's resume, or
    /// is suspended or off the book at any other time.
    OrdersOutlastFaults,
    /// Every wallet command can be brought to an end. It is broken if one is still unknown after 50 block times
    /// of reruns, or fewer than 20 were done after a kill.
    CommandsEnd,
    /// A command takes effect once, as it reported. It is broken if a ledger account does not hold what the
    /// faucet calls, deposits, withdrawals and exits that were done add up to. `RefusalsAreFinal` and
    /// `OwnersRecover` cover trades.
    AccountsAddUp,
    /// A confirmed order, cancel or revocation holds. It is broken if a taker misses an order that was reported
    /// as resting and that no break has suspended, or takes an order or offer that was refused or ended.
    ReportedOrdersStand,
    /// A request id gives its first outcome for ever. It is broken if a rerun at the end gives another outcome,
    /// order or receipt.
    RequestIdsRepeat,
    /// A wallet shows the truth on any device. It is broken if a last `balance` differs from the export, or
    /// still has funds set aside.
    WalletsShowTheLedger,
    /// It does so while actions are on their way, too. It is broken if a balance, a history or a record of fills
    /// does not add up to the commands that were done, when it says that it is up to date or no fault is on.
    BooksAddUp,
    /// A maker's switches work. It is broken if an order that was sent over 5 s after a switch fired, or after
    /// a cancel's answer, bought from something that was sent before it.
    SwitchesFire,
    /// A maker's feed is a record. It is broken if a bot's feeds skip a number, or lack or repeat one of the
    /// taker's fills.
    FeedsAreWhole,
    /// Posts, logs and disks hold nothing private. It is broken if a swap's amount is in a post, a log or a
    /// data file, or an owner's account is in a post or a log.
    NothingLeaks,
    /// A healthy cluster takes trades, and reopens by itself. It is broken if under 99% of the trades sent
    /// while it is healthy get receipts, or the run has under 50 trades/s or 500 such trades.
    HealthyTradesPass,
    /// Trades are refused when the deadline is in doubt. It is broken if a trade gets a receipt with no
    /// provers, a stalled ledger or no money for posts.
    RefusesInDoubt,
    /// Refusal is quick. It is broken if over 1% of refusals take over 5 s, with no fault but overload.
    RefusalsArePrompt,
    /// An overloaded receipt path lets no queue stand. It is broken if in a burst's second half, over 10% of
    /// the receipts or of the refusals take over 2.5 s.
    NoQueueStands,
    /// It says that it is overloaded. It is broken if over 1% of a burst's refusals give another reason, such
    /// as no quorum.
    OverloadIsNamed,
    /// It goes on giving receipts. It is broken if in a burst's second half, they use under a quarter of what
    /// the path carries.
    CapacityIsUsed,
    /// It recovers by itself. It is broken if over 10% of the trades sent 4 to 10 s after a burst have no
    /// receipt within 2.5 s.
    ServiceReturns,
    /// Each burst is judged. It is broken if another fault hides how a burst ends, so that the four checks
    /// above pass over it.
    BurstsAreJudged,
    /// Queues are bounded. It is broken if a ledger, sequencer, gateway or exchange peaks above 1 GiB.
    MemoryIsBounded,
    /// A replica with any disk rejoins, and an exchange needs none. It is broken if a node panics, stops with no
    /// full disk or does not rejoin in 50 block times, or if a member of an exchange has stored anything.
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
    (Promise::OrdersOutlastFaults, exchange::lost_orders),
    (Promise::CommandsEnd, commands::never_ended),
    (Promise::AccountsAddUp, commands::wrong_accounts),
    (Promise::ReportedOrdersStand, commands::wrong_trades),
    (Promise::RequestIdsRepeat, commands::changed_outcomes),
    (Promise::WalletsShowTheLedger, commands::wrong_views),
    (Promise::BooksAddUp, commands::wrong_glances),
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
            Self::OrdersOutlastFaults => record.vigil.is_some(),
            Self::CommandsEnd
            | Self::AccountsAddUp
            | Self::ReportedOrdersStand
            | Self::RequestIdsRepeat
            | Self::WalletsShowTheLedger => !record.commands.is_empty(),
            Self::BooksAddUp => {
                record.commands.iter().any(|each| matches!(each.asked, Asked::Glance(_)))
            }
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
