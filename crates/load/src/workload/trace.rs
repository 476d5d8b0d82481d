//! A workload recorded in a folder: `funding.csv` and `trades.csv`.

use std::collections::HashMap;
use std::path::Path;

use super::table::{Cell, TraceError, read_rows};
use super::{Funding, Making, Side, Token, Trade, Trader, Workload, fee_tokens_for};

const LAST_TOKEN: u64 = 999;
const FUNDING_COLUMNS: [&str; 3] = ["trader", "asset", "amount"];
const TRADE_COLUMNS: [&str; 7] =
    ["at_ms", "maker", "taker", "maker_asset", "maker_amount", "taker_asset", "taker_amount"];

/// Reads and checks a whole trace, so that a mistake in it is found before anything is sent.
///
/// Rows may be in any order of time. A well-formed row that cannot be carried out, such as an
/// overdraft, is not a mistake: the run reports it as refused.
pub fn read_trace(folder: &Path) -> Result<Workload, TraceError> {
    let mut names = Names::default();

    let mut funding = Vec::new();
    read_rows(&folder.join("funding.csv"), FUNDING_COLUMNS, |[trader, token, amount]| {
        let Side { trader, token, amount } = names.side(trader, token, amount)?;
        funding.push(Funding { trader, token, amount });
        Ok(())
    })?;

    let mut trades = Vec::new();
    read_rows(&folder.join("trades.csv"), TRADE_COLUMNS, |cells| {
        let [at, maker, taker, maker_token, maker_amount, taker_token, taker_amount] = cells;
        trades.push(Trade {
            row: trades.len() as u64 + 1,
            due: at.milliseconds()?,
            maker: names.side(maker, maker_token, maker_amount)?,
            taker: names.side(taker, taker_token, taker_amount)?,
        });
        Ok(())
    })?;
    trades.sort_by_key(|trade| trade.due);

    Ok(Workload {
        traders: names.numbers,
        tokens: names.tokens,
        funding,
        fee_tokens: fee_tokens_for(trades.len() as f64),
        making: Making::Requoting,
        trades: Box::new(trades.into_iter()),
    })
}

/// Packs a trace's trader numbers, which may have gaps, and counts its tokens.
#[derive(Default)]
struct Names {
    numbers: Vec<u64>,
    positions: HashMap<u64, Trader>,
    tokens: usize,
}

impl Names {
    fn side(&mut self, trader: Cell, token: Cell, amount: Cell) -> Result<Side, String> {
        let number = trader.whole(u64::MAX)?;
        let trader = *self.positions.entry(number).or_insert_with(|| {
            self.numbers.push(number);
            self.numbers.len() as Trader - 1
        });
        let token = token.whole(LAST_TOKEN)? as Token;
        self.tokens = self.tokens.max(usize::from(token) + 1);
        Ok(Side { trader, token, amount: amount.whole(u64::MAX)? })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const HEADER: &str = "at_ms,maker,taker,maker_asset,maker_amount,taker_asset,taker_amount\n";

    fn read(funding: &[u8], trades: &str) -> Result<Workload, TraceError> {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("funding.csv"), funding).unwrap();
        fs::write(folder.path().join("trades.csv"), trades).unwrap();
        read_trace(folder.path())
    }

    #[test]
    fn files_are_read_however_they_were_saved() {
        let plain = "trader,asset,amount\n7,3,18446744073709551615\n2,999,10\n";
        let utf16: Vec<u8> =
            format!("\u{feff}{plain}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        let variants: [&[u8]; 9] = [
            plain.as_bytes(),
            &utf16,
            b"sep=;\nFunds, by trader\n\ntrader;asset;amount\n7;3;18446744073709551615\n2;999;10\n",
            b"\xef\xbb\xbftrader,asset,amount\r\n7,3,18446744073709551615\r\n\r\n2,999,10",
            b"trader,asset,amount\r7,3,18446744073709551615\r2,999,10\r",
            b"\n Amount , \"Trader\" ,asset\n \"18446744073709551615\" , 7,3\n  \n\"10\",2,999,\n,,\n",
            b"trader;asset;amount\n7;3;18446744073709551615\n2;999;10.0\n",
            b"trader\tasset\tamount\n7\t3\t18446744073709551615\n2\t999\t010\n",
            b",trader,asset,amount,note\n0,7,3,18446744073709551615,\"caf\xe9,\nbar\"\n1,2,999,10\n",
        ];
        for variant in variants {
            let workload = read(variant, HEADER).unwrap();
            assert_eq!(workload.traders, [7, 2]);
            let expected = [
                Funding { trader: 0, token: 3, amount: u64::MAX },
                Funding { trader: 1, token: 999, amount: 10 },
            ];
            assert_eq!(workload.funding, expected);
        }
    }

    #[test]
    fn rows_keep_their_numbers_and_fall_due_in_order() {
        let rows = format!("{HEADER}5,0,1,2,3,4,5\n\n5,0,1,2,3,4,5\n1.5,1,0,4,9,2,8\n");
        let trades: Vec<_> = read(b"trader,asset,amount", &rows).unwrap().trades.collect();
        assert_eq!(
            trades.iter().map(|t| (t.row, t.due.as_micros())).collect::<Vec<_>>(),
            [(3, 1500), (1, 5000), (2, 5000)]
        );
        assert_eq!(trades[1].maker, Side { trader: 0, token: 2, amount: 3 });
        assert_eq!(trades[1].taker, Side { trader: 1, token: 4, amount: 5 });
    }

    #[test]
    fn a_mistake_is_named_with_its_file_and_line() {
        let cases = [
            ("", "line 1: the file is empty"),
            ("Funds\ntrader,asset,amount\n0,1\n", "line 3: the row has 2 fields"),
            ("0,1,2\n", "line 1: the header has no column trader"),
            ("trader,asset,amount,asset\n", "line 1: the header names the column asset twice"),
            ("trader,asset,amount\r\n\r\n0,1,2\r\n\r\n0,1\r\n", "line 5: the row has 2 fields"),
            ("trader,asset,amount\n0,1,1,000\n", "line 2: the row has 4 fields"),
            (
                "trader,asset,amount\n0,1,1.000\n",
                "line 2: amount is \"1.000\"; expected a whole number",
            ),
            ("trader,asset,amount\n0,1,1.8E+19\n", "line 2: amount is \"1.8E+19\""),
            ("trader,asset,amount\n-1,1,2\n", "line 2: trader is \"-1\""),
            ("trader,asset,amount\n1,,2\n", "line 2: asset is empty"),
            (
                "trader,asset,amount\n1,1000,2\n",
                "line 2: asset is 1000, but the largest allowed is 999",
            ),
            (
                "trader,asset,amount\n\n1,1,18446744073709551616\n",
                "line 3: amount is 18446744073709551616, but",
            ),
        ];
        for (funding, expected) in cases {
            let error = read(funding.as_bytes(), HEADER).err().unwrap().to_string();
            assert!(error.contains(&format!("funding.csv, {expected}")), "{error}");
        }
        let error =
            read(b"trader,asset,amount", &format!("{HEADER}soon,0,1,2,3,4,5")).err().unwrap();
        assert!(error.to_string().contains("trades.csv, line 2: at_ms is \"soon\""), "{error}");
        let grouped = format!("{HEADER}1.500,0,1,2,3,4,5").replace(',', ";");
        let error = read(b"trader,asset,amount", &grouped).err().unwrap();
        assert!(error.to_string().contains("thousands separator"), "{error}");
    }

    #[test]
    fn a_missing_file_is_named() {
        let folder = tempfile::tempdir().unwrap();
        assert!(read_trace(folder.path()).err().unwrap().to_string().contains("funding.csv: "));
    }
}
