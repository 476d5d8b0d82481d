//! Telling a person or a script how a command ended.

use serde::Serialize;
use utoipa::ToSchema;
use veil_protocol::Asset;
use veil_wallet::trader::TradeError;
use veil_wallet::{Command, Effect, Error, Outcome, Rollup, Untold, Verdict};

use super::effects::{self, EffectRow};
use super::error_codes::ErrorCode;
use super::funds::Funds;
use super::shown::Shown;

/// A command that has taken effect.
#[derive(Serialize, ToSchema)]
pub struct Done<T> {
    #[schema(value_type = String, example = "done")]
    outcome: Verdict,
    /// An earlier run did the work, and this one only finished or reported it.
    pub repeated: bool,
    /// What its moves between the wallet's own notes cost.
    fee: Funds,
    /// Their receipts.
    moves: Vec<String>,
    /// The orders that it took off a book.
    ended_orders: Vec<String>,
    /// What else it did or found out, such as that it ended another device's offer.
    warnings: Vec<String>,
    #[serde(flatten)]
    effect: T,
}

#[derive(Serialize, ToSchema)]
pub struct FailureReport {
    /// `refused`, `failed` or `unknown`.
    #[schema(value_type = String)]
    outcome: Verdict,
    error: ErrorRow,
}

#[derive(Serialize, ToSchema)]
struct ErrorRow {
    /// The outcome again.
    #[schema(value_type = String)]
    kind: Verdict,
    code: ErrorCode,
    /// For people. Its words may change in any release.
    message: String,
    /// `null` unless the cause is one that passes.
    retry_after_ms: Option<u32>,
    repeated: bool,
    /// What the moves that it made all the same cost.
    fee: Option<Funds>,
    moves: Vec<String>,
    ended_orders: Vec<String>,
    warnings: Vec<String>,
}

/// Why a command has no result, and what it did all the same.
pub struct Failure {
    pub cause: anyhow::Error,
    pub verdict: Verdict,
    repeated: bool,
    /// The fee and the receipts of its moves, if it made any.
    paid: Option<Box<(Funds, Vec<String>)>>,
    pub ended_orders: Vec<String>,
    warnings: Box<[String]>,
    /// Stands for the command until this has been printed.
    pub untold: Option<Untold>,
}

/// An outcome in words. The wallet keeps it for a rerun until it has been told.
pub type Judged<T> = Result<(Shown<Done<T>>, Untold), Failure>;

pub fn judge_command(
    rollup: &Rollup,
    command: &Command,
    outcome: Outcome,
    finish: impl FnOnce(&Effect, &mut String) -> anyhow::Result<()>,
) -> Judged<EffectRow> {
    let cost = outcome.cost.clone();
    let usable = outcome.usable;
    judge(rollup, outcome, |effect| {
        let mut shown = effects::show(rollup, command, &effect, &cost, usable)?;
        finish(&effect, &mut shown.text).map(|()| shown)
    })
}

/// Puts `outcome` into words, with `show` for its effect.
pub fn judge<E, T>(
    rollup: &Rollup,
    outcome: Outcome<E>,
    show: impl FnOnce(E) -> anyhow::Result<Shown<T>>,
) -> Judged<T> {
    let Outcome { result, verdict, repeated, cost, ended_orders, warnings, untold, .. } = outcome;
    let (fee, moves) =
        (Funds::new(rollup, Asset::FEE, cost.fee.into()), effects::in_hex(&cost.moves));
    let ended_orders: Vec<_> = ended_orders.iter().map(ToString::to_string).collect();
    let (cause, verdict, untold) = match result.map(show) {
        Ok(Ok(Shown { value: effect, mut text })) => {
            let unnamed: Vec<_> = ended_orders.iter().filter(|id| !text.contains(*id)).collect();
            text.extend(unnamed.into_iter().map(|id| format!("\n{}", ended_text(id))));
            text.extend(
                (!moves.is_empty()).then(|| format!("\nThat took {}.", moves_text(&fee, &moves))),
            );
            let value =
                Done { outcome: verdict, repeated, fee, moves, ended_orders, warnings, effect };
            return Ok((Shown { value, text }, untold));
        }
        // It has taken effect, and only a rerun can say how.
        Ok(Err(cause)) => (cause, Verdict::Unknown, None),
        Err(error) => (error.into(), verdict, Some(untold)),
    };
    let paid = (!moves.is_empty()).then(|| (fee, moves).into());
    Err(Failure { cause, verdict, repeated, paid, ended_orders, warnings: warnings.into(), untold })
}

impl Failure {
    /// A run that a fault kept from starting knows nothing of an earlier one, which `may_have_run`.
    pub fn unstarted(cause: anyhow::Error, may_have_run: impl FnOnce() -> bool) -> Self {
        let mut failure = Self::from(cause);
        if may_have_run() {
            failure.verdict = Verdict::Unknown;
        }
        failure
    }

    /// The command may have taken effect.
    pub fn unknown(cause: anyhow::Error) -> Self {
        Self { verdict: Verdict::Unknown, ..cause.into() }
    }

    pub fn is_unknown(&self) -> bool {
        self.verdict == Verdict::Unknown
    }

    pub fn message(&self) -> String {
        let mut lines = vec![describe(&self.cause)];
        if self.is_unknown() {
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

    pub fn report(&self) -> FailureReport {
        let (fee, moves) = self.paid.as_deref().cloned().unzip();
        let error = ErrorRow {
            kind: self.verdict,
            code: ErrorCode::of(&self.cause),
            message: self.message(),
            retry_after_ms: self.cause.downcast_ref().and_then(Error::retry_after_ms),
            repeated: self.repeated,
            fee,
            moves: moves.unwrap_or_default(),
            ended_orders: self.ended_orders.clone(),
            warnings: self.warnings.to_vec(),
        };
        FailureReport { outcome: self.verdict, error }
    }
}

impl FailureReport {
    pub fn with_code(mut self, code: ErrorCode) -> Self {
        self.error.code = code;
        self
    }

    /// Drops each clause of advice that names a command or a flag, which an API's caller has no use for.
    pub fn without_commands(mut self) -> Self {
        let shortened = self.error.message.lines().map(|line| {
            let mut clauses = line.split("; ");
            let cause = clauses.next();
            let advice =
                clauses.filter(|clause| !clause.contains("`veil ") && !clause.contains(" --"));
            Vec::from_iter(cause.into_iter().chain(advice)).join("; ")
        });
        self.error.message = Vec::from_iter(shortened).join("\n");
        self
    }
}

/// An error that came with no verdict of its own.
impl From<anyhow::Error> for Failure {
    fn from(cause: anyhow::Error) -> Self {
        let verdict = match cause.downcast_ref() {
            Some(
                Error::Unknown
                | Error::Undecided(_)
                | Error::Trade(
                    TradeError::Unconfirmed
                    | TradeError::ResumeUnconfirmed
                    | TradeError::OrderUnknown(_)
                    | TradeError::OnlyCancelled(_)
                    | TradeError::UsedElsewhere(_),
                ),
            ) => Verdict::Unknown,
            Some(error) if error.is_refusal() => Verdict::Refused,
            _ => Verdict::Failed,
        };
        let (repeated, ended_orders) = (false, Vec::new());
        Self {
            cause,
            verdict,
            repeated,
            paid: None,
            ended_orders,
            warnings: [].into(),
            untold: None,
        }
    }
}

impl From<Error> for Failure {
    fn from(cause: Error) -> Self {
        anyhow::Error::from(cause).into()
    }
}

/// An error and its causes, leaving out a cause that the message already quotes.
pub fn describe(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(ToString::to_string);
    causes.fold(error.to_string(), |message, cause| {
        if message.contains(&cause) { message } else { format!("{message}: {cause}") }
    })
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

    use serde_json::{Value, json};
    use veil_protocol::Unavailable;

    use super::*;

    #[test]
    fn an_error_has_the_code_of_its_cause_and_the_api_advises_no_command() {
        let report =
            |error: Error| Failure::from(anyhow::Error::from(error).context("pay")).report();
        for (error, code) in [
            (Error::SetAside, "funds_locked"),
            (Error::FeesSetAside, "fee_locked"),
            (Error::Unproven(Error::InvoiceGone.into()), "already_taken"),
            (TradeError::NotPlaced(veil_market::Cause::WouldTake).into(), "would_take"),
        ] {
            assert_eq!(json!(report(error))["error"]["code"], code);
        }
        let shown = json!(report(Error::NoFunds).without_commands());
        assert_eq!(shown["error"]["message"], "pay: the wallet holds too little of that asset");
    }

    #[test]
    fn a_script_can_tell_a_passing_refusal_from_a_failure() {
        let busy = || Unavailable::Overloaded.retry_after(Duration::from_secs(1));
        for (error, kind, retry_after_ms) in [
            (Error::Refused(busy()), "refused", json!(1000)),
            (Error::NoGateway, "failed", Value::Null),
        ] {
            let printed = json!(Failure::from(error).report());
            assert_eq!([&printed["outcome"], &printed["error"]["kind"]], [kind; 2]);
            assert_eq!(printed["error"]["retry_after_ms"], retry_after_ms);
        }
    }
}
