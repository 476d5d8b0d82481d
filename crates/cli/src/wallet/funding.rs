//! Funds in and out: `faucet`, `deposit`, `withdraw` and `exit`.

use std::collections::BTreeMap;

use anyhow::{bail, ensure};
use serde_json::json;
use veil_protocol::{Address, Asset, Slot};
use veil_wallet::{Amount, Effect, Exited, Request, Rollup, WithdrawRequest, Withdrawn};

use super::Session;
use super::outcome::{Ended, Naming, Shown, other_effect, report};
use super::session::{Funds, amount};

#[derive(clap::Args)]
pub struct Faucet {
    /// One or more amounts and symbols, as in "100 USDC 1 FEE".
    #[arg(value_names = ["AMOUNT", "ASSET"], num_args = 2.., required = true, allow_negative_numbers = true)]
    funds: Vec<String>,
    /// Return once the tokens are in the account.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    naming: Naming,
}

#[derive(clap::Args)]
pub struct Deposit {
    /// One or more amounts and symbols, as in "100 USDC all ETH 1 FEE", or just "all".
    #[arg(value_name = "AMOUNT ASSET", num_args = 1.., required = true, allow_negative_numbers = true)]
    funds: Vec<String>,
    /// Return once the funds can be traded, and not as soon as the deposit is in a block.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    naming: Naming,
}

#[derive(clap::Args)]
pub struct Withdraw {
    /// A decimal amount, or "all".
    #[arg(allow_negative_numbers = true)]
    amount: String,
    /// The asset's symbol.
    asset: String,
    /// The ledger account to pay, which starts with `veil1`. The default is the wallet's own.
    #[arg(long, value_name = "ACCOUNT")]
    to: Option<Address>,
    /// Return once the payment is final, and not as soon as it has a receipt.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    naming: Naming,
}

#[derive(clap::Args)]
pub struct Exit {
    /// Go on until everything is in the ledger account, through a freeze if it comes to that.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    naming: Naming,
}

impl Faucet {
    pub async fn run(self, session: &Session) -> Ended {
        let mut wallet = self.naming.open(session, "faucet").await?;
        let slot = |(asset, amount)| match amount {
            Amount::Units(amount) => Ok(Slot { asset, amount }),
            Amount::All => bail!("the faucet needs an amount, as in 100 USDC"),
        };
        let slots = read_funds(wallet.rollup(), &self.funds)?.into_iter().map(slot);
        let request = Request::Faucet(slots.collect::<anyhow::Result<_>>()?);
        let outcome = wallet.run(self.naming.command(request, self.wait)).await;
        report(session, wallet.rollup(), outcome, |effect| {
            let Effect::Minted(funds) = effect else { return Err(other_effect()) };
            let funds = Funds::list(wallet.rollup(), &funds);
            let when = if self.wait { "now" } else { "with the next block" };
            let text = format!("{} in the ledger account {when}.", Funds::sentence(&funds));
            Ok(Shown { json: json!({ "funds": funds, "usable": self.wait }), text })
        })
    }
}

impl Deposit {
    pub async fn run(self, session: &Session) -> Ended {
        let mut wallet = self.naming.open(session, "deposit").await?;
        let funds = match &self.funds[..] {
            [word] if word.trim().eq_ignore_ascii_case("all") => None,
            words => Some(read_funds(wallet.rollup(), words)?),
        };
        let outcome = wallet.run(self.naming.command(Request::Deposit(funds), self.wait)).await;
        report(session, wallet.rollup(), outcome, |effect| {
            let Effect::Deposited(funds) = effect else { return Err(other_effect()) };
            let funds = Funds::list(wallet.rollup(), &funds);
            let when = if self.wait { "now" } else { "once three more blocks make it final" };
            let text = format!("Deposited {}. It can be traded {when}.", Funds::sentence(&funds));
            Ok(Shown { json: json!({ "funds": funds, "usable": self.wait }), text })
        })
    }
}

impl Withdraw {
    pub async fn run(self, session: &Session) -> Ended {
        let mut wallet = self.naming.open(session, "withdraw").await?;
        let asset = wallet.rollup().asset(&self.asset).map_err(anyhow::Error::from)?;
        let amount = amount(wallet.rollup(), &self.amount, asset)?;
        let payee = self.to.map_or(wallet.account(), |address| address.0);
        let request = Request::Withdraw(WithdrawRequest { asset, amount, payee });
        let outcome = wallet.run(self.naming.command(request, self.wait)).await;
        let (rollup, payee) = (wallet.rollup(), Address(payee).to_string());
        report(session, rollup, outcome, |effect| {
            let Effect::Withdrew(Withdrawn { units, receipts, left_behind }) = effect else {
                return Err(other_effect());
            };
            if left_behind > 0 {
                let left = rollup.show(asset, left_behind);
                eprintln!(
                    "{left} stays, in open offers or orders, or in deposits that cannot be used yet"
                );
            }
            let funds = Funds::new(rollup, asset, units);
            let receipts: Vec<_> = receipts.iter().map(ToString::to_string).collect();
            let when = if self.wait { "now" } else { "once its batch settles" };
            let text = format!(
                "Withdrew {funds} to {payee}. It is on the ledger {when}.\nReceipt: {}",
                receipts.join("\nReceipt: ")
            );
            let json = json!({ "funds": [funds], "payee": payee, "receipts": receipts, "usable": self.wait });
            Ok(Shown { json, text })
        })
    }
}

impl Exit {
    pub async fn run(self, session: &Session) -> Ended {
        let mut wallet = self.naming.open(session, "exit").await?;
        let outcome = wallet.run(self.naming.command(Request::Exit, self.wait)).await;
        report(session, wallet.rollup(), outcome, |effect| {
            let Effect::Exited(Exited { demanded, frozen, finished, left, account }) = effect
            else {
                return Err(other_effect());
            };
            let [demanded, left, on_ledger] =
                [demanded, left, account].map(|totals| Funds::list(wallet.rollup(), &totals));
            let text = if finished {
                format!("Nothing is left in the rollup. On the ledger: {}", or_nothing(&on_ledger))
            } else {
                let next = session.command("exit --wait");
                format!(
                    "Demanded {}. Still in the rollup: {}.\nThe operator must pay, or the rollup \
                     freezes and the funds can be claimed. To see it through, run\n  {next}",
                    or_nothing(&demanded),
                    or_nothing(&left),
                )
            };
            let json = json!({
                "finished": finished,
                "frozen": frozen,
                "demanded": demanded,
                "balances": left,
                "ledger_balances": on_ledger,
            });
            Ok(Shown { json, text })
        })
    }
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

fn or_nothing(list: &[Funds]) -> String {
    if list.is_empty() { "nothing".into() } else { Funds::sentence(list) }
}
