//! `history`, as a table, JSON or CSV.

use serde::Serialize;
use utoipa::ToSchema;
use veil_protocol::{Address, Asset, Height, Slot};
use veil_wallet::{Activity, Entry, Rollup, Status};

use super::Session;

#[derive(clap::Args)]
pub struct Command {
    /// Print CSV, with the same columns as --json.
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// List only the latest N entries.
    #[arg(long, value_name = "N")]
    last: Option<usize>,
}

#[derive(Serialize, ToSchema)]
pub struct HistoryReport {
    history: Vec<Row>,
}

/// A deposit or exit of several assets takes a row for each.
#[derive(Clone, Default, Serialize, ToSchema)]
#[schema(as = HistoryRow)]
struct Row {
    kind: &'static str,
    status: &'static str,
    gave_amount: Option<String>,
    gave_asset: Option<String>,
    got_amount: Option<String>,
    got_asset: Option<String>,
    fee: String,
    batch: Option<u64>,
    block: Option<Height>,
    deadline: Option<Height>,
    receipt: Option<String>,
    /// The ledger account that a withdrawal paid.
    payee: Option<String>,
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let mut wallet = session.open().await?;
        let entries = wallet.latest_history(self.last.unwrap_or(usize::MAX)).await?;
        let report = HistoryReport::new(wallet.rollup(), &entries);
        let mut text = if self.csv { to_csv(&report.history)? } else { to_table(&report.history) };
        if !self.csv && entries.iter().any(|entry| entry.status.can_be_challenged()) {
            text += "\n`veil wallet challenge` holds the operator to each overdue or broken entry.";
        }
        session.output.print(&report, text)
    }
}

impl HistoryReport {
    pub fn new(rollup: &Rollup, entries: &[Entry]) -> Self {
        Self { history: entries.iter().flat_map(|entry| rows(rollup, entry)).collect() }
    }
}

fn rows(rollup: &Rollup, entry: &Entry) -> Vec<Row> {
    let leaving = |slot| (Some(slot), None);
    let (kind, flows): (_, Vec<(Option<Slot>, Option<Slot>)>) = match entry.event.activity {
        Activity::Deposit(note) => {
            ("deposit", note.held().map(|slot| (None, Some(slot))).collect())
        }
        Activity::Trade(swap) => ("trade", vec![(Some(swap.give), Some(swap.get))]),
        Activity::Move => ("move", vec![(None, None)]),
        Activity::Withdrawal(paid) => {
            ("withdrawal", vec![leaving(Slot { asset: paid.asset, amount: paid.amount })])
        }
        Activity::Exit(note) => ("exit", note.held().map(leaving).collect()),
        Activity::Foreign(note) => ("foreign", note.held().map(leaving).collect()),
    };
    let amount = |slot: Slot| rollup.decimal(slot.asset, slot.amount);
    let sign = if entry.event.fee < 0 { "-" } else { "" };
    let row = |(gave, got): (Option<Slot>, Option<Slot>)| Row {
        kind,
        status: status_name(entry.status),
        gave_amount: gave.map(amount),
        gave_asset: gave.map(|slot| rollup.symbol(slot.asset).into()),
        got_amount: got.map(amount),
        got_asset: got.map(|slot| rollup.symbol(slot.asset).into()),
        fee: format!("{sign}{}", rollup.decimal(Asset::FEE, entry.event.fee.unsigned_abs())),
        batch: entry.batch,
        block: entry.block,
        deadline: entry.receipt.as_ref().map(|receipt| receipt.promise.deadline),
        receipt: entry.receipt.as_ref().map(ToString::to_string),
        payee: match entry.event.activity {
            Activity::Withdrawal(paid) => Some(Address(paid.payee).to_string()),
            _ => None,
        },
    };
    flows.into_iter().map(row).collect()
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

fn to_csv(rows: &[Row]) -> anyhow::Result<String> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    for row in rows {
        let [gave_asset, got_asset] =
            [&row.gave_asset, &row.got_asset].map(|it| it.as_deref().map(as_text));
        writer.serialize(Row { gave_asset, got_asset, ..row.clone() })?;
    }
    // The writer takes its header from the first row, so an empty history borrows a blank one.
    if rows.is_empty() {
        writer.serialize(Row::default())?;
    }
    let text = String::from_utf8(writer.into_inner()?)?;
    let wanted = if rows.is_empty() { text.lines().next() } else { text.strip_suffix('\n') };
    Ok(wanted.unwrap_or_default().into())
}

/// The operator chooses symbols. A quote keeps a spreadsheet from running one as a formula, or from
/// turning it into a number, a date or a truth value.
fn as_text(symbol: &str) -> String {
    const MONTHS: [&str; 12] = [
        "january",
        "february",
        "march",
        "april",
        "may",
        "june",
        "july",
        "august",
        "september",
        "october",
        "november",
        "december",
    ];
    let letters = symbol.trim_matches(|c: char| c.is_ascii_digit()).to_ascii_lowercase();
    let is_month = letters.len() >= 3 && MONTHS.iter().any(|month| month.starts_with(&letters));
    let has_digits = letters.len() < symbol.len();
    let is_changed = !symbol.starts_with(|c: char| c.is_ascii_alphanumeric())
        || (has_digits && (is_month || symbol.parse::<f64>().is_ok()))
        || (!has_digits && ["true", "false"].contains(&letters.as_str()));
    if is_changed { format!("'{symbol}") } else { symbol.into() }
}

fn to_table(rows: &[Row]) -> String {
    let funds = |amount: &Option<String>, asset: &Option<String>| {
        amount.as_ref().zip(asset.as_ref()).map(|(amount, asset)| format!("{amount} {asset}"))
    };
    let cells = |row: &Row| {
        [
            Some(row.kind.to_owned()),
            funds(&row.gave_amount, &row.gave_asset),
            funds(&row.got_amount, &row.got_asset),
            Some(row.fee.clone()),
            Some(row.status.to_owned()),
            row.batch.map(|batch| batch.to_string()),
            row.block.map(|block| block.to_string()),
            row.payee.clone(),
        ]
        .map(|cell| cell.unwrap_or_else(|| "-".into()))
    };
    let header =
        ["KIND", "GAVE", "GOT", "FEE", "STATUS", "BATCH", "BLOCK", "PAYEE"].map(String::from);
    let lines: Vec<_> = [header].into_iter().chain(rows.iter().map(cells)).collect();
    let widths: [usize; 8] = std::array::from_fn(|column| {
        lines.iter().map(|line| line[column].len()).fold(0, usize::max)
    });
    let aligned = |line: &[String; 8]| {
        let padded = line.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}"));
        padded.collect::<Vec<_>>().join("  ").trim_end().to_owned()
    };
    lines.iter().map(aligned).collect::<Vec<_>>().join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_symbol_stays_text_in_a_spreadsheet_and_an_ordinary_one_is_left_alone() {
        let cell = |symbol: &str| {
            let csv = to_csv(&[Row { got_asset: Some(symbol.into()), ..Row::default() }]).unwrap();
            csv::Reader::from_reader(csv.as_bytes()).records().next().unwrap().unwrap()[5]
                .to_owned()
        };
        for symbol in
            ["=1+1", "+A", "-A", "@A", "\t=A", "\n=A,B", "007", "1E5", "SEPT2", "2mar", "TRUE"]
        {
            assert_eq!(cell(symbol), format!("'{symbol}"));
        }
        for symbol in ["USDC", "T0", "1INCH", "E5", "INF", "MAY", "TRUE2"] {
            assert_eq!(cell(symbol), symbol);
        }
        assert_eq!(to_csv(&[]).unwrap().lines().count(), 1);
    }
}
