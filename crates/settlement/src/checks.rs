//! What settlement needs of the proof system, and its checks on what provers return.

use std::sync::Arc;

use bytes::Bytes;
use veil_api::proving::JobId;
use veil_proof::GroupProof;
use veil_protocol::{SigningKey, Statement, Violation};

use crate::voucher;

/// The checks on what provers return. No released program has any but [`ProofCheck::REAL`], and
/// the ledger makes its own.
#[derive(Clone, Copy)]
pub struct ProofCheck {
    pub batch: fn(&Statement, &[u8]) -> Result<(), Violation>,
    pub group: fn(&[&Statement], &GroupProof) -> Result<(), Violation>,
    /// The rows that a batch takes in its group's proof.
    pub rows: fn(&Statement) -> usize,
}

impl ProofCheck {
    pub const REAL: Self = Self {
        batch: veil_proof::verify_batch,
        group: veil_proof::verify_group,
        rows: veil_proof::group_rows,
    };
}

pub(crate) enum Checked {
    Batch { proof: Bytes, voucher: Bytes },
    Group(GroupProof),
}

pub(crate) fn check_batch(
    verifier: ProofCheck,
    operator: Option<&SigningKey>,
    job: &JobId,
    statement: &Statement,
    proof: &[u8],
    voucher: &[u8],
) -> Result<Checked, Violation> {
    if !operator.is_some_and(|operator| voucher::fits(voucher, operator, job, proof)) {
        (verifier.batch)(statement, proof)?;
        tracing::debug!(batch = job.first, "verified a proof");
    }
    let voucher = operator.map(|operator| voucher::issue(operator, job, proof)).unwrap_or_default();
    // The proof is copied, or it would keep its request's whole buffer until it is final.
    Ok(Checked::Batch { proof: Bytes::copy_from_slice(proof), voucher })
}

pub(crate) fn check_group(
    verifier: ProofCheck,
    statements: &[Arc<Statement>],
    proof: &[u8],
) -> Result<Checked, Violation> {
    let proof = borsh::from_slice(proof).map_err(|error| Violation::BadProof(error.to_string()))?;
    (verifier.group)(&Vec::from_iter(statements.iter().map(Arc::as_ref)), &proof)?;
    Ok(Checked::Group(proof))
}

#[cfg(test)]
mod tests {
    use veil_sample::{Mix, Sample};

    use super::*;

    const REJECTING: ProofCheck =
        ProofCheck { batch: |_, _| Err(Violation::BadProof(String::new())), ..ProofCheck::REAL };

    #[test]
    fn a_voucher_spares_the_check_only_of_the_very_proof_that_a_builder_verified() {
        let witness = Sample::new(1, 0, 2).unwrap().batch(Mix::swaps(1)).unwrap();
        let (statement, proof) = (&witness.statement, veil_proof::prove_batch(&witness, || false));
        let (job, proof) = (JobId::of_batch(0, statement.digest()), proof.unwrap());
        let [operator, stranger] = [1, 2].map(|byte| SigningKey::from_bytes(&[byte; 32]));
        let real =
            |proof| check_batch(ProofCheck::REAL, Some(&operator), &job, statement, proof, &[]);
        assert!(real(&proof[1..]).is_err());
        let Ok(Checked::Batch { voucher, .. }) = real(&proof) else { panic!("it is valid") };

        let spares = |key, job, proof, voucher| {
            check_batch(REJECTING, key, job, statement, proof, voucher).is_ok()
        };
        let (other_job, forged) =
            (JobId::of_batch(0, [0; 32]), voucher::issue(&stranger, &job, &proof));
        assert!(spares(Some(&operator), &job, &proof, &voucher));
        assert!(!spares(Some(&operator), &job, &proof[1..], &voucher));
        assert!(!spares(Some(&operator), &other_job, &proof, &voucher));
        assert!(!spares(Some(&operator), &job, &proof, &forged));
        assert!(!spares(Some(&operator), &job, &proof, &[]));
        assert!(!spares(None, &job, &proof, &voucher));
    }
}
