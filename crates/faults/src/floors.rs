//! Committing ledger transactions through a power cut, whose floor under nonces ends those that wait.

use anyhow::Result;
use veil_api::ledger::{LedgerClient, Until};
use veil_chain::{Call, FLOOR_STEP, Refusal, Transaction};
use veil_protocol::{ChainId, SigningKey};

/// Makes the call that is to have this nonce.
pub type CallAt<'a> = &'a (dyn Fn(u64) -> Call + Sync);

/// Makes `calls` final from the nonce `first` on, and returns the nonce of the last. Like a wallet, it signs
/// again those that a floor has ended. Any other refusal is an error.
pub async fn commit_across_floors(
    ledger: &LedgerClient,
    (key, chain): (&SigningKey, &ChainId),
    mut first: u64,
    mut calls: &[CallAt<'_>],
) -> Result<u64> {
    loop {
        let sign =
            |(call, nonce): (&CallAt, u64)| Transaction::sign(key, chain, nonce, call(nonce));
        let signed = Vec::from_iter(calls.iter().zip(first..).map(sign));
        let outcomes = ledger.commit(&signed, Until::Final).await?;
        let paid = outcomes.iter().take_while(|outcome| outcome.is_ok()).count();
        match outcomes.into_iter().find_map(Result::err) {
            None => return Ok(first + paid as u64 - 1),
            Some(Refusal::NonceUsed { expected }) if expected / FLOOR_STEP > first / FLOOR_STEP => {
                (first, calls) = (expected, &calls[paid..]);
            }
            Some(refusal) => return Err(refusal.into()),
        }
    }
}
