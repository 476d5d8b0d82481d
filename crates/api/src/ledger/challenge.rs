//! Holding the operator to a receipt.

use veil_chain::{Call, Challenge, Refusal};
use veil_protocol::{CompensationClaim, Height, LineCompensationClaim, Receipt};

use super::{LedgerClient, LedgerError};

impl LedgerClient {
    /// Challenges each leg of `receipt`. Returns the last final block that took bond for one, or
    /// else why none did.
    pub async fn challenge(
        &self,
        receipt: &Receipt,
    ) -> Result<Result<Height, Refusal>, LedgerError> {
        let Some(signer) = self.status().await?.charter.signer_of(receipt) else {
            return Ok(Err(Refusal::ForgedReceipt));
        };
        let legs = (0..=u8::MAX).take(receipt.promise.legs.len());
        let challenges =
            legs.map(|leg| Challenge { receipt: receipt.clone(), signer, leg, evidence: None });
        let verdicts =
            futures::future::try_join_all(challenges.map(|each| self.challenge_leg(each))).await?;
        let upheld = verdicts.iter().flatten().max().copied();
        // A kept leg says least about a receipt that was refused.
        let refusals = verdicts.into_iter().filter_map(Result::err);
        let refusal = refusals.min_by_key(|refusal| *refusal == Refusal::ReceiptKept);
        Ok(upheld.ok_or(refusal.unwrap_or(Refusal::BadEvidence)))
    }

    /// Collects what challenges have set aside for a leg's owner, and returns once that is final.
    pub async fn compensate(
        &self,
        claim: CompensationClaim,
    ) -> Result<Result<Height, Refusal>, LedgerError> {
        self.commit_anonymously(Call::Compensate(claim)).await
    }

    /// Claims the compensation for a leg that spent a note of a line.
    pub async fn compensate_line(
        &self,
        claim: LineCompensationClaim,
    ) -> Result<Result<Height, Refusal>, LedgerError> {
        self.commit_anonymously(Call::CompensateLine(claim.into())).await
    }

    /// Evidence takes a scan, so it is gathered only once the ledger has asked for it.
    async fn challenge_leg(
        &self,
        mut challenge: Challenge,
    ) -> Result<Result<Height, Refusal>, LedgerError> {
        let send = |it: &Challenge| self.commit_anonymously(Call::Challenge(it.clone().into()));
        let leg = challenge.receipt.promise.legs[usize::from(challenge.leg)];
        loop {
            match send(&challenge).await? {
                Err(Refusal::BadEvidence) if challenge.evidence.is_none() => {}
                verdict => return Ok(verdict),
            }
            // There is none while the note that the ledger saw is not final.
            challenge.evidence = self.evidence(leg.position).await?;
            if challenge.evidence.as_ref().is_some_and(|it| it.commitment == leg.commitment) {
                return Ok(Err(Refusal::ReceiptKept));
            }
        }
    }
}
