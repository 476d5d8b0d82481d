//! The `veil` command.

use std::ffi::OsString;
use std::process::ExitCode;

use clap::error::ErrorKind;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use rustix::process::{Resource, Rlimit, setrlimit};
use veil::{Output, describe, notice};

// Proving allocates and frees gigabytes, and the system allocator faults all of it in each time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A wallet computes on other threads. More workers would only wake each other.
const WALLET_WORKERS: usize = 4;

/// Veilmarket, a private trading rollup.
#[derive(Parser)]
#[command(version = veil::version())]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

#[derive(Subcommand)]
enum Command {
    /// Run the whole system on this machine, through a crash and a reorganization.
    Demo(veil::demo::Command),
    /// Create, start, inspect and stop clusters.
    #[command(subcommand)]
    Cluster(veil::cluster::Command),
    /// Reorganize, configure or export the base ledger.
    Ledger(veil::ledger::Command),
    /// Govern a running chain: its tokens, fee, bond and keys.
    Operator(veil::operator::Command),
    /// Submit a broken receipt to the ledger, which takes part of the operator's bond.
    Challenge(veil::challenge::Command),
    /// Show where one receipt stands, from the ledger alone.
    Receipt(veil::receipt::Command),
    /// Hold, swap and recover funds.
    Wallet(veil::wallet::Command),
    /// Check an account, or convert one from hex.
    Account(veil::account::Command),
    /// Verify every link of the chain, with no key.
    Audit(veil::audit::Command),
    /// Send traffic to a cluster and check every answer.
    Load(veil::load::Command),
    /// Run one node.
    Node(veil::node::Command),
    /// Measure the proof component, or an exchange.
    #[command(subcommand)]
    Bench(veil::bench::Command),
}

fn main() -> ExitCode {
    veil::cpu::exit_if_unfit();
    run()
}

/// Memory holds keys and notes. A kernel that pipes dumps to a program ignores the limit, but not the filter.
fn forbid_core_dumps() {
    let _ = setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });
    let _ = std::fs::write("/proc/self/coredump_filter", "0");
}

/// Apart from `main`, so that none of its instructions runs before the CPU is checked.
#[inline(never)]
fn run() -> ExitCode {
    forbid_core_dumps();
    let Cli { command, output } = parse(std::env::args_os()).unwrap_or_else(|error| {
        veil::wallet::report_usage(&error);
        error.exit()
    });
    veil::stderr::start();
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    if matches!(command, Command::Wallet(_)) {
        veil::swap::keep_out();
        runtime.worker_threads(WALLET_WORKERS);
    }
    // A demonstration must stop its nodes first.
    if !matches!(command, Command::Demo(_)) {
        veil::panics::end_the_process();
    }
    let runtime = runtime.enable_all().build().expect("a program can start its threads");
    let status = runtime.block_on(perform(command, output));
    veil::stderr::flush();
    status
}

fn parse(words: impl Iterator<Item = OsString>) -> Result<Cli, clap::Error> {
    let matches = Cli::command().try_get_matches_from(words)?;
    match veil::flags::ignored(&matches) {
        Some(cause) => Err(Cli::command().error(ErrorKind::ArgumentConflict, cause)),
        None => Cli::from_arg_matches(&matches),
    }
}

async fn perform(command: Command, output: Output) -> ExitCode {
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
        Command::Node(command) => command.run().await,
        Command::Bench(command) => command.run(output).await,
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            notice!("error: {}", describe(&error));
            if error.is::<veil::audit::Invalid>() {
                return veil::audit::Invalid::EXIT_STATUS.into();
            }
            ExitCode::FAILURE
        }
    }
}
