//! How a failed wallet command tells a script what happened.

use std::process::ExitCode;

use serde_json::{Value, json};
use veil_wallet::{Error, Failure};

use crate::describe;

/// 1 is any other failure, and 2 a command line that cannot be parsed.
const OUTCOME_UNKNOWN: u8 = 3;

/// The status with which `veil` ends after `error`.
pub fn exit_code(error: &anyhow::Error) -> ExitCode {
    if kind(error) == Failure::Unknown { OUTCOME_UNKNOWN.into() } else { ExitCode::FAILURE }
}

/// What `--json` prints in place of a result.
pub fn report(error: &anyhow::Error) -> Value {
    let retry_after_ms = error.downcast_ref().and_then(Error::retry_after_ms);
    json!({
        "error": { "kind": kind(error), "message": describe(error), "retry_after_ms": retry_after_ms }
    })
}

fn kind(error: &anyhow::Error) -> Failure {
    error.downcast_ref().map_or(Failure::Failed, Error::failure)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use veil_protocol::Unavailable;

    use super::*;

    #[test]
    fn a_script_can_tell_a_refusal_from_an_unknown_outcome() {
        let busy = Error::Refused(Unavailable::Overloaded.retry_after(Duration::from_secs(1)));
        for (error, kind, retry_after_ms, code) in [
            (busy.into(), "refused", json!(1000), 1),
            (anyhow::Error::from(Error::Unknown).context("advice"), "unknown", Value::Null, 3),
            (Error::NoGateway.into(), "failed", Value::Null, 1),
        ] {
            let printed = &report(&error)["error"];
            assert_eq!(printed["kind"], kind);
            assert_eq!(printed["retry_after_ms"], retry_after_ms);
            assert_eq!(exit_code(&error), ExitCode::from(code));
        }
    }
}
