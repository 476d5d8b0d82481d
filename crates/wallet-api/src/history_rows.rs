//! The rows of a history, which together explain every change of the wallet's funds.

use serde::Serialize;
use utoipa::ToSchema;
use veil_chain::{Cause, Movement};
use veil_market::Rate;
use veil_protocol::{AccountId, Address, Asset, Height, Slot};
use veil_wallet::{Activity, Entry, Happening, Line, Rollup, Status, Swap};

use super::times;

#[derive(Serialize, ToSchema)]
pub struct HistoryReport {
    pub history: Vec<Row>,
}

/// Something that moved several assets takes a row for each, and the first has its fee.
#[derive(Clone, Default, Serialize, ToSchema)]
#[schema(as = HistoryRow)]
pub struct Row {
    pub kind: &'static str,
    pub status: &'static str,
    pub gave_amount: Option<String>,
    pub gave_asset: Option<String>,
    pub got_amount: Option<String>,
    pub got_asset: Option<String>,
    /// In FEE. A deposit's is paid from the ledger account. An invoice's allowance is in the payer's
    /// fee, and makes the payee's negative.
    pub fee: String,
    pub batch: Option<u64>,
    pub block: Option<Height>,
    pub deadline: Option<Height>,
    pub receipt: Option<String>,
    /// The ledger account that was paid.
    pub payee: Option<String>,
    /// In RFC 3339.
    pub time: Option<String>,
    pub market: Option<String>,
    pub side: Option<&'static str>,
    pub price: Option<String>,
    pub order: Option<String>,
    /// Where the wallet gave and got: `rollup` or `ledger`.
    pub place: &'static str,
    /// The funds only passed between the wallet's own notes and ledger accounts.
    pub own_account: bool,
    /// It happened at `time` or later, and the wallet cannot know when.
    pub approximate_time: bool,
    /// The id of the wallet's invoice that was paid.
    pub invoice: Option<String>,
}

type Flow = [Option<(Asset, u128)>; 2];

impl HistoryReport {
    pub fn new(rollup: &Rollup, lines: &[Line]) -> Self {
        Self { history: lines.iter().flat_map(|line| rows(rollup, line)).collect() }
    }
}

fn rows(rollup: &Rollup, line: &Line) -> Vec<Row> {
    let (first, flows) = match &line.happening {
        Happening::Rollup { entry, gas, own_payee } => of_entry(rollup, entry, *gas, *own_payee),
        Happening::Ledger { movement, is_internal } => of_movement(rollup, movement, *is_internal),
    };
    let flows = if flows.is_empty() { vec![[None; 2]] } else { flows };
    let row = |(nth, flow): (usize, Flow)| {
        let [gave_amount, got_amount] =
            flow.map(|it| it.map(|(asset, units)| rollup.decimal(asset, units)));
        let [gave_asset, got_asset] =
            flow.map(|it| it.map(|(asset, _)| rollup.symbol(asset).into()));
        let (fee, time) =
            (if nth == 0 { first.fee.clone() } else { "0".into() }, line.time.map(times::shown));
        let approximate_time = line.is_approximate;
        Row {
            gave_amount,
            gave_asset,
            got_amount,
            got_asset,
            fee,
            time,
            approximate_time,
            ..first.clone()
        }
    };
    flows.into_iter().enumerate().map(row).collect()
}

fn of_entry(
    rollup: &Rollup,
    entry: &Entry,
    gas: u64,
    own_payee: Option<AccountId>,
) -> (Row, Vec<Flow>) {
    let (activity, mut payee) = (entry.event.activity, own_payee);
    let funds = |slot: Slot| Some((slot.asset, u128::from(slot.amount)));
    let (kind, flows) = match activity {
        Activity::Deposit(note) => ("deposit", note.held().map(|it| [None, funds(it)]).collect()),
        Activity::Trade(swap) => ("trade", vec![[funds(swap.give), funds(swap.get)]]),
        Activity::Paid(paid) => ("payment", vec![[funds(paid), None]]),
        Activity::Received(paid, _) => ("payment", vec![[None, funds(paid)]]),
        Activity::Move => ("move", Vec::new()),
        Activity::Withdrawal(paid) => {
            payee = Some(paid.payee);
            ("withdrawal", vec![[Some((paid.asset, paid.amount.into())), None]])
        }
        Activity::Exit(note) => ("exit", note.held().map(|it| [funds(it), None]).collect()),
        Activity::Foreign(note) => ("foreign", note.held().map(|it| [funds(it), None]).collect()),
    };
    let sign = if entry.event.fee < 0 { "-" } else { "" };
    let row = Row {
        kind,
        status: status_name(entry.status),
        fee: format!("{sign}{}", rollup.decimal(Asset::FEE, entry.event.fee.unsigned_abs() + gas)),
        batch: entry.batch,
        block: entry.block,
        deadline: entry.receipt.as_ref().map(|receipt| receipt.promise.deadline),
        receipt: entry.receipt.as_ref().map(ToString::to_string),
        payee: payee.map(|account| Address(account).to_string()),
        place: "rollup",
        own_account: own_payee.is_some() || matches!(activity, Activity::Deposit(_)),
        ..match activity {
            Activity::Trade(swap) => of_trade(rollup, entry, swap),
            Activity::Received(_, id) => Row { invoice: Some(id.to_string()), ..Row::default() },
            _ => Row::default(),
        }
    };
    (row, flows)
}

fn of_trade(rollup: &Rollup, entry: &Entry, Swap { give, get }: Swap) -> Row {
    // Only some folders know which way round the order named it, and all must list the same row.
    let market = rollup.usual_market([give.asset, get.asset]);
    let (side, base, quote) =
        if get.asset == market.base { ("buy", get, give) } else { ("sell", give, get) };
    let price = Rate::new(quote.amount.into(), base.amount.into());
    Row {
        market: Some(rollup.show_market(market)),
        side: Some(side),
        price: price.map(|price| rollup.show_price(price, market)),
        order: entry.order.map(|order| order.id.to_string()),
        ..Row::default()
    }
}

fn of_movement(rollup: &Rollup, movement: &Movement, is_internal: bool) -> (Row, Vec<Flow>) {
    let own = Some(movement.account);
    let (kind, payee, is_outgoing) = match movement.cause {
        Cause::Faucet => ("faucet", own, false),
        Cause::Transfer { to } => ("transfer", Some(to), true),
        Cause::Deposit { .. } | Cause::Call => ("gas", None, true),
        Cause::Compensation => ("compensation", own, false),
        Cause::Payout | Cause::Claim | Cause::Refund | Cause::Payment => ("payment", own, false),
    };
    let flow = |&funds| if is_outgoing { [Some(funds), None] } else { [None, Some(funds)] };
    let row = Row {
        kind,
        status: status_name(Status::Final),
        fee: rollup.decimal(Asset::FEE, movement.fee),
        block: Some(movement.height),
        payee: payee.map(|account| Address(account).to_string()),
        place: "ledger",
        own_account: is_internal || payee == own,
        ..Row::default()
    };
    (row, movement.funds.iter().map(flow).collect())
}

fn status_name(status: Status) -> &'static str {
    match status {
        Status::Queued => "queued",
        Status::Receipted => "receipted",
        Status::Overdue => "overdue",
        Status::Final => "final",
        Status::Late => "late",
        Status::Broken | Status::Misplaced => "broken",
        Status::Dropped => "dropped",
    }
}
