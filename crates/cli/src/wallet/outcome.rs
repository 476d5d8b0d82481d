//! Running a command, and printing how it ended.

use std::process::ExitCode;

use anyhow::ensure;
use serde::Serialize;
use veil_wallet::trader::Trader;
use veil_wallet::{Command, Effect, Error, Request, RequestId, Untold, Wallet};
use veil_wallet_api::outcome::{Failure, Judged, judge_command};
use veil_wallet_api::shown::Shown;

use super::Session;

/// 1 is any other failure, and 2 a command line that cannot be parsed.
const OUTCOME_UNKNOWN: u8 = 3;

/// The flag of every command that moves money.
#[derive(clap::Args)]
pub struct Naming {
    /// Names this request. Once it is done, a rerun with the same id only reports that, at any later time.
    #[arg(long, value_name = "ID", allow_hyphen_values = true)]
    pub request_id: Option<RequestId>,
}

pub type Ended = Result<(), Failure>;

impl Naming {
    /// Opens the wallet for the command `verb`.
    pub async fn open(&self, session: &Session, verb: &str) -> Result<Wallet, Failure> {
        session.open().await.map_err(|cause| self.unstarted(session, verb, cause))
    }

    /// The same for a command that needs only the desk.
    pub async fn trader(&self, session: &Session, verb: &str) -> Result<Trader, Failure> {
        let trader = match session.trader().await {
            Err(cause) if matches!(cause.downcast_ref(), Some(Error::Frozen)) => {
                self.trader_after_freeze(session, verb).await
            }
            trader => trader,
        };
        trader.map_err(|cause| self.unstarted(session, verb, cause))
    }

    /// A freeze refuses only a new order. The desk still has the outcome of an earlier one.
    async fn trader_after_freeze(&self, session: &Session, verb: &str) -> anyhow::Result<Trader> {
        let trader = session.trader_to_read().await?;
        let id = self.request_id.as_ref();
        let is_rerun = match id {
            _ if veil_wallet::may_have_run(&session.dir, verb, id) => Ok(true),
            Some(id) => trader.order_placed_as(id).await.map(|order| order.is_some()),
            None => Ok(false),
        };
        ensure!(is_rerun.map_err(|cause| Error::Undecided(cause.into()))?, Error::Frozen);
        Ok(trader)
    }

    pub fn unstarted(&self, session: &Session, verb: &str, cause: anyhow::Error) -> Failure {
        let id = self.request_id.as_ref();
        Failure::unstarted(cause, || veil_wallet::may_have_run(&session.dir, verb, id))
    }

    pub fn command(&self, request: Request, wait: bool) -> Command {
        Command { request, id: self.request_id.clone(), wait }
    }
}

/// Runs `command`, prints its outcome, and only then lets the wallet forget it.
pub async fn run(session: &Session, wallet: &mut Wallet, command: Command) -> Ended {
    run_and(session, wallet, command, |_, _| Ok(())).await
}

/// [`run`], with a last step that can add to the text.
pub async fn run_and(
    session: &Session,
    wallet: &mut Wallet,
    command: Command,
    finish: impl FnOnce(&Effect, &mut String) -> anyhow::Result<()>,
) -> Ended {
    let outcome = wallet.run(command.clone()).await;
    wallet.release();
    print(session, judge_command(wallet.rollup(), &command, outcome, finish))
}

/// Prints an outcome that is done, and only then lets the wallet forget it.
pub fn print(session: &Session, judged: Judged<impl Serialize>) -> Ended {
    let (Shown { value, text }, untold) = judged?;
    if value.repeated {
        notice!("an earlier run of this command did this, so it is not done again");
    }
    let printed = session.output.print_with(&value, text, |line| untold.print(line));
    printed.map_err(Failure::unknown)?;
    forget(untold);
    Ok(())
}

/// Returns the status with which `veil` ends.
pub fn print_failure(session: &Session, mut failure: Failure) -> ExitCode {
    let output = session.output;
    failure.cause = session.advise(failure.cause);
    // One of the two streams is enough.
    let untold = failure.untold.take().unwrap_or_default();
    let _ = output.json.then(|| output.print_with(&failure.report(), "", |it| untold.print(it)));
    notice!("error: {}", failure.message());
    forget(untold);
    if failure.is_unknown() { OUTCOME_UNKNOWN.into() } else { ExitCode::FAILURE }
}

fn forget(untold: Untold) {
    if let Err(error) = untold.reported() {
        notice!("the next such command will be taken for a rerun of this one: {error}");
    }
}
