//! Whole runs against an operator in memory. Each check has a planted defect that makes it fail.

mod operator;

use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use serde_json::Value;
use tokio::sync::watch;
use veil_wallet::Phrase;

use self::operator::{Behaviour, FakeOperator};
use crate::checks::{Model, Payer, Settled, count_exact};
use crate::events::Event;
use crate::funding::Deposits;
use crate::recorder::Recorder;
use crate::report::OutDir;
use crate::tokens::Tokens;
use crate::trading::{Floor, Way};
use crate::workload::{Burst, FEE_TOKENS, Funding, Making, Reference, Side, Trade, Workload};
use crate::{DEFAULT_PATIENCE, Summary};

const HONEST: Behaviour = Behaviour::Honest { refusing: 0.0 };

struct Outcome {
    summary: Summary,
    history: Vec<Value>,
    series: String,
}

fn run(behaviour: Behaviour, workload: Workload) -> Outcome {
    let (operator, finals) = FakeOperator::new(behaviour);
    let (rollup, traders) = (operator.rollup.clone(), workload.traders.len());
    let tokens = Tokens::find(&rollup, workload.tokens).unwrap();
    let phrases: Vec<_> = (0..traders).map(|_| Phrase::generate()).collect();
    let mut deposits = Deposits::new(&tokens, &phrases, &workload.funding, FEE_TOKENS);
    let sent = deposits.sign(&rollup, 0).len();
    deposits.take(&vec![Ok(1); sent]).unwrap();
    let purses = deposits.into_purses();
    operator.deposit(&purses);

    let dir = tempfile::tempdir().unwrap();
    let model = Model::new(traders, &workload.funding, FEE_TOKENS, Payer::Both, (*rollup).clone());
    let settled = Settled::new(0, rollup.genesis().block_time());
    let out = OutDir::create(dir.path()).unwrap();
    let recorder = Recorder::new(out, workload.traders.clone(), model, settled).unwrap();
    let floor = Floor {
        operator: operator.clone(),
        way: Way::Swaps,
        rollup,
        tokens: tokens.clone(),
        purses,
        final_height: Arc::default(),
    };
    let (_trading, events, received) = floor.trade(workload).unwrap();
    thread::spawn(move || finals.iter().for_each(|batch| events.send(Event::Final(batch))));
    let hangs = matches!(behaviour, Behaviour::StopsSettling | Behaviour::NeverAnswers);
    let patience = if hangs { Duration::from_secs(3) } else { DEFAULT_PATIENCE };
    let (summary, model) = recorder.run(&received, patience, &watch::Sender::default()).unwrap();

    let recovered_exactly = count_exact(&operator.totals(traders), &model, &tokens);
    let read = |name| fs::read_to_string(dir.path().join(name)).unwrap();
    assert!(read("started").trim().parse::<u64>().is_ok());
    Outcome {
        summary: Summary { traders, recovered_exactly, ..summary },
        history: read("history.jsonl")
            .lines()
            .map(|line| serde_json::from_str(line).unwrap())
            .collect(),
        series: read("series.csv"),
    }
}

/// Few traders, and a burst in which their trades build on each other before they are answered.
fn reference() -> Workload {
    let length = Duration::from_secs(2);
    let burst = Some(Burst { rate: 5000.0, start: length / 2, length: length / 20 });
    Reference { rate: 100.0, traders: 12, length, seed: 1, burst }.workload().unwrap()
}

/// Trades that are all due at once, each as the maker's and the taker's (trader, token, amount).
fn trace(funding: &[(u32, u16, u64)], trades: &[[(u32, u16, u64); 2]]) -> Workload {
    let side = |(trader, token, amount)| Side { trader, token, amount };
    let trades = trades.iter().zip(1..).map(|(&[maker, taker], row)| Trade {
        row,
        due: Duration::ZERO,
        maker: side(maker),
        taker: side(taker),
    });
    Workload {
        traders: (0..=funding.iter().map(|row| row.0.into()).max().unwrap_or(0)).collect(),
        tokens: 8,
        funding: funding
            .iter()
            .map(|&(trader, token, amount)| Funding { trader, token, amount })
            .collect(),
        fee_tokens: FEE_TOKENS,
        making: Making::Requoting,
        trades: Box::new(trades.collect::<Vec<_>>().into_iter()),
    }
}

/// Thirty trades that do not build on each other.
fn pairs() -> Workload {
    let trades: Vec<_> = (0..30).map(|pair| [(2 * pair, 0, 5), (2 * pair + 1, 1, 7)]).collect();
    trace(trades.as_flattened(), &trades)
}

fn assert_clean(summary: &Summary) {
    assert!(summary.broken.is_empty(), "{summary}");
    assert_eq!(summary.finalized, summary.receipted);
    assert_eq!(summary.offered, summary.receipted + summary.refused);
    assert_eq!(summary.recovered_exactly, summary.traders);
}

#[test]
fn every_trade_is_receipted_written_in_order_and_accounted_for() {
    let Outcome { summary, history, series } = run(HONEST, reference());
    assert_clean(&summary);
    assert_eq!((summary.offered, summary.refused), (reference().trades.count() as u64, 0));
    assert_eq!(series.lines().count(), 3);
    for (line, trade) in history.iter().zip(reference().trades) {
        assert_eq!(
            (line["row"].as_u64(), line["outcome"].as_str()),
            (Some(trade.row), Some("receipt"))
        );
        let times = ["due_ms", "asked_ms", "sent_ms", "answered_ms"]
            .map(|time| line[time].as_f64().unwrap());
        assert!(times[0] < times[2] && times.is_sorted() && line["final_ms"].is_number());
        line["receipt"].as_str().unwrap().parse::<veil_protocol::Receipt>().unwrap();
    }
}

#[test]
fn a_trade_that_built_on_a_refused_one_is_signed_again() {
    let summary = run(Behaviour::Honest { refusing: 0.05 }, reference()).summary;
    assert_clean(&summary);
    assert!(summary.replans > 0 && summary.receipted > 0, "{summary}");
    assert_eq!(Vec::from_iter(summary.refusal_reasons.keys()), ["too many actions are waiting"]);
    assert_eq!(summary.wait_ms.max, None);
}

#[test]
fn proceeds_are_spent_once_receipted_and_impossible_rows_are_refused() {
    let most = u64::MAX;
    let funding = [(0, 0, most), (1, 1, 9), (2, 2, 9), (2, 0, most)];
    let trades = [
        [(0, 0, most), (1, 1, 1)],
        [(1, 0, most), (2, 2, 1)],
        [(1, 0, 1), (2, 2, 1)],
        [(2, 0, 1), (2, 2, 1)],
        [(2, 0, 0), (1, 1, 1)],
        [(2, 2, 1), (1, 2, 1)],
    ];
    let Outcome { summary, history, .. } = run(HONEST, trace(&funding, &trades));
    assert_clean(&summary);
    let reasons: Vec<_> = history.iter().map(|line| line["reason"].as_str()).collect();
    let refused = [
        "a trader does not hold enough",
        "the maker and the taker are the same trader",
        "both amounts must be greater than zero",
        "a swap needs two different assets",
    ];
    assert_eq!(reasons, [&[None, None][..], &refused.map(Some)].concat());
    assert!(history[1]["sent_ms"].as_f64() > history[0]["answered_ms"].as_f64());
    assert!(history[2..].iter().all(|line| line["sent_ms"].is_null()));
    let lag = summary.send_lag_ms.max.unwrap() / history[1]["sent_ms"].as_f64().unwrap();
    assert!((0.99..1.01).contains(&lag), "the held row left last");
}

#[test]
fn a_split_is_paid_for_but_is_not_a_trade() {
    let mut funding: Vec<_> = (0..7).map(|token| (0, token, 9)).collect();
    funding.push((1, 7, 9));
    let summary = run(HONEST, trace(&funding, &[[(0, 0, 1), (1, 7, 1)]])).summary;
    assert_clean(&summary);
    assert_eq!((summary.finalized, summary.extra_actions), (1, 1));
    assert_eq!((summary.posted_bytes_per_action, summary.posted_bytes_per_trade), (500.0, 1000.0));
}

#[test]
fn a_workload_without_trades_is_a_good_run() {
    assert_clean(&run(HONEST, trace(&[(0, 0, 1)], &[])).summary);
}

#[test]
fn each_broken_promise_is_reported() {
    let defects = [
        (Behaviour::SettlesSomethingElse, "something other than", 1),
        (Behaviour::SettlesLate, "after its deadline", 1),
        (Behaviour::SettlesSlowly, "after its deadline", 1),
        (Behaviour::StopsSettling, "still not final", 10),
        (Behaviour::SignsWithTheWrongKey, "did not sign", 1),
        (Behaviour::NeverAnswers, "no answer", 1),
    ];
    for (defect, promise, count) in defects {
        let broken = Vec::from_iter(run(defect, pairs()).summary.broken);
        assert!(
            matches!(&broken[..], [(text, n)] if text.contains(promise) && *n == count),
            "{promise}: {broken:?}"
        );
    }
}

#[test]
fn a_refused_trade_that_settles_shows_in_the_balances() {
    let summary = run(Behaviour::SettlesWhatItRefused, pairs()).summary;
    assert_eq!((summary.refused, summary.recovered_exactly), (1, summary.traders - 2));
}
