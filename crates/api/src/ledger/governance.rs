//! Changing a running chain.

use veil_chain::{Call, Decree, Refusal};
use veil_protocol::{Charter, Height, SigningKey};
use veil_rpc::Trust;

use super::{LedgerClient, LedgerError};

/// What `charter` says about certificates.
pub fn trust_in(charter: &Charter) -> Trust {
    Trust {
        revision: charter.revision,
        authority: charter.authorities.first().copied(),
        kept: charter.kept_certificates.clone(),
        revoked: charter.revoked_certificates.clone(),
    }
}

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
