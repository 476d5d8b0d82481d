//! `veil wallet`: one owner's funds.

mod balance;
mod failure;
mod funding;
mod history;
mod keys;
mod order_rows;
mod orders;
mod phrase_prompt;
mod session;
mod swaps;

use std::path::PathBuf;

use veil_api::exchange::Side;

pub use self::failure::exit_code;
use self::session::Session;
use crate::{Output, Target};

#[derive(clap::Args)]
#[command(after_help = "The passphrase comes from VEIL_PASSPHRASE, or else from a prompt.")]
pub struct Command {
    #[command(subcommand)]
    verb: Verb,
    /// The wallet's directory.
    #[arg(long, value_name = "DIR", env = "VEIL_WALLET", global = true)]
    wallet: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Make a wallet, and show its recovery phrase.
    New,
    /// Read a recovery phrase on standard input, and rebuild the wallet from the ledger alone.
    Restore,
    /// Get test tokens into the wallet's ledger account.
    Faucet(funding::Faucet),
    /// Move tokens from the ledger account into the rollup.
    Deposit(funding::Deposit),
    /// Move tokens from the rollup back to the ledger.
    Withdraw(funding::Withdraw),
    /// Show what the wallet holds. Works with the operator down.
    Balance(balance::Command),
    /// Write an offer that whoever gets the file can accept.
    Offer(swaps::Offer),
    /// Take an offer, and return with the receipt.
    Accept(swaps::Accept),
    /// Take back an offer that nobody has accepted.
    Revoke(swaps::Revoke),
    /// Buy on an exchange. Returns once the order has filled or rests.
    Buy(orders::Place),
    /// Sell on an exchange. Returns once the order has filled or rests.
    Sell(orders::Place),
    /// List open orders, or one order's fills.
    Orders(orders::List),
    /// Take an order off the book.
    Cancel(orders::Cancel),
    /// Change an open order's price or amount.
    Replace(orders::Replace),
    /// Show a market's best bid and ask.
    Prices(orders::Prices),
    /// List deposits, trades and withdrawals, with their receipts and status.
    History(history::Command),
    /// Force all funds out to the ledger account, without the operator's help.
    Exit(funding::Exit),
}

impl Command {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        self.run_verb(output).await.inspect_err(|error| {
            if output.json {
                // The error goes to standard error too, so it is not lost if this fails.
                let _ = output.print(&failure::report(error), "");
            }
        })
    }

    async fn run_verb(self, output: Output) -> anyhow::Result<()> {
        let session = &Session::new(self.wallet, self.target, output)?;
        let result = match self.verb {
            Verb::New => keys::new(session),
            Verb::Restore => keys::restore(session).await,
            Verb::Faucet(command) => command.run(session).await,
            Verb::Deposit(command) => command.run(session).await,
            Verb::Withdraw(command) => command.run(session).await,
            Verb::Balance(command) => command.run(session).await,
            Verb::Offer(command) => command.run(session).await,
            Verb::Accept(command) => command.run(session).await,
            Verb::Revoke(command) => command.run(session).await,
            Verb::Buy(command) => command.run(session, Side::Buy).await,
            Verb::Sell(command) => command.run(session, Side::Sell).await,
            Verb::Orders(command) => command.run(session).await,
            Verb::Cancel(command) => command.run(session).await,
            Verb::Replace(command) => command.run(session).await,
            Verb::Prices(command) => command.run(session).await,
            Verb::History(command) => command.run(session).await,
            Verb::Exit(command) => command.run(session).await,
        };
        result.map_err(|error| session.advise(error))
    }
}
