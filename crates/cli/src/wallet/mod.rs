//! `veil wallet`: one owner's funds.

mod balance;
mod cancel;
mod candles;
mod challenge;
mod funding;
mod history;
mod keys;
mod line_printer;
mod mandates;
mod markets;
mod orders;
mod outcome;
mod passed_files;
mod payments;
mod phrase_prompt;
mod remembered;
mod serve;
mod session;
mod swaps;
mod tokens;

use std::path::PathBuf;
use std::process::ExitCode;

use veil_market::Side;
use veil_wallet_api::outcome::Failure;

use self::outcome::Ended;
use self::session::Session;
use crate::{Output, Target};

#[derive(clap::Args)]
#[command(
    after_help = "The passphrase comes from VEIL_PASSPHRASE, or else from a prompt. A wallet remembers the cluster that it was last given."
)]
pub struct Command {
    #[command(subcommand)]
    verb: Verb,
    /// The wallet's directory.
    #[arg(long, value_name = "DIR", env = "VEIL_WALLET", default_value = "wallet", global = true)]
    wallet: PathBuf,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Make a wallet, and show its recovery phrase.
    New,
    /// Read a recovery phrase on standard input, and rebuild the wallet from the ledger alone.
    Restore,
    /// Show the recovery phrase again.
    Phrase,
    /// Change the passphrase, to one from VEIL_NEW_PASSPHRASE or a prompt.
    Passphrase,
    /// Show a key that lets someone watch this wallet, and spend nothing.
    ViewKey,
    /// Read a view key on standard input, and make a wallet that only shows balances and history.
    Watch,
    /// Get test tokens and deposit them with enough FEE. Returns when they can be traded.
    Fund(funding::Fund),
    /// Get test tokens into the wallet's ledger account.
    Faucet(funding::Faucet),
    /// Move tokens from the ledger account into the rollup.
    Deposit(funding::Deposit),
    /// Move tokens from the rollup back to the ledger.
    Withdraw(funding::Withdraw),
    /// Pay another ledger account from the wallet's, in public.
    Transfer(funding::Transfer),
    /// Show what the wallet holds. Works with the operator down.
    Balance(balance::Command),
    /// Write an invoice, which asks for a private payment. It needs no funds.
    Invoice(payments::Invoice),
    /// Pay an invoice in private, and return with the receipt.
    Pay(payments::Pay),
    /// Write an offer that whoever gets the file can accept.
    Offer(swaps::Offer),
    /// Take an offer, and return with the receipt.
    Accept(swaps::Accept),
    /// Take back open offers or an invoice, or with --all every offer and order that was ever signed.
    Revoke(swaps::Revoke),
    /// Buy on an exchange. Returns once the order has filled or rests.
    Buy(orders::Place),
    /// Sell on an exchange. Returns once the order has filled or rests.
    Sell(orders::Place),
    /// List open orders, or one order's fills.
    Orders(orders::List),
    /// Take an order, or all of them, off the book.
    Cancel(cancel::Command),
    /// Change an open order's price or amount.
    Replace(orders::Replace),
    /// Sign a quote's worst price and size, and write a file that lets another machine move it.
    Mandate(mandates::Mandate),
    /// Move the quotes of mandates, as JSON lines on standard input say. It needs no wallet.
    Quote(mandates::Quote),
    /// List the tokens, and the markets that have resting orders.
    Markets,
    /// Show the best prices at which a market can be traded.
    #[command(visible_alias = "prices")]
    Book(markets::Book),
    /// List a market's past prices, as candles of the midpoint of its best bid and ask.
    Candles(candles::Command),
    /// List every change of funds, with its time and status.
    History(history::Command),
    /// Take all funds out to the ledger: by withdrawals if the operator works, and else by force.
    Exit(funding::Exit),
    /// Challenge broken and overdue receipts, and collect the compensation.
    Challenge(challenge::Command),
    /// Add, list or revoke tokens for `serve` that only read, or trade within limits.
    #[command(subcommand)]
    Token(tokens::Command),
    /// Serve the wallet to programs on this machine, as a JSON API with a WebSocket feed.
    Serve(serve::Command),
    /// Serve a page on which to trade in a browser, and the API with it.
    App(serve::Command),
}

impl Command {
    /// Prints its own failure, because a script has to be told more than the cause.
    pub async fn run(self, output: Output) -> ExitCode {
        let session = Session::new(self.wallet, self.target, output);
        match self.verb.run(&session).await {
            Ok(()) => ExitCode::SUCCESS,
            Err(failure) => outcome::print_failure(&session, failure),
        }
    }
}

/// Tells a script that asked for JSON why its command line was not understood.
pub fn report_usage(error: &clap::Error) {
    let has = |word| std::env::args_os().any(|argument| argument == word);
    if error.use_stderr() && has("wallet") && has("--json") {
        let text = error.to_string();
        let cause = text.split("\n\n").next().unwrap_or_default().trim_start_matches("error: ");
        let failure = Failure::from(anyhow::Error::msg(cause.to_owned()));
        let _ = Output { json: true }.print(&failure.report(), "");
    }
}

impl Verb {
    async fn run(self, session: &Session) -> Ended {
        match self {
            Self::New => keys::new(session)?,
            Self::Restore => keys::restore(session).await?,
            Self::Phrase => keys::phrase(session)?,
            Self::Passphrase => keys::passphrase(session)?,
            Self::ViewKey => keys::view_key(session).await?,
            Self::Watch => keys::watch(session).await?,
            Self::Fund(command) => command.run(session).await?,
            Self::Transfer(command) => command.run(session).await?,
            Self::Faucet(command) => command.run(session).await?,
            Self::Deposit(command) => command.run(session).await?,
            Self::Withdraw(command) => command.run(session).await?,
            Self::Balance(command) => command.run(session).await?,
            Self::Invoice(command) => command.run(session).await?,
            Self::Pay(command) => command.run(session).await?,
            Self::Offer(command) => command.run(session).await?,
            Self::Accept(command) => command.run(session).await?,
            Self::Revoke(command) => command.run(session).await?,
            Self::Buy(command) => command.run(session, Side::Buy).await?,
            Self::Sell(command) => command.run(session, Side::Sell).await?,
            Self::Orders(command) => command.run(session).await?,
            Self::Cancel(command) => command.run(session).await?,
            Self::Replace(command) => command.run(session).await?,
            Self::Mandate(command) => command.run(session).await?,
            Self::Quote(command) => command.run(session).await?,
            Self::Markets => markets::list(session).await?,
            Self::Book(command) => command.run(session).await?,
            Self::Candles(command) => command.run(session).await?,
            Self::History(command) => command.run(session).await?,
            Self::Token(command) => command.run(session).await?,
            Self::Challenge(command) => command.run(session).await?,
            Self::Serve(command) => command.run(session).await?,
            Self::App(command) => command.with_page().run(session).await?,
            Self::Exit(command) => command.run(session).await?,
        }
        Ok(())
    }
}
