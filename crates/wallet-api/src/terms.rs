//! Reading the terms of requests that move funds, as the command line and the API both give them.

use std::collections::BTreeMap;

use anyhow::{bail, ensure};
use veil_protocol::{AccountId, Address, Asset, Slot};
use veil_wallet::{
    Amount, Invoice, InvoiceFileError, Request, RevokeRequest, Rollup, Wallet, WithdrawRequest,
};

pub const USUAL_OFFER_LIFETIME: &str = "1h";
pub const USUAL_INVOICE_LIFETIME: &str = "7d";

/// Reads a decimal amount of `asset`, or "all".
pub fn amount(rollup: &Rollup, text: &str, asset: Asset) -> anyhow::Result<Amount> {
    if text.trim().eq_ignore_ascii_case("all") {
        return Ok(Amount::All);
    }
    Ok(Amount::Units(rollup.funds(text, rollup.symbol(asset))?.amount))
}

/// Reads how long an offer or order is to last.
pub fn lifetime_ms(text: &str) -> anyhow::Result<u64> {
    let lifetime = crate::times::duration(text)?.as_millis();
    ensure!(lifetime > 0, "it must be longer than zero");
    Ok(lifetime.try_into().unwrap_or(u64::MAX))
}

/// The request that ends the offer or the invoice in `text`.
pub fn revocation(text: &[u8], rollup: &Rollup) -> anyhow::Result<Request> {
    Ok(match Invoice::from_text(text, rollup) {
        Err(InvoiceFileError::NotAnInvoice | InvoiceFileError::IsAnOffer) => Request::Revoke(
            RevokeRequest::Offer(veil_wallet::Offer::from_text(text, rollup)?.into()),
        ),
        invoice => Request::RevokeInvoice(invoice?.into()),
    })
}

pub fn fund(rollup: &Rollup, words: &[String]) -> anyhow::Result<Request> {
    minted(rollup, words).map(Request::Fund)
}

pub fn faucet(rollup: &Rollup, words: &[String]) -> anyhow::Result<Request> {
    minted(rollup, words).map(Request::Faucet)
}

fn minted(rollup: &Rollup, words: &[String]) -> anyhow::Result<Vec<Slot>> {
    let slot = |(asset, amount)| match amount {
        Amount::Units(amount) => Ok(Slot { asset, amount }),
        Amount::All => bail!("the faucet needs an amount, as in 100 USDC"),
    };
    read_funds(rollup, words)?.into_iter().map(slot).collect()
}

pub fn deposit(rollup: &Rollup, words: &[String]) -> anyhow::Result<Request> {
    Ok(Request::Deposit(match words {
        [word] if word.trim().eq_ignore_ascii_case("all") => None,
        words => Some(read_funds(rollup, words)?),
    }))
}

pub fn withdrawal(
    wallet: &Wallet,
    how_much: &str,
    symbol: &str,
    to: Option<Address>,
) -> anyhow::Result<Request> {
    let payee = to.map_or(WithdrawRequest::FRESH_ACCOUNT, |address| address.0);
    payment(wallet.rollup(), how_much, symbol, payee).map(Request::Withdraw)
}

pub fn payment(
    rollup: &Rollup,
    how_much: &str,
    symbol: &str,
    payee: AccountId,
) -> anyhow::Result<WithdrawRequest> {
    let asset = rollup.asset(symbol)?;
    Ok(WithdrawRequest { asset, amount: amount(rollup, how_much, asset)?, payee })
}

/// Amounts of one asset add up, so the order of the words is no part of the terms.
fn read_funds(rollup: &Rollup, words: &[String]) -> anyhow::Result<BTreeMap<Asset, Amount>> {
    let (pairs, rest) = words.as_chunks();
    ensure!(rest.is_empty(), "give an amount and a symbol for each asset, as in 100 USDC 1 FEE");
    let mut funds = BTreeMap::new();
    for [text, symbol] in pairs {
        let asset = rollup.asset(symbol)?;
        let sum = match (funds.get(&asset), amount(rollup, text, asset)?) {
            (None, first) => Some(first),
            (Some(&Amount::Units(before)), Amount::Units(more)) => {
                before.checked_add(more).map(Amount::Units)
            }
            _ => None,
        };
        let Some(sum) = sum else { bail!("name {} only once", rollup.symbol(asset)) };
        funds.insert(asset, sum);
    }
    Ok(funds)
}
