//! Reads the command line, and runs its subcommand.

use std::ffi::OsString;
use std::process::ExitCode;

use clap::error::ErrorKind;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::node::Proofs;
use crate::{Output, describe};

/// A wallet computes on other threads. More workers would only wake each other.
const WALLET_WORKERS: usize = 4;

/// Veilmarket, a private trading rollup.
#[derive(Parser)]
#[command(version = crate::version())]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

#[derive(Subcommand)]
enum Command {
    /// Run the whole system on this machine, through a crash and a reorganization.
    Demo(crate::demo::Command),
    /// Create, start, inspect and stop clusters.
    #[command(subcommand)]
    Cluster(crate::cluster::Command),
    /// Reorganize, configure or export the base ledger.
    Ledger(crate::ledger::Command),
    /// Govern a running chain: its tokens, fee, bond and keys.
    Operator(crate::operator::Command),
    /// Submit a broken receipt to the ledger, which takes part of the operator's bond.
    Challenge(crate::challenge::Command),
    /// Show where one receipt stands, from the ledger alone.
    Receipt(crate::receipt::Command),
    /// Hold, swap and recover funds.
    Wallet(crate::wallet::Command),
    /// Check an account, or convert one from hex.
    Account(crate::account::Command),
    /// Verify every link of the chain, with no key.
    Audit(crate::audit::Command),
    /// Send traffic to a cluster and check every answer.
    Load(crate::load::Command),
    /// Run one node.
    Node(crate::node::Command),
    /// Measure the proof component, or an exchange.
    #[command(subcommand)]
    Bench(crate::bench::Command),
}

/// The whole program. The nodes that it runs make and check their proofs with `proofs`.
pub fn main(proofs: &'static Proofs) -> ExitCode {
    crate::cpu::exit_if_unfit();
    run(proofs)
}

/// Memory holds keys and notes. A kernel that pipes dumps to a program ignores the limit, but not the filter.
fn forbid_core_dumps() {
    let _ = setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });
    let _ = std::fs::write("/proc/self/coredump_filter", "0");
}

/// Apart from `main`, so that none of its instructions runs before the CPU is checked.
#[inline(never)]
fn run(proofs: &Proofs) -> ExitCode {
    forbid_core_dumps();
    let Cli { command, output } = parse(std::env::args_os()).unwrap_or_else(|error| {
        crate::wallet::report_usage(&error);
        error.exit()
    });
    crate::stderr::start();
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    if matches!(command, Command::Wallet(_)) {
        crate::swap::keep_out();
        runtime.worker_threads(WALLET_WORKERS);
    }
    // A demonstration must stop its nodes first.
    if !matches!(command, Command::Demo(_)) {
        crate::panics::end_the_process();
    }
    let runtime = runtime.enable_all().build().expect("a program can start its threads");
    let status = runtime.block_on(perform(command, output, proofs));
    crate::stderr::flush();
    status
}

fn parse(words: impl Iterator<Item = OsString>) -> Result<Cli, clap::Error> {
    let matches = Cli::command().try_get_matches_from(words)?;
    match crate::flags::ignored(&matches) {
        Some(cause) => Err(Cli::command().error(ErrorKind::ArgumentConflict, cause)),
        None => Cli::from_arg_matches(&matches),
    }
}

async fn perform(command: Command, output: Output, proofs: &Proofs) -> ExitCode {
    let result = match command {
        Command::Demo(command) => command.run(output).await,
        Command::Cluster(command) => command.run(output).await,
        Command::Ledger(command) => command.run(output).await,
        Command::Operator(command) => command.run(output).await,
        Command::Challenge(command) => command.run(output).await,
        Command::Receipt(command) => command.run(output).await,
        Command::Wallet(command) => return command.run(output).await,
        Command::Account(command) => command.run(output),
        Command::Audit(command) => command.run(output).await,
        Command::Load(command) => command.run(output).await,
        Command::Node(command) => command.run(proofs).await,
        Command::Bench(command) => command.run(output).await,
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            notice!("error: {}", describe(&error));
            if error.is::<crate::audit::Invalid>() {
                return crate::audit::Invalid::EXIT_STATUS.into();
            }
            ExitCode::FAILURE
        }
    }
}
