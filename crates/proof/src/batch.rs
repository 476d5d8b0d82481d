//! One batch: its whole proof, and the head that is cut from it.

use veil_protocol::{Encoded, Statement, Violation, Witness, hash_of};

use crate::deferred::{Obligation, Reading, Stark};
use crate::parts::{self, Heads, NAMES, Proof, check_if_claimed, rejected};
use crate::stark::InvalidProof;
use crate::stark::field_hash::State;
use crate::{ProveError, nullifiers, private};

/// Proves a batch on the calling thread. `cancelled` is asked before each STARK.
///
/// The proof is for [`verify_batch`] and [`aggregate`](crate::aggregate), and is never posted.
pub fn prove_batch(witness: &Witness, cancelled: impl Fn() -> bool) -> Result<Vec<u8>, ProveError> {
    let statement = &witness.statement;
    let carry_on = || if cancelled() { Err(ProveError::Cancelled) } else { Ok(()) };
    check_derived(statement)?;

    carry_on()?;
    let nullifiers = nullifiers::prove(statement, &witness.nullifiers)?;
    carry_on()?;
    Ok(Proof([private::prove(witness)?, nullifiers]).encode())
}

/// A decoded statement could hold any counts, and those size the prover's tables.
fn check_derived(statement: &Statement) -> Result<(), ProveError> {
    let Statement { rules, parent, inbox, batch, .. } = statement;
    match parent.advance(rules, inbox.clone(), batch.clone()) {
        Ok(derived) if derived == *statement => Ok(()),
        _ => Err(ProveError::BadWitness("its statement does not follow from the batch")),
    }
}

/// Checks a proof from [`prove_batch`]. One that passes can be aggregated.
pub fn verify_batch(statement: &Statement, proof: &[u8]) -> Result<(), Violation> {
    Cut::of(statement, proof).map(drop)
}

/// The rows that a batch takes in its group, of [`GROUP_ROWS_MAX`](crate::GROUP_ROWS_MAX).
pub fn group_rows(statement: &Statement) -> usize {
    starks(statement).iter().flatten().map(|stark| stark.rows()).sum()
}

/// In the order of [`NAMES`]. `None` where the batch claims nothing.
pub(crate) fn starks(statement: &Statement) -> [Option<Box<dyn Stark>>; 2] {
    [private::stark(statement), nullifiers::stark(statement)]
}

/// A head that fits its statement. It proves nothing until
/// [`verify_queries`](crate::verify_queries) accepts it.
#[derive(Clone)]
pub struct CheckedHead {
    /// Covers the statement and the head.
    pub(crate) digest: [u8; 32],
    /// One for each STARK that the batch has.
    pub(crate) obligations: Vec<Obligation>,
}

/// Rules G1 to G5, for a statement from `RollupState::advance`.
pub fn check_head(statement: &Statement, head: &[u8]) -> Result<CheckedHead, Violation> {
    check_head_with(&starks(statement), statement, head)
}

fn check_head_with(
    starks: &[Option<Box<dyn Stark>>; 2],
    statement: &Statement,
    head: &[u8],
) -> Result<CheckedHead, Violation> {
    let (Heads(heads), mut obligations) = (parts::decode(head)?, Vec::new());
    for ((stark, head), name) in starks.iter().zip(heads).zip(NAMES) {
        let checked = check_if_claimed(stark.as_ref(), &head, |stark, head| stark.check_head(head));
        obligations.extend(checked.map_err(rejected(name))?);
    }
    Ok(CheckedHead {
        digest: hash_of("veil/head", &(parts::context(statement), head)),
        obligations,
    })
}

/// A valid proof, cut into what is posted and what the group's STARK proves.
pub(crate) struct Cut {
    pub head: Vec<u8>,
    pub checked: CheckedHead,
    /// The input of each step of each obligation.
    pub inputs: Vec<State>,
}

impl Cut {
    /// The proof must pass both Plonky3's verifier and the checks that a group will make.
    pub fn of(statement: &Statement, proof: &[u8]) -> Result<Self, Violation> {
        let (Proof(proofs), starks) = (parts::decode(proof)?, starks(statement));
        let (mut heads, mut records) = (Heads(Default::default()), Vec::new());
        for (part, (stark, proof)) in starks.iter().zip(proofs).enumerate() {
            let read = check_if_claimed(stark.as_ref(), &proof, |stark, proof| {
                let Reading { verdict, head, record } = stark.read(proof)?;
                heads.0[part] = head;
                verdict.map(|()| record)
            });
            records.extend(read.map_err(rejected(NAMES[part]))?);
        }

        let (head, mut inputs) = (heads.encode(), Vec::new());
        let checked = check_head_with(&starks, statement, &head)?;
        for (obligation, record) in checked.obligations.iter().zip(&records) {
            let unmet = || InvalidProof::Rejected("its answers do not fit its head".into());
            inputs
                .extend(obligation.answer(record).ok_or_else(unmet).map_err(rejected("queries"))?);
        }
        Ok(Self { head, checked, inputs })
    }
}
