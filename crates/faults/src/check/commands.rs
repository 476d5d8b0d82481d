//! Whether each wallet command took effect exactly as it reported, once.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;

use super::service::faults_at;
use crate::record::{
    Asked, Asset, Command, FEE_ASSET, Funds, Intent, Outcome, Owner, Printed, Record, View,
};

/// With fewer, the run says too little about interrupted commands.
const KILLED_AND_DONE_MIN: usize = 20;

type Sums = BTreeMap<(Owner, Asset), i128>;

impl Command {
    /// What it did to holdings in the rollup, if it was done.
    fn changes(&self) -> Vec<((Owner, Asset), i128)> {
        match (&self.asked, self.intent().filter(|_| !self.printed.receipts.is_empty())) {
            (Asked::Deposit(funds), _) => {
                funds.iter().map(|it| ((self.owner, it.asset), it.amount.into())).collect()
            }
            (_, Some(Intent::Withdrawal(it))) => {
                vec![((it.owner, it.asset), -i128::from(it.amount))]
            }
            (_, Some(Intent::Swap([maker, taker]) | Intent::Fill([maker, taker]))) => {
                [(maker, taker), (taker, maker)]
                    .into_iter()
                    .flat_map(|(from, to)| {
                        let amount = i128::from(from.amount);
                        [((from.owner, from.asset), -amount), ((to.owner, from.asset), amount)]
                    })
                    .collect()
            }
            (_, None) => Vec::new(),
        }
    }

    fn is_done(&self) -> bool {
        self.printed.outcome == Outcome::Done
    }

    fn breach(&self, what: &str) -> String {
        format!("`{}` of trader {} {what}", self.line, self.owner)
    }
}

/// The owners whose forced exit was reported as finished.
pub(super) fn leavers(record: &Record) -> HashSet<Owner> {
    let exits = record.commands.iter().filter(|command| matches!(command.asked, Asked::Exit));
    exits.filter(|exit| exit.is_done()).map(|exit| exit.owner).collect()
}

pub(super) fn never_ended(record: &Record) -> Vec<String> {
    let is_stuck = |command: &&Command| match command.asked {
        Asked::Look | Asked::Glance(_) | Asked::LastBalance | Asked::ShowOrder => {
            !command.is_done()
        }
        _ => command.printed.outcome == Outcome::Unknown,
    };
    let stuck = record.commands.iter().filter(is_stuck);
    let stuck =
        stuck.map(|command| command.breach(&format!("never ended: {:?}", command.printed.message)));
    let survived = record.commands.iter().filter(|each| each.kills > 0 && each.is_done()).count();
    let too_few = (!record.commands.is_empty() && survived < KILLED_AND_DONE_MIN)
        .then(|| format!("only {survived} commands were done after a kill"));
    stuck.chain(too_few).collect()
}

/// Each owner's accounts hold what the commands that were done add up to, so none ran twice, none was
/// lost, and none that was refused ran later.
pub(super) fn wrong_accounts(record: &Record) -> Vec<String> {
    let (mut expected, leavers) = (BTreeMap::new(), leavers(record));
    for command in record.commands.iter().filter(|command| command.is_done()) {
        let (funds, sign): (&[Funds], i128) = match &command.asked {
            Asked::Faucet(funds) => (funds, 1),
            Asked::Deposit(funds) if !leavers.contains(&command.owner) => (funds, -1),
            Asked::Withdraw(funds) => (std::slice::from_ref(funds), 1),
            Asked::Transfer { funds, to } => {
                *expected.entry((*to, funds.asset)).or_insert(0) += i128::from(funds.amount);
                (std::slice::from_ref(funds), -1)
            }
            _ => continue,
        };
        for &Funds { asset, amount } in funds {
            *expected.entry((command.owner, asset)).or_insert(0) += sign * i128::from(amount);
        }
    }
    let breach = |(holding @ (owner, asset), due): ((Owner, Asset), i128)| {
        let held = record.chain.accounts.get(&holding).copied().unwrap_or(0);
        (held != due).then(|| {
            format!("the accounts of trader {owner} hold {held} of asset {asset}, not {due}")
        })
    };
    expected.into_iter().filter_map(breach).collect()
}

/// An order or offer can be taken from when it is reported until it is reported ended, and at no other time.
pub(super) fn wrong_trades(record: &Record) -> Vec<String> {
    let span = record.vigil.and_then(|vigil| vigil.majority_lost_ms.zip(vigil.resumed_ms));
    let suspension = span.map_or(0..0, |(from, to)| from..to);
    let mut standing = Standing { suspension, ..Standing::default() };
    record
        .commands
        .iter()
        .filter_map(|command| Some(command.breach(standing.follow(command)?)))
        .collect()
}

/// What each owner has out, by the reports so far.
#[derive(Default)]
struct Standing {
    offers: HashSet<Owner>,
    /// How much of the order has filled.
    orders: HashMap<Owner, u64>,
    /// When each owner's latest order was sent.
    rested_ms: HashMap<Owner, u64>,
    /// When a break of the sequencers may have kept orders off the book.
    suspension: Range<u64>,
}

impl Standing {
    /// Takes in a command, and says what was wrong with its report.
    fn follow(&mut self, command: &Command) -> Option<&'static str> {
        let (owner, Printed { filled, receipts, ended_orders, .. }) =
            (command.owner, &command.printed);
        if *ended_orders {
            self.orders.remove(&owner);
        }
        if !command.is_done() {
            return None;
        }
        // No customer resumes an order.
        let may_be_suspended = |maker| {
            self.rested_ms.get(&maker).is_some_and(|rested| *rested < self.suspension.end)
                && self.suspension.start < command.ended_ms
        };
        let is_excused =
            matches!(command.asked, Asked::Take { maker, .. } if may_be_suspended(maker));
        if matches!(command.asked, Asked::Rest { .. } | Asked::Replace { .. } | Asked::RacedReplace)
        {
            self.rested_ms.insert(owner, command.sent_ms);
        }
        match command.asked {
            Asked::Offer => drop(self.offers.insert(owner)),
            Asked::Revoke => drop(self.offers.remove(&owner)),
            Asked::Rest { .. } | Asked::Replace { .. } => {
                self.orders.insert(owner, 0);
                return (*filled > 0).then_some("traded with nobody");
            }
            Asked::RacedReplace => drop(self.orders.insert(owner, 0)),
            Asked::Take { races: true, .. } => {}
            Asked::Cancel => drop(self.orders.remove(&owner)),
            Asked::RevokeAll => drop((self.offers.remove(&owner), self.orders.remove(&owner))),
            Asked::Accept([maker, _]) if !self.offers.remove(&maker.owner) => {
                return Some("took an offer that was not open");
            }
            Asked::Accept(_) | Asked::Withdraw(_) if receipts.len() != 1 => {
                return Some("has no receipt");
            }
            Asked::Take { maker, size, .. } => match self.orders.get_mut(&maker) {
                None if *filled > 0 => return Some("filled an order that was not open"),
                Some(_) if *filled == 0 && is_excused => {}
                Some(_) if (*filled, receipts.len()) != (size, 1) => {
                    return Some("missed a confirmed order");
                }
                Some(so_far) => *so_far += size,
                None => {}
            },
            Asked::ShowOrder if self.orders.get(&owner).is_some_and(|so_far| so_far != filled) => {
                return Some("shows other fills than the taker got");
            }
            _ => {}
        }
        None
    }
}

pub(super) fn changed_outcomes(record: &Record) -> Vec<String> {
    let changed = |command: &&Command| {
        let (first, Some(later)) = (&command.printed, &command.later) else { return false };
        (first.outcome, &first.order) != (later.outcome, &later.order)
            || !later.receipts.starts_with(&first.receipts)
    };
    let changed = record.commands.iter().filter(changed);
    changed.map(|command| command.breach("gave another outcome under its request id")).collect()
}

/// At any time, each device shows what the commands that were done add up to. During a fault it may
/// say that it is not up to date.
pub(super) fn wrong_glances(record: &Record) -> Vec<String> {
    let (mut held, mut filled, mut breaches) = (Sums::new(), Sums::new(), Vec::new());
    for command in record.commands.iter().filter(|command| command.is_done()) {
        let Command { owner, ref asked, ref printed, sent_ms, ended_ms, .. } = *command;
        for (holding, amount) in command.changes() {
            *held.entry(holding).or_default() += amount;
            if matches!(asked, Asked::Take { .. }) {
                *filled.entry(holding).or_default() += amount;
            }
        }
        let Asked::Glance(view) = asked else { continue };
        let is_calm = [sent_ms, ended_ms].iter().all(|at| faults_at(record, *at).next().is_none());
        let due = if *view == View::Fills { &filled } else { &held };
        let due = due.range((owner, 0)..=(owner, Asset::MAX)).map(|(it, units)| (it.1, *units));
        let counts = |(asset, units): &(Asset, i128)| *asset != FEE_ASSET && *units != 0;
        let due = Vec::from_iter(due.filter(counts));
        let shown = Vec::from_iter(printed.balances.clone().into_iter().filter(counts));
        if (printed.up_to_date || is_calm) && shown != due {
            breaches.push(command.breach(&format!("adds up to {shown:?}, not {due:?}")));
        }
    }
    breaches
}

/// In the end each device shows what the ledger does, with nothing set aside.
pub(super) fn wrong_views(record: &Record) -> Vec<String> {
    let breach = |command: &Command| {
        let (owner, Printed { balances, pending, .. }) = (command.owner, &command.printed);
        let held = record.chain.recovered.range((owner, 0)..=(owner, Asset::MAX));
        let held: BTreeMap<_, _> = held.map(|(&(_, asset), &units)| (asset, units)).collect();
        if *balances != held {
            return Some(command.breach(&format!("shows {balances:?}, and the ledger {held:?}")));
        }
        (!pending.is_empty()).then(|| command.breach(&format!("still shows {pending:?}")))
    };
    let last = record.commands.iter().filter(|each| matches!(each.asked, Asked::LastBalance));
    last.filter(|command| command.is_done()).filter_map(breach).collect()
}
