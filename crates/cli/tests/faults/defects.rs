//! Spoils the record of a good run in one way at a time. A check that cannot fail shows nothing.

use std::fs;

use veil_faults::Promise::{self, *};
use veil_faults::record::{
    Action, Answer, Asked, Command, Fault, FaultKind, Intent, Making, Order, Outcome, Receipt,
    Request, View, Vigil,
};
use veil_faults::{Record, RunDir, check};

type Defect = fn(&mut Record);

const IN_THE_RECORD: &[(Promise, Defect)] = &[
    (ReceiptsSettle, |record| drop(record.chain.batches.pop())),
    (ReceiptsSettle, |record| first_receipt(record).legs[0].commitment[0] ^= 1),
    (ReceiptsSettle, |record| first_receipt(record).signed = false),
    (OnTime, |record| {
        let Receipt { batch, deadline, .. } = *first_receipt(record);
        record.chain.batches[batch as usize].included = deadline + 1;
    }),
    (OnTime, |record| {
        let deadline_ms = 50 * record.block_ms;
        first_trade(record).answered_ms -= deadline_ms;
    }),
    (OneReceiptPerNote, |record| {
        let rival = Request { action: Action::Probe(0), ..first_trade(record).clone() };
        record.requests.push(rival);
    }),
    (OneReceiptPerNote, |record| {
        first_receipt(record).legs[0].nullifier = record.chain.aged_nullifiers[0];
    }),
    (RetriesAgree, |record| {
        let retry = first_trade(record).clone();
        first_receipt(record).deadline += 1;
        record.requests.push(retry);
    }),
    (RetriesAgree, |record| {
        let retry = Request { answer: refusal(), ..first_trade(record).clone() };
        record.requests.push(retry);
    }),
    (RefusalsAreFinal, |record| first_trade(record).answer = refusal()),
    // A trade that was undone and signed again settles in both forms, and its sender hears of one.
    (RefusalsAreFinal, |record| {
        let Receipt { batch, index, .. } = *first_receipt(record);
        let mut undone = record.chain.batches[batch as usize].actions[index as usize].clone();
        undone.legs.iter_mut().for_each(|leg| leg.nullifier[0] ^= 1);
        record.chain.batches.last_mut().unwrap().actions.push(undone);
    }),
    (UnknownsResolve, |record| first_trade(record).answer = Answer::Unknown),
    (NullifiersSettleOnce, |record| {
        let spent = first_receipt(record).legs[0].nullifier;
        record.chain.batches.last_mut().unwrap().actions[0].legs[0].nullifier = spent;
    }),
    (NothingIsMinted, |record| *record.chain.recovered.first_entry().unwrap().get_mut() += 1),
    (NothingIsMinted, |record| {
        record.chain.batches.last_mut().unwrap().actions[0].withdrawn = Some((1, 1));
    }),
    (OneChain, |record| record.chain.batches[5].parent_root = record.chain.batches[3].root),
    (FinalIsFinal, |record| record.chain.block_hashes[10] = record.chain.block_hashes[9].clone()),
    (FinalIsFinal, |record| record.sightings.last_mut().unwrap().head_height = 0),
    (OwnersRecover, |record| *record.chain.recovered.first_entry().unwrap().get_mut() -= 1),
    (OwnersRecover, |record| swapped_amount(first_trade(record), |amount| *amount += 1)),
    (HealthyTradesPass, |record| {
        record.requests.iter_mut().step_by(50).for_each(|request| request.answer = refusal());
    }),
    (HealthyTradesPass, |record| record.faults.push(all_along(FaultKind::Fault))),
    // An overload and a harmless fault excuse nothing while their backlog is short.
    (HealthyTradesPass, |record| {
        let (start_ms, block_ms) = (first_trade(record).sent_ms, record.block_ms);
        let at_start = |kind| Fault { start_ms, end_ms: start_ms, ..all_along(kind) };
        record.faults = [FaultKind::Overload, FaultKind::Fault].map(at_start).into();
        let settled_ms = start_ms + 10 * block_ms;
        first_trade(record).final_ms = Some(settled_ms);
        let good_answer = first_trade(record).answer.clone();
        for request in &mut record.requests[1..] {
            let refused = (settled_ms - block_ms..settled_ms).contains(&request.sent_ms);
            request.answer = if refused { refusal() } else { good_answer.clone() };
        }
    }),
    (RefusesInDoubt, |record| record.faults.push(all_along(FaultKind::Closed))),
    (RefusalsArePrompt, |record| {
        for request in &mut record.requests[..20] {
            (request.answer, request.answered_ms) = (refusal(), request.sent_ms + 5001);
        }
    }),
    (MemoryIsBounded, |record| record.nodes[0].peak_mib += 1024),
    (NodesComeBack, |record| record.nodes[0].troubles.push("stopped by itself".into())),
];

/// For a run that overloads the receipt path, and has no other fault.
pub const IN_A_BURST: &[(Promise, Defect)] = &[
    (NoQueueStands, |record| {
        let receipted = around_burst(record, 0).filter(|trade| has_receipt(trade));
        receipted.for_each(|trade| trade.answered_ms += 3000);
    }),
    (NoQueueStands, |record| {
        let refused = around_burst(record, 0).filter(|trade| !has_receipt(trade));
        refused.step_by(5).for_each(|trade| trade.answered_ms += 3000);
    }),
    (OverloadIsNamed, |record| {
        let no_quorum = Answer::Refused("no_quorum".into());
        around_burst(record, 0).step_by(50).for_each(|trade| trade.answer = no_quorum.clone());
    }),
    (CapacityIsUsed, |record| {
        let receipted = around_burst(record, 0).filter(|trade| has_receipt(trade));
        let most = receipted.enumerate().filter(|(at, _)| at % 6 > 0);
        most.for_each(|(_, trade)| trade.answer = refusal());
    }),
    (ServiceReturns, |record| {
        around_burst(record, 5500).for_each(|trade| trade.answer = refusal());
    }),
    (ServiceReturns, |record| {
        around_burst(record, 5500).for_each(|trade| trade.answered_ms += 3000);
    }),
    (BurstsAreJudged, |record| {
        let end_ms = record.faults[0].end_ms;
        record.faults.push(Fault { start_ms: end_ms, end_ms, ..all_along(FaultKind::Fault) });
    }),
];

/// For a run with an exchange.
pub const IN_ORDERS: &[(Promise, Defect)] = &[
    (FillsAddUp, |record| filled_order(record).filled += 1),
    (FillsAddUp, |record| filled_order(record).size = 0),
    (FillsAddUp, |record| filled_order(record).price = 0),
    (FillsAddUp, |record| filled_order(record).announced[0].receipt.index += 1),
    (FillsAddUp, |record| filled_order(record).fills[0].nullifier[0] ^= 1),
    (FillsAddUp, |record| filled_order(record).expired_ms = Some(0..1)),
    // It fills after its cancel is done.
    (FillsAddUp, |record| filled_order(record).filled -= 1),
    // One side never hears of a match.
    (FillsAddUp, |record| {
        let order = filled_order(record);
        (order.filled, order.fills, order.announced) = Default::default();
    }),
    // One side hears of it twice.
    (FillsAddUp, |record| {
        let again = filled_order(record).clone();
        record.orders.push(again);
    }),
    (FillsAddUp, |record| record.faults.push(all_along(FaultKind::Fault))),
    (FundsAreFree, |record| filled_order(record).trouble = Some("it never ended".into())),
    (FundsAreFree, |record| {
        record.requests.retain(|request| !matches!(request.intent, Intent::Withdrawal(_)));
    }),
    (OrdersOutlastFaults, |record| vigil(record).before.is_open = false),
    (OrdersOutlastFaults, |record| vigil(record).after.is_on_book = false),
];

/// For a run with an exchange, in which every node dies.
pub const IN_A_POWER_CUT: &[(Promise, Defect)] = &[
    // An order is back on the book before the operator's word.
    (OrdersOutlastFaults, |record| vigil(record).before.is_on_book = true),
    (OrdersOutlastFaults, |record| vigil(record).after.is_suspended = true),
    // A lesser fault is taken for a break.
    (OrdersOutlastFaults, |record| vigil(record).majority_lost_ms = None),
    // The sequencers go on as if nothing had happened.
    (OrdersOutlastFaults, |record| {
        let vigil = vigil(record);
        vigil.resumed_ms = None;
        vigil.before = vigil.after;
    }),
];

fn vigil(record: &mut Record) -> &mut Vigil {
    record.vigil.as_mut().unwrap()
}

/// Plants each of `defects` in a copy of the run's record, and returns that record unspoiled.
pub fn plant(defects: &[(Promise, Defect)], run: &RunDir) -> Record {
    let good = read(run);
    assert!(check(&good).broken.is_empty());
    for (number, (promise, plant)) in defects.iter().enumerate() {
        let mut record = good.clone();
        plant(&mut record);
        assert!(check(&record).broken.contains_key(promise), "defect {number} in {promise:?}");
    }
    good
}

/// For a run with wallet commands.
pub const IN_COMMANDS: &[(Promise, Defect)] = &[
    (CommandsEnd, |record| done(record, "deposit").printed.outcome = Outcome::Unknown),
    (CommandsEnd, |record| record.commands.iter_mut().for_each(|command| command.kills = 0)),
    // It ran twice, or ran although it was refused, or was lost.
    (AccountsAddUp, |record| lasting_deposit(record).printed.outcome = Outcome::Refused),
    (AccountsAddUp, |record| {
        let lost = done(record, "faucet").clone();
        record.commands.push(lost);
    }),
    (AccountsAddUp, |record| done(record, "exit").printed.outcome = Outcome::Failed),
    (RefusalsAreFinal, |record| {
        record.requests.retain(|request| !matches!(request.action, Action::Command(_)));
    }),
    (ReportedOrdersStand, |record| {
        record.commands.retain(|each| !matches!(each.asked, Asked::Rest { .. }))
    }),
    (ReportedOrdersStand, |record| {
        record.commands.retain(|each| !matches!(each.asked, Asked::Cancel))
    }),
    (ReportedOrdersStand, |record| {
        record.commands.retain(|each| !matches!(each.asked, Asked::Offer))
    }),
    (RequestIdsRepeat, |record| {
        let named = record.commands.iter_mut().find_map(|command| command.later.as_mut());
        named.unwrap().outcome = Outcome::Failed;
    }),
    (WalletsShowTheLedger, |record| {
        record.commands.last_mut().unwrap().printed.balances.insert(1, 1);
    }),
    // A balance lacks what was deposited.
    (BooksAddUp, |record| {
        let last = done(record, "balance --wait");
        (last.asked, last.printed.up_to_date) = (Asked::Glance(View::Balance), true);
        last.printed.balances.clear();
    }),
];

/// For a run with makers.
pub const IN_MAKING: &[(Promise, Defect)] = &[
    // The first ask is still there at the end.
    (SwitchesFire, |record| {
        record.making.push(Making::Took {
            daemon: 0,
            sent_ms: u64::MAX,
            fills: vec![(101, String::new())],
        });
    }),
    (SwitchesFire, |record| record.making.retain(|it| !matches!(it, Making::Switch { .. }))),
    (FeedsAreWhole, |record| drop(heard(record).pop())),
    (FeedsAreWhole, |record| heard(record).swap(0, 1)),
    (FeedsAreWhole, |record| {
        let fills = heard(record);
        fills.push((fills.len() as u64 + 1, fills[0].1.clone()));
    }),
];

fn heard(record: &mut Record) -> &mut Vec<(u64, String)> {
    let mut making = record.making.iter_mut();
    making
        .find_map(|it| if let Making::Heard { fills, .. } = it { Some(fills) } else { None })
        .unwrap()
}

/// For any run. It spoils the run's files as well.
pub fn plant_each(run: &RunDir) {
    let good = plant(IN_THE_RECORD, run);

    // Nearly all of an export is proofs.
    let mut export = fs::read(run.export()).unwrap();
    let middle = export.len() / 2;
    export[middle] ^= 1;
    fs::write(run.export(), export).unwrap();
    let log = run.cluster().join("gateway-0/node.log");
    swapped_amount(first_trade(&mut good.clone()), |amount| {
        fs::write(&log, amount.to_string()).unwrap()
    });
    let (broken, in_files) = (check(&read(run)).broken, [ProofsVerify, NothingLeaks]);
    assert!(in_files.iter().all(|promise| broken.contains_key(promise)), "{:?}", broken.keys());

    let in_records = [IN_THE_RECORD, IN_A_BURST, IN_ORDERS, IN_COMMANDS, IN_MAKING].concat();
    let planted: Vec<_> = in_records.iter().map(|(promise, _)| *promise).chain(in_files).collect();
    assert!(Promise::all().all(|promise| planted.contains(&promise)));
}

fn read(run: &RunDir) -> Record {
    Record::read(run.sources().unwrap()).unwrap()
}

fn has_receipt(request: &Request) -> bool {
    matches!(request.answer, Answer::Receipt(_))
}

fn first_trade(record: &mut Record) -> &mut Request {
    record.requests.iter_mut().find(|each| has_receipt(each)).unwrap()
}

/// What was sent from the start of the burst until `after_ms` past its end.
fn around_burst(record: &mut Record, after_ms: u64) -> impl Iterator<Item = &mut Request> {
    let time = record.faults[0].start_ms..record.faults[0].end_ms + after_ms;
    record.requests.iter_mut().filter(move |request| time.contains(&request.sent_ms))
}

fn done<'a>(record: &'a mut Record, verb: &str) -> &'a mut Command {
    let mut done = record.commands.iter_mut().filter(|each| each.printed.outcome == Outcome::Done);
    done.find(|command| command.line.starts_with(verb)).unwrap()
}

/// An exit returns its owner's deposits, so those leave no trace in the accounts.
fn lasting_deposit(record: &mut Record) -> &mut Command {
    let exits = record.commands.iter().filter(|each| matches!(each.asked, Asked::Exit));
    let leavers = Vec::from_iter(exits.map(|exit| exit.owner));
    let mut done = record.commands.iter_mut().filter(|each| each.printed.outcome == Outcome::Done);
    done.find(|each| matches!(each.asked, Asked::Deposit(_)) && !leavers.contains(&each.owner))
        .unwrap()
}

/// A buyer's.
fn filled_order(record: &mut Record) -> &mut Order {
    record.orders.iter_mut().find(|order| !order.sells && !order.announced.is_empty()).unwrap()
}

fn first_receipt(record: &mut Record) -> &mut Receipt {
    let Answer::Receipt(receipt) = &mut first_trade(record).answer else { unreachable!() };
    receipt
}

fn swapped_amount(trade: &mut Request, with: impl FnOnce(&mut u64)) {
    let Intent::Swap([maker, _]) = &mut trade.intent else { panic!("a trace has only swaps") };
    with(&mut maker.amount);
}

fn refusal() -> Answer {
    Answer::Refused("planted".into())
}

fn all_along(kind: FaultKind) -> Fault {
    Fault { start_ms: 0, end_ms: u64::MAX / 2, kind, what: "planted".into(), capacity: None }
}
