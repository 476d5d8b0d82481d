//! Funds in and out: `fund`, `faucet`, `deposit`, `withdraw`, `transfer` and `exit`.

use veil_protocol::Address;
use veil_wallet::{Effect, Request};
use veil_wallet_api::terms::{deposit, faucet, fund, payment, withdrawal};

use super::Session;
use super::outcome::{self, Ended, Naming};

#[derive(clap::Args)]
pub struct Fund {
    /// One or more amounts and symbols, as in "5000 USDC".
    #[arg(value_names = ["AMOUNT", "ASSET"], num_args = 2.., required = true, allow_negative_numbers = true)]
    funds: Vec<String>,
    #[command(flatten)]
    naming: Naming,
}

#[derive(clap::Args)]
pub struct Transfer {
    /// A decimal amount, or "all".
    #[arg(allow_negative_numbers = true)]
    amount: String,
    /// The asset's symbol.
    asset: String,
    /// The ledger account to pay, which starts with `veil1`.
    #[arg(long, value_name = "ACCOUNT")]
    to: Address,
    /// Return once the payment is final, and not as soon as it is in a block.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    naming: Naming,
}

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
    /// The ledger account to pay, which starts with `veil1`. The default is a fresh one of
    /// the wallet's, which nothing on the ledger ties to its deposits.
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
    /// Go on until everything is on the ledger, through a freeze if it comes to that.
    #[arg(long)]
    wait: bool,
    /// Demand the notes on the ledger at once, which shows their contents, and try no withdrawal.
    #[arg(long)]
    force: bool,
    /// After a freeze, take the proofs that notes are unspent from this `veil audit --follow --monitor`,
    /// instead of rebuilding the nullifier set. It need not be trusted.
    #[arg(long, value_name = "http://HOST:PORT")]
    auditor: Option<String>,
    #[command(flatten)]
    naming: Naming,
}

impl Fund {
    pub async fn run(self, session: &Session) -> Ended {
        let mut wallet = self.naming.open(session, "fund").await?;
        let request = fund(wallet.rollup(), &self.funds)?;
        outcome::run(session, &mut wallet, self.naming.command(request, true)).await
    }
}

impl Transfer {
    pub async fn run(self, session: &Session) -> Ended {
        let mut wallet = self.naming.open(session, "transfer").await?;
        let request = payment(wallet.rollup(), &self.amount, &self.asset, self.to.0)?;
        let command = self.naming.command(Request::Transfer(request), self.wait);
        outcome::run(session, &mut wallet, command).await
    }
}

impl Faucet {
    pub async fn run(self, session: &Session) -> Ended {
        let mut wallet = self.naming.open(session, "faucet").await?;
        let request = faucet(wallet.rollup(), &self.funds)?;
        outcome::run(session, &mut wallet, self.naming.command(request, self.wait)).await
    }
}

impl Deposit {
    pub async fn run(self, session: &Session) -> Ended {
        let mut wallet = self.naming.open(session, "deposit").await?;
        let request = deposit(wallet.rollup(), &self.funds)?;
        outcome::run(session, &mut wallet, self.naming.command(request, self.wait)).await
    }
}

impl Withdraw {
    pub async fn run(self, session: &Session) -> Ended {
        let mut wallet = self.naming.open(session, "withdraw").await?;
        let request = withdrawal(&wallet, &self.amount, &self.asset, self.to)?;
        outcome::run(session, &mut wallet, self.naming.command(request, self.wait)).await
    }
}

impl Exit {
    pub async fn run(self, session: &Session) -> Ended {
        if let Some(url) = self.auditor {
            session.auditor.get_or_init(|| url);
        }
        let mut wallet = self.naming.open(session, "exit").await?;
        let command =
            self.naming.command(if self.force { Request::Exit } else { Request::Leave }, self.wait);
        let advise = |effect: &Effect, text: &mut String| {
            if matches!(effect, Effect::Exited(exited) if !exited.finished) {
                *text += &format!(" To see it through, run\n  {}", session.command("exit --wait"));
            }
            Ok(())
        };
        outcome::run_and(session, &mut wallet, command, advise).await
    }
}
