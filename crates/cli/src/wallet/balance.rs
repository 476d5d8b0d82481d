//! `balance`.

use veil_wallet::{Balance, Wallet};
use veil_wallet_api::balance::BalanceReport;

use super::Session;

#[derive(clap::Args)]
pub struct Command {
    /// First wait until every deposit so far can be used.
    #[arg(long)]
    wait: bool,
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let mut wallet = session.open().await?;
        if self.wait {
            wallet.await_usable_deposits().await?;
        }
        let balance = wallet.balance().await?;
        print(session, wallet, &balance)
    }
}

pub fn print(session: &Session, wallet: Wallet, balance: &Balance) -> anyhow::Result<()> {
    let report = BalanceReport::new(wallet.rollup(), balance);
    drop(wallet);
    session.output.print(&report, report.lines().join("\n"))
}
