//! Funds in and out: `faucet`, `deposit`, `withdraw` and `exit`.

use std::time::Duration;

use anyhow::ensure;
use serde_json::json;
use veil_protocol::{Address, Slot};
use veil_wallet::{Awaiting, Error, Rollup, Totals, Wallet, WithdrawRequest};

use super::Session;
use super::session::Funds;

/// Leaves the directory unlocked for other commands between two tries at a ledger that is down.
const OUTAGE_PAUSE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Faucet {
    #[command(flatten)]
    funds: FundsList,
    /// Return once the tokens are in the account.
    #[arg(long)]
    wait: bool,
}

#[derive(clap::Args)]
pub struct Deposit {
    #[command(flatten)]
    funds: FundsList,
    /// Return once the funds can be traded, and not as soon as the deposit is in a block.
    #[arg(long)]
    wait: bool,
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
}

#[derive(clap::Args)]
pub struct Exit {
    /// Go on until everything is in the ledger account, through a freeze if it comes to that.
    #[arg(long)]
    wait: bool,
}

#[derive(clap::Args)]
struct FundsList {
    /// One or more amounts and symbols, as in "100 USDC 1 FEE".
    #[arg(value_names = ["AMOUNT", "ASSET"], num_args = 2.., required = true, allow_negative_numbers = true)]
    funds: Vec<String>,
}

impl FundsList {
    fn parse(&self, rollup: &Rollup) -> anyhow::Result<(Vec<Slot>, Vec<Funds>)> {
        let (pairs, rest) = self.funds.as_chunks();
        ensure!(
            rest.is_empty(),
            "give an amount and a symbol for each asset, as in 100 USDC 1 FEE"
        );
        let slots = pairs.iter().map(|[amount, symbol]| rollup.funds(amount, symbol));
        let slots = slots.collect::<Result<Vec<_>, _>>()?;
        let shown = slots.iter().map(|&slot| Funds::of(rollup, slot)).collect();
        Ok((slots, shown))
    }
}

impl Faucet {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let mut wallet = session.open().await?;
        let (slots, funds) = self.funds.parse(wallet.rollup())?;
        let tokens = wallet.faucet(&slots).await?;
        close(wallet, self.wait.then_some(tokens)).await?;
        let when = if self.wait { "now" } else { "with the next block" };
        let text = format!("{} in the ledger account {when}.", Funds::sentence(&funds));
        session.output.print(&json!({ "funds": funds, "usable": self.wait }), text)
    }
}

impl Deposit {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let mut wallet = session.open().await?;
        let (slots, funds) = self.funds.parse(wallet.rollup())?;
        let notes = wallet.deposit(&slots).await?;
        close(wallet, self.wait.then_some(notes)).await?;
        let when = if self.wait { "now" } else { "once three more blocks make it final" };
        let text = format!("Deposited {}. It can be traded {when}.", Funds::sentence(&funds));
        session.output.print(&json!({ "funds": funds, "usable": self.wait }), text)
    }
}

impl Withdraw {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let mut wallet = session.open().await?;
        let rollup = wallet.rollup().clone();
        let asset = rollup.asset(&self.asset)?;
        let all = self.amount.trim().eq_ignore_ascii_case("all");
        let amount = (!all).then(|| rollup.funds(&self.amount, &self.asset)).transpose()?;
        let payee = self.to.map(|address| address.0).unwrap_or(wallet.account());
        let request = WithdrawRequest { asset, amount: amount.map(|funds| funds.amount), payee };

        let done = wallet.withdraw(request).await?;
        if done.repeated {
            eprintln!(
                "an interrupted command made this same withdrawal, so it is not made again; for \
                 another, run the command once more"
            );
        }
        if done.left_behind > 0 {
            let left = rollup.show(asset, done.left_behind);
            eprintln!(
                "{left} stays, in open offers or orders, or in deposits that cannot be used yet"
            );
        }
        if self.wait {
            eprintln!(
                "the withdrawal has its receipt, and goes through even if this command is stopped"
            );
        }
        if let Err(error) = close(wallet, self.wait.then_some(done.payment)).await {
            // Only this failure is a last word, which a rerun would otherwise repeat for ever.
            if matches!(error.downcast_ref(), Some(Error::BrokenReceipt)) {
                done.unreported.reported()?;
            }
            return Err(error);
        }

        let funds = Funds::new(&rollup, asset, done.units);
        let receipts: Vec<_> = done.receipts.iter().map(ToString::to_string).collect();
        let when = if self.wait { "now" } else { "once its batch settles" };
        let text = format!(
            "Withdrew {funds}. It is on the ledger {when}.\nReceipt: {}",
            receipts.join("\nReceipt: ")
        );
        let report = json!({ "funds": [funds], "receipts": receipts, "usable": self.wait, "repeated": done.repeated });
        session.output.print(&report, text)?;
        if let Err(error) = done.unreported.reported() {
            eprintln!("the next such withdrawal will be taken for a repeat of this one: {error}");
        }
        Ok(())
    }
}

impl Exit {
    /// With `--wait` it outlasts any outage of a ledger that it has reached once. Starting over is
    /// safe, because a round saves its transactions before it sends them.
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        loop {
            let Err(error) = self.run_rounds(session).await else { return Ok(()) };
            let is_outage = error.downcast_ref().is_some_and(Error::is_ledger_outage);
            if !(self.wait && is_outage && session.has_connected()) {
                return Err(error);
            }
            eprintln!("{error}\nwaiting for the ledger to come back");
            tokio::time::sleep(OUTAGE_PAUSE).await;
        }
    }

    async fn run_rounds(&self, session: &Session) -> anyhow::Result<()> {
        loop {
            let mut wallet = session.open().await?;
            let round = wallet.exit().await?;
            let demanded = Funds::list(wallet.rollup(), &round.demanded);
            if self.wait && !round.finished {
                close(wallet, Some(round.next_round)).await?;
                continue;
            }
            let balance = wallet.balance().await?;
            let list = |totals: &Totals| Funds::list(wallet.rollup(), totals);
            let (left, on_ledger) = (list(&balance.total), list(&balance.account));
            let finished = round.finished || (round.frozen && left.is_empty());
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
            let report = json!({
                "finished": finished,
                "frozen": round.frozen,
                "demanded": demanded,
                "balances": left,
                "ledger_balances": on_ledger,
            });
            return session.output.print(&report, text);
        }
    }
}

/// Unlocks the directory for other commands before a long wait.
async fn close(wallet: Wallet, awaiting: Option<Awaiting>) -> anyhow::Result<()> {
    drop(wallet);
    if let Some(awaiting) = awaiting {
        awaiting.wait().await?;
    }
    Ok(())
}

fn or_nothing(list: &[Funds]) -> String {
    if list.is_empty() { "nothing".into() } else { Funds::sentence(list) }
}
