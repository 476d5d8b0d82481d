//! Telling a person or a script how a command ended.

use std::fmt::Write;
use std::process::ExitCode;

use serde_json::{Value, json};
use veil_protocol::Asset;
use veil_wallet::{
    Command, Cost, Effect, Error, Outcome, Request, RequestId, Rollup, Verdict, Wallet,
};

use super::Session;
use super::session::Funds;
use crate::describe;

/// 1 is any other failure, and 2 a command line that cannot be parsed.
const OUTCOME_UNKNOWN: u8 = 3;

/// The flag of every command that moves money.
#[derive(clap::Args)]
pub struct Naming {
    /// Names this request. A rerun with the same id, at any later time, only reports the first outcome.
    #[arg(long, value_name = "ID", allow_hyphen_values = true)]
    pub request_id: Option<RequestId>,
}

/// A result, for scripts and for people.
pub struct Shown {
    pub json: Value,
    pub text: String,
}

/// Why a command has no result, and what it did all the same.
pub struct Failure {
    cause: anyhow::Error,
    verdict: Verdict,
    repeated: bool,
    /// The fee and the receipts of its moves, if it made any.
    paid: Option<Box<(Funds, Vec<String>)>>,
    ended_orders: Vec<String>,
    /// Stands for the command until this has been printed.
    untold: Option<veil_wallet::Untold>,
}

pub type Ended = Result<(), Failure>;

impl Naming {
    /// Opens the wallet for the command `verb`.
    pub async fn open(&self, session: &Session, verb: &str) -> Result<Wallet, Failure> {
        session.open().await.map_err(|cause| self.unstarted(session, verb, cause))
    }

    /// A run that could not even look at the wallet knows nothing of an earlier one.
    pub fn unstarted(&self, session: &Session, verb: &str, cause: anyhow::Error) -> Failure {
        let mut failure = Failure::from(cause);
        if failure.verdict == Verdict::Failed
            && veil_wallet::may_have_run(&session.dir, verb, self.request_id.as_ref())
        {
            failure.verdict = Verdict::Unknown;
        }
        failure
    }

    pub fn command(&self, request: Request, wait: bool) -> Command {
        Command { request, id: self.request_id.clone(), wait }
    }
}

/// Prints `outcome`, and only then lets the wallet forget it.
pub fn report(
    session: &Session,
    rollup: &Rollup,
    outcome: Outcome,
    show: impl FnOnce(Effect) -> anyhow::Result<Shown>,
) -> Ended {
    let Outcome { result, verdict, repeated, cost, ended_orders, untold } = outcome;
    let Cost { fee, moves } = cost;
    let fee = Funds::new(rollup, Asset::FEE, fee.into());
    let moves: Vec<_> = moves.iter().map(ToString::to_string).collect();
    let ended_orders: Vec<_> = ended_orders.iter().map(ToString::to_string).collect();
    let print = |effect| {
        let Shown { mut json, mut text } = show(effect)?;
        if repeated {
            eprintln!("an earlier run of this command did this, so it is not done again");
        }
        let unnamed: Vec<_> = ended_orders.iter().filter(|id| !text.contains(*id)).collect();
        text.extend(unnamed.into_iter().map(|id| format!("\n{}", ended_text(id))));
        if !moves.is_empty() {
            write!(text, "\nThat took {}.", moves_text(&fee, &moves))?;
        }
        let common = [
            ("outcome", json!(Verdict::Done)),
            ("repeated", json!(repeated)),
            ("fee", json!(fee)),
            ("moves", json!(moves)),
            ("ended_orders", json!(ended_orders)),
        ];
        common.into_iter().for_each(|(field, value)| json[field] = value);
        session.output.print(&json, text)
    };
    let (cause, verdict, untold) = match result.map(print) {
        Ok(Ok(())) => {
            forget(untold);
            return Ok(());
        }
        // It has taken effect, and only a rerun can say how.
        Ok(Err(cause)) => (cause, Verdict::Unknown, None),
        Err(error) => (error.into(), verdict, Some(untold)),
    };
    let paid = (!moves.is_empty()).then(|| (fee, moves).into());
    Err(Failure { cause, verdict, repeated, paid, ended_orders, untold })
}

/// For a match on the one effect that a request can have.
pub fn other_effect() -> anyhow::Error {
    anyhow::anyhow!("the wallet has saved another kind of outcome for this request")
}

impl Failure {
    /// Prints it, and returns the status with which `veil` ends.
    pub fn print(mut self, output: crate::Output, session: Option<&Session>) -> ExitCode {
        if let Some(session) = session {
            self.cause = session.advise(self.cause);
        }
        // One of the two streams is enough.
        let _ = output.json.then(|| output.print(&self.json(), ""));
        eprintln!("error: {}", self.message());
        self.untold.into_iter().for_each(forget);
        if self.verdict == Verdict::Unknown { OUTCOME_UNKNOWN.into() } else { ExitCode::FAILURE }
    }

    fn message(&self) -> String {
        let mut lines = vec![describe(&self.cause)];
        if self.verdict == Verdict::Unknown {
            lines.push(
                "The command may have taken effect, or may yet. Run it again to find out; it \
                 takes effect only once."
                    .into(),
            );
        }
        lines.extend(self.ended_orders.iter().map(|id| ended_text(id)));
        let paid = self.paid.as_deref();
        lines.extend(paid.map(|(fee, moves)| format!("It had made {}.", moves_text(fee, moves))));
        lines.join("\n")
    }

    fn json(&self) -> Value {
        let (fee, moves) = self.paid.as_deref().cloned().unzip();
        json!({
            "outcome": self.verdict,
            "error": {
                "kind": self.verdict,
                "message": self.message(),
                "retry_after_ms": self.cause.downcast_ref().and_then(Error::retry_after_ms),
                "repeated": self.repeated,
                "fee": fee,
                "moves": moves.unwrap_or_default(),
                "ended_orders": self.ended_orders,
            },
        })
    }
}

/// An error before anything was sent.
impl From<anyhow::Error> for Failure {
    fn from(cause: anyhow::Error) -> Self {
        let is_refusal = cause.downcast_ref().is_some_and(Error::is_refusal);
        let verdict = if is_refusal { Verdict::Refused } else { Verdict::Failed };
        let (repeated, ended_orders) = (false, Vec::new());
        Self { cause, verdict, repeated, paid: None, ended_orders, untold: None }
    }
}

impl From<Error> for Failure {
    fn from(cause: Error) -> Self {
        anyhow::Error::from(cause).into()
    }
}

fn forget(untold: veil_wallet::Untold) {
    if let Err(error) = untold.reported() {
        eprintln!("the next such command will be taken for a rerun of this one: {error}");
    }
}

fn ended_text(order: &str) -> String {
    format!("Order {order} has been taken off the book.")
}

fn moves_text(fee: &Funds, moves: &[String]) -> String {
    let noun = if moves.len() == 1 { "move" } else { "moves" };
    format!("{} {noun} between the wallet's own notes, for {fee}", moves.len())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use veil_api::exchange::Ending;
    use veil_protocol::Unavailable;

    use super::*;

    #[test]
    fn a_script_can_tell_a_passing_refusal_from_a_failure() {
        let busy = || Unavailable::Overloaded.retry_after(Duration::from_secs(1));
        for (error, kind, retry_after_ms) in [
            (Error::Refused(busy()), "refused", json!(1000)),
            (Error::NotPlaced(Ending::Refused(busy())), "refused", json!(1000)),
            (Error::NoGateway, "failed", Value::Null),
        ] {
            let printed = Failure::from(error).json();
            assert_eq!([&printed["outcome"], &printed["error"]["kind"]], [kind; 2]);
            assert_eq!(printed["error"]["retry_after_ms"], retry_after_ms);
        }
    }
}
