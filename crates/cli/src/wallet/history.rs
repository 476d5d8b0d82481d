//! `history`, as a table, JSON or CSV. It is written as it is read, so a long one takes little memory.

use std::io::{BufWriter, IsTerminal, Write, stdout};
use std::time::SystemTime;

use veil_wallet::Selection;
use veil_wallet_api::history_rows::{HistoryReport, Row};
use veil_wallet_api::times;

use super::Session;

/// What a table shows at a terminal, unless it is asked for something else.
const SCREENFUL: usize = 30;
const HEADINGS: [&str; 8] =
    ["TIME", "KIND", "GAVE", "GOT", "PRICE", "FEE", "STATUS", "ORDER OR PAYEE"];

#[derive(clap::Args)]
pub struct Command {
    /// Print CSV, with the same columns as --json. It lists the moves too, so that it adds up to the balance.
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// List only the latest N entries [default: all, but 30 for a table at a terminal].
    #[arg(long, value_name = "N")]
    last: Option<usize>,
    /// Start with this day in UTC, as in 2027-01-31, or with this time.
    #[arg(long, value_name = "DATE", value_parser = times::start_of)]
    since: Option<SystemTime>,
    /// End with this day or time, and include it.
    #[arg(long, value_name = "DATE", value_parser = times::end_of)]
    until: Option<SystemTime>,
    /// Also list the moves between the wallet's own notes, which only cost a fee.
    #[arg(long)]
    all: bool,
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Self { csv, since, until: before, all, .. } = self;
        let moves = all || csv;
        anyhow::ensure!(
            before.is_none_or(|before| since < Some(before)),
            "--until is before --since"
        );
        let is_table = !csv && !session.output.json;
        let is_cut =
            is_table && stdout().is_terminal() && self.last.is_none() && since.or(before).is_none();
        let last = self.last.or(is_cut.then_some(SCREENFUL));
        let mut wallet = session.open().await?;
        let (rollup, mut out) = (wallet.rollup().clone(), BufWriter::new(stdout()));
        let (mut lines_shown, mut is_first, mut has_grievance, mut widths) =
            (0, true, false, [0; 8]);
        let show = |lines: Vec<_>| {
            if lines.is_empty() {
                return anyhow::Ok(());
            }
            let rows = HistoryReport::new(&rollup, &lines).history;
            lines_shown += lines.len();
            has_grievance |= rows.iter().any(|row| ["overdue", "broken"].contains(&row.status));
            let is_first = std::mem::take(&mut is_first);
            match () {
                () if csv => write_csv(&mut out, &rows, is_first),
                () if is_table => write_table(&mut out, &rows, is_first, &mut widths),
                () => write_json(&mut out, &rows, is_first),
            }
        };
        wallet.statement(Selection { since, before, moves, last }, show).await?;
        match () {
            () if csv && is_first => write_csv(&mut out, &[], true)?,
            () if is_table && is_first => writeln!(out, "Nothing to list.")?,
            () if csv || is_table => {}
            () => writeln!(out, "{}]}}", if is_first { JSON_START } else { "" })?,
        }
        if is_cut && lines_shown == SCREENFUL {
            writeln!(out, "These are the latest. --last N, --since DATE and --csv list more.")?;
        }
        if is_table && has_grievance {
            writeln!(
                out,
                "`veil wallet challenge` holds the operator to each overdue or broken entry."
            )?;
        }
        Ok(out.flush()?)
    }
}

const JSON_START: &str = r#"{"history":["#;

fn write_json(out: &mut impl Write, rows: &[Row], is_first: bool) -> anyhow::Result<()> {
    for (nth, row) in rows.iter().enumerate() {
        out.write_all(if is_first && nth == 0 { JSON_START } else { "," }.as_bytes())?;
        serde_json::to_writer(&mut *out, row)?;
    }
    Ok(())
}

fn write_csv(out: &mut impl Write, rows: &[Row], is_first: bool) -> anyhow::Result<()> {
    if is_first {
        // A writer takes its header from a row, and a history may have none.
        let mut blank = csv::Writer::from_writer(Vec::new());
        blank.serialize(Row::default())?;
        writeln!(
            out,
            "{}",
            String::from_utf8(blank.into_inner()?)?.lines().next().unwrap_or_default()
        )?;
    }
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(out);
    for row in rows {
        let [gave_asset, got_asset, market, order] =
            [&row.gave_asset, &row.got_asset, &row.market, &row.order]
                .map(|it| it.as_deref().map(as_text));
        writer.serialize(Row { gave_asset, got_asset, market, order, ..row.clone() })?;
    }
    Ok(writer.flush()?)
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

fn write_table(
    out: &mut impl Write,
    rows: &[Row],
    is_first: bool,
    widths: &mut [usize; 8],
) -> anyhow::Result<()> {
    let funds = |amount: &Option<String>, asset: &Option<String>| {
        amount.as_ref().zip(asset.as_ref()).map(|(amount, asset)| format!("{amount} {asset}"))
    };
    let cells = |row: &Row| {
        let is_paid_away = !row.own_account && row.gave_amount.is_some();
        [
            row.time
                .clone()
                .map(|time| if row.approximate_time { time + " or later" } else { time }),
            Some(row.side.unwrap_or(row.kind).to_owned()),
            funds(&row.gave_amount, &row.gave_asset),
            funds(&row.got_amount, &row.got_asset),
            row.price.clone(),
            Some(row.fee.clone()),
            Some(row.status.to_owned()),
            row.order
                .clone()
                .or(row.invoice.clone())
                .or(row.payee.clone().filter(|_| is_paid_away)),
        ]
        .map(|cell| cell.unwrap_or_else(|| "-".into()))
    };
    let header = is_first.then(|| HEADINGS.map(String::from));
    let lines = Vec::from_iter(header.into_iter().chain(rows.iter().map(cells)));
    for (column, width) in widths.iter_mut().enumerate() {
        *width = lines.iter().map(|line| line[column].len()).fold(*width, usize::max);
    }
    for line in &lines {
        let padded = line.iter().zip(*widths).map(|(cell, width)| format!("{cell:width$}"));
        writeln!(out, "{}", Vec::from_iter(padded).join("  ").trim_end())?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn to_csv(rows: &[Row]) -> anyhow::Result<String> {
        let mut text = Vec::new();
        write_csv(&mut text, rows, true)?;
        Ok(String::from_utf8(text)?)
    }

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
