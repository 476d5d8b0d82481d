//! A group of batches: each one's head, and one proof that answers the queries of all.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{GROUP_BATCHES_MAX, Statement, Violation};

use crate::batch::{CheckedHead, Cut, check_head, group_rows, shapes};
use crate::deferred::Obligation;
use crate::parts::rejected;
use crate::queries;
use crate::stark::{ProverFault, Security, Strength};

/// The most that [`group_rows`] may add up to in one group.
pub const GROUP_ROWS_MAX: usize = queries::ROWS_MAX;
/// No proof of a group's queries is longer than this.
pub const QUERIES_BYTES_MAX: usize = 256 << 10;

/// What is posted to prove a group of batches.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupProof {
    /// One for each batch, in order.
    pub heads: Vec<Vec<u8>>,
    /// Empty if no batch has anything to prove.
    pub queries: Vec<u8>,
}

/// Why [`aggregate`] gave no proof.
#[derive(Debug, thiserror::Error)]
pub enum AggregateError {
    /// That batch needs a new proof.
    #[error("batch {index} of the group cannot be aggregated: {violation}")]
    BadBatch {
        /// From 0.
        index: usize,
        /// What [`verify_batch`](crate::verify_batch) says of it.
        violation: Violation,
    },
    /// The group must be split.
    #[error("a group has 1 to {GROUP_BATCHES_MAX} batches and at most {GROUP_ROWS_MAX} rows")]
    Size,
    /// The caller asked to stop.
    #[error("aggregating was cancelled")]
    Cancelled,
    /// The machine or the proof library failed.
    #[error(transparent)]
    Fault(#[from] ProverFault),
}

/// Joins proofs from [`prove_batch`](crate::prove_batch), on the calling thread. `cancelled` is asked
/// after each batch is read, and the group's STARK then runs to its end.
pub fn aggregate(
    batches: &[(&Statement, &[u8])],
    cancelled: impl Fn() -> bool,
) -> Result<GroupProof, AggregateError> {
    let (mut heads, mut checked, mut inputs) = (Vec::new(), Vec::new(), Vec::new());
    for (index, (statement, proof)) in batches.iter().enumerate() {
        let cut = Cut::of(statement, proof)
            .map_err(|violation| AggregateError::BadBatch { index, violation })?;
        heads.push(cut.head);
        checked.push(cut.checked);
        inputs.extend(cut.inputs);
        if !fits(batches.len(), inputs.len()) {
            return Err(AggregateError::Size);
        }
        if cancelled() {
            return Err(AggregateError::Cancelled);
        }
    }
    if batches.is_empty() {
        return Err(AggregateError::Size);
    }
    let queries =
        queries::prove(strength(&checked), &context(&checked), &obligations(&checked), inputs)?;
    Ok(GroupProof { heads, queries })
}

/// Rule B6 for each of `statements`, which come from `RollupState::advance`. It is [`check_head`] for
/// each, and then [`verify_queries`].
pub fn verify_group(statements: &[&Statement], proof: &GroupProof) -> Result<(), Violation> {
    if statements.len() != proof.heads.len() {
        return Err(Violation::BadProof("the group does not have one head for each batch".into()));
    }
    check_size(statements.len(), 0)?;
    let heads = statements.iter().zip(&proof.heads).map(|(it, head)| check_head(it, head));
    verify_queries(&heads.collect::<Result<Vec<_>, _>>()?, &proof.queries)
}

/// Rules G6 to G8. If it passes, the statement of each of `heads` is proven.
pub fn verify_queries(heads: &[CheckedHead], queries: &[u8]) -> Result<(), Violation> {
    let obligations = obligations(heads);
    check_size(heads.len(), obligations.iter().map(|it| it.rows()).sum())?;
    if queries.len() > QUERIES_BYTES_MAX {
        return Err(Violation::BadProof(format!("queries: over {QUERIES_BYTES_MAX} bytes")));
    }
    queries::verify(strength(heads), &context(heads), &obligations, queries)
        .map_err(rejected("queries"))
}

/// How hard it is to forge a proof of a group of `statements`.
pub fn security(statements: &[&Statement]) -> Security {
    let rows = statements.iter().map(|statement| group_rows(statement)).sum();
    let starks = statements.iter().flat_map(|statement| shapes(statement));
    let versions = statements.iter().map(|statement| statement.rules.version);
    let strength = versions.map(Strength::of).max().unwrap_or_default();
    starks.map(|stark| stark.security()).fold(queries::security(strength, rows), Security::and)
}

fn fits(batches: usize, rows: usize) -> bool {
    (1..=GROUP_BATCHES_MAX).contains(&batches) && rows <= GROUP_ROWS_MAX
}

fn check_size(batches: usize, rows: usize) -> Result<(), Violation> {
    let too_large = || Violation::BadProof(AggregateError::Size.to_string());
    fits(batches, rows).then_some(()).ok_or_else(too_large)
}

/// A group that spans an upgrade is as strong as its strongest batch.
pub(crate) fn strength(heads: &[CheckedHead]) -> Strength {
    heads.iter().map(|head| head.strength).max().unwrap_or_default()
}

/// Rule G8: the group's transcript starts from every statement and head, in order.
pub(crate) fn context(heads: &[CheckedHead]) -> Vec<u8> {
    heads.iter().flat_map(|head| head.digest).collect()
}

pub(crate) fn obligations(heads: &[CheckedHead]) -> Vec<&Obligation> {
    heads.iter().flat_map(|head| &head.obligations).collect()
}
