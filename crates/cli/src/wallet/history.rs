//! `history`, as a table, JSON or CSV.

use serde::Serialize;
use serde_json::json;
use veil_protocol::{Address, Asset, Height, Slot};
use veil_wallet::{Activity, Entry, Rollup, Status};

use super::Session;

#[derive(clap::Args)]
pub struct Command {
    /// Print CSV, with the same columns as --json.
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

/// A deposit or exit of several assets takes a row for each.
#[derive(Default, Serialize)]
struct Row<'a> {
    kind: &'static str,
    status: &'static str,
    gave_amount: Option<String>,
    gave_asset: Option<&'a str>,
    got_amount: Option<String>,
    got_asset: Option<&'a str>,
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
        let entries = wallet.history().await?;
        let rows: Vec<_> = entries.iter().flat_map(|entry| rows(wallet.rollup(), entry)).collect();
        let mut text = if self.csv { to_csv(&rows)? } else { to_table(&rows) };
        if !self.csv && entries.iter().any(|entry| entry.status.can_be_challenged()) {
            text += "\nThe receipt of an overdue, late or broken entry can be challenged: take it \
                     from `veil wallet history --json` to `veil challenge`.";
        }
        session.output.print(&json!({ "history": rows }), text)
    }
}

fn rows<'a>(rollup: &'a Rollup, entry: &Entry) -> Vec<Row<'a>> {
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
        gave_asset: gave.map(|slot| rollup.symbol(slot.asset)),
        got_amount: got.map(amount),
        got_asset: got.map(|slot| rollup.symbol(slot.asset)),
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
        Status::Broken => "broken",
        Status::Dropped => "dropped",
    }
}

fn to_csv(rows: &[Row]) -> anyhow::Result<String> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    // The writer takes its header from the first row, so an empty history borrows a blank one.
    let blank = [Row::default()];
    (if rows.is_empty() { &blank } else { rows })
        .iter()
        .try_for_each(|row| writer.serialize(row))?;
    let text = String::from_utf8(writer.into_inner()?)?;
    Ok(text.lines().take(1 + rows.len()).collect::<Vec<_>>().join("\n"))
}

fn to_table(rows: &[Row]) -> String {
    let funds = |amount: &Option<String>, asset: Option<&str>| {
        amount.as_ref().zip(asset).map(|(amount, asset)| format!("{amount} {asset}"))
    };
    let cells = |row: &Row| {
        [
            Some(row.kind.to_owned()),
            funds(&row.gave_amount, row.gave_asset),
            funds(&row.got_amount, row.got_asset),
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
