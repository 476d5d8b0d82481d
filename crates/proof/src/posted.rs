//! The check that the ledger and the auditor make of what the operator posts.

use rayon::prelude::*;
use veil_protocol::{PostedProof, Statement, Violation};

use crate::{check_head, legacy, verify_queries};

/// Checks the signatures and the proof of `statements`, which come from `RollupState::advance`. It
/// uses every thread of the current rayon pool, and gives the same error whatever their number.
pub fn verify_posted(statements: &[Statement], proof: &PostedProof) -> Result<(), Violation> {
    match (proof, statements) {
        (PostedProof::Group(group), _) if group.heads.len() == statements.len() => {
            let check = |(statement, head): (&Statement, &Vec<u8>)| {
                statement.check_leg_signatures()?;
                check_head(statement, head)
            };
            let heads: Vec<_> = statements.par_iter().zip(&group.heads).map(check).collect();
            verify_queries(&heads.into_iter().collect::<Result<Vec<_>, _>>()?, &group.queries)
        }
        (PostedProof::Single(posted), [statement]) => {
            statement.check_signatures(&posted.signature)?;
            legacy::verify_proof(statement, &posted.proof)
        }
        _ => Err(Violation::BadProof("it is of another number of batches".into())),
    }
}
