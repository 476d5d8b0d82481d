//! The tokens, fee and bond that a new chain starts with.

use anyhow::{Context, ensure};
use veil_protocol::{Fee, Token};
use veil_wallet::{format_amount, parse_amount};

/// In base units of the fee token, which buy 1,000 gas each: 4,000 for each side of a trade.
const FLAT_FEE: i64 = 8;
const BOND: u64 = 10_000_000_000;

/// `veil operator` changes each of these later.
#[derive(Clone, Default, clap::Args)]
pub struct Terms {
    /// The tokens beside FEE, with their decimals, as in GOLD:2,OIL:0 [default: USDC, ETH, BTC, and
    /// T0 to T999].
    #[arg(long, value_name = "SYMBOL:DECIMALS", value_delimiter = ',', value_parser = parse_token)]
    pub tokens: Vec<Token>,
    /// The flat fee of an action, in FEE. Two traders share it [default: 0.0008].
    #[arg(long, value_name = "AMOUNT", value_parser = parse_fee)]
    pub fee: Option<Fee>,
    /// The operator's bond, in FEE [default: 1000000].
    #[arg(long, value_name = "AMOUNT", value_parser = parse_bond)]
    pub bond: Option<u64>,
}

impl Terms {
    pub(super) fn fee(&self) -> Fee {
        self.fee.unwrap_or(Fee::new(FLAT_FEE).expect("the flat fee is in range"))
    }

    pub(super) fn bond(&self) -> u64 {
        self.bond.unwrap_or(BOND)
    }

    /// The fee token comes first, whether or not it was listed.
    pub(super) fn tokens(&self) -> anyhow::Result<Vec<Token>> {
        if self.tokens.is_empty() {
            return Ok(veil_chain::standard_tokens());
        }
        let mut tokens = vec![fee_token()];
        for token in self.tokens.iter().filter(|token| **token != fee_token()) {
            let twin = tokens.iter().find(|other| other.symbol.eq_ignore_ascii_case(&token.symbol));
            if let Some(Token { symbol, decimals }) = twin {
                anyhow::bail!(
                    "--tokens has {}, which reads like {symbol}:{decimals}",
                    token.symbol
                );
            }
            tokens.push(token.clone());
        }
        Ok(tokens)
    }
}

fn fee_token() -> Token {
    veil_chain::standard_tokens().swap_remove(0)
}

/// A token that a chain can list.
pub fn token(symbol: &str, decimals: u8) -> anyhow::Result<Token> {
    let token = Token { symbol: symbol.trim().into(), decimals };
    let rule = "a token needs a symbol of up to 32 letters and digits, and at most 19 decimals";
    ensure!(token.is_well_formed(), rule);
    Ok(token)
}

fn parse_token(text: &str) -> anyhow::Result<Token> {
    let (symbol, decimals) = text.split_once(':').context("add its decimals, as in GOLD:2")?;
    token(symbol, decimals.trim().parse().context("its decimals must be a number up to 19")?)
}

/// Reads an amount of FEE. Unlike other amounts, a fee may be zero.
pub fn parse_fee(text: &str) -> anyhow::Result<Fee> {
    if text.trim().parse() == Ok(0.0) {
        return Ok(Fee::ZERO);
    }
    let decimals = fee_token().decimals;
    let fee = parse_amount(text, decimals)?.try_into().ok().and_then(Fee::new);
    let most = format_amount(Fee::MAX.units().unsigned_abs().into(), decimals);
    fee.with_context(|| format!("a fee is at most {most} FEE"))
}

fn parse_bond(text: &str) -> anyhow::Result<u64> {
    Ok(parse_amount(text, fee_token().decimals)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn symbols(list: &str) -> anyhow::Result<Vec<String>> {
        let tokens = list.split(',').map(parse_token).collect::<Result<_, _>>()?;
        let tokens = Terms { tokens, ..Terms::default() }.tokens()?;
        Ok(tokens.into_iter().map(|token| token.symbol).collect())
    }

    #[test]
    fn the_fee_token_is_first_and_no_symbol_is_listed_twice() {
        for list in ["GOLD:2,OIL:0", " GOLD : 2, FEE:4, OIL:0"] {
            assert_eq!(symbols(list).unwrap(), ["FEE", "GOLD", "OIL"]);
        }
        for list in ["GOLD", "GOLD:20", "GOLD:2,gold:2", "FEE:2", "fee:4", "A B:1", ":1"] {
            assert!(symbols(list).is_err(), "{list}");
        }
    }

    #[test]
    fn a_fee_is_an_exact_amount_from_zero_up() {
        for (text, units) in [("0", 0), ("0.00", 0), ("0.0016", 16), ("3355.4431", (1 << 25) - 1)] {
            assert_eq!(parse_fee(text).unwrap().units(), units);
        }
        for text in ["-1", "0.00001", "3355.4432", "", "1,5"] {
            assert!(parse_fee(text).is_err(), "{text}");
        }
    }
}
