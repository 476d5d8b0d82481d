//! Changing a running chain.

use veil_chain::{Call, Decree, Refusal};
use veil_protocol::{Height, SigningKey};

use super::{LedgerClient, LedgerError};

impl LedgerClient {
    /// Signs `decree` with two of the governor's keys, and returns its block once that is final.
    pub async fn decree(
        &self,
        decree: Decree,
        keys: [&SigningKey; 2],
    ) -> Result<Result<Height, Refusal>, LedgerError> {
        let mut status = self.status().await?;
        loop {
            let signed = decree.clone().sign(&status.charter, keys);
            match self.commit_anonymously(Call::Decree(signed.into())).await? {
                // Another decree came first, and shows in the status once it is final.
                Err(Refusal::CharterChanged) => status = self.next_status(&status).await?,
                outcome => return Ok(outcome),
            }
        }
    }
}
