//! What sets a proof's security, and with it much of its cost.

use p3_fri::FriParameters;
use veil_protocol::RulesVersion;

/// The reckoning by which a proof has 100 bits of security.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Strength {
    /// Under a conjecture about codes. Such a proof has about 60 proven bits.
    Conjectured,
    /// Within the Johnson bound, which takes twice the queries.
    #[default]
    Proven,
}

impl Strength {
    pub fn of(version: RulesVersion) -> Self {
        match version {
            RulesVersion::First | RulesVersion::Second => Self::Conjectured,
            RulesVersion::Third
            | RulesVersion::Fourth
            | RulesVersion::Fifth
            | RulesVersion::Sixth
            | RulesVersion::Seventh => Self::Proven,
        }
    }
}

/// The parameters that differ from one proof to another.
#[derive(Clone, Copy, Debug)]
pub struct LowDegreeTest {
    pub log_blowup: usize,
    pub queries: usize,
    pub grinding: Grinding,
    pub max_log_arity: usize,
    /// Folding stops at a polynomial this long, and cannot stop before every table has joined.
    pub log_final_len: usize,
}

/// The bits of work before each challenge. A step loses about 25 of the challenge field's 124 bits
/// on a large table, and this buys some back.
#[derive(Clone, Copy, Debug)]
pub struct Grinding {
    /// Before the lookup challenges, and again before the out-of-domain point.
    pub tables: usize,
    pub batching: usize,
    /// Before each round.
    pub folding: usize,
    pub queries: usize,
}

impl Grinding {
    /// For [`Strength::Conjectured`].
    pub fn conjectured(queries: usize) -> Self {
        Self { tables: 10, batching: 10, folding: 10, queries }
    }

    /// For [`Strength::Proven`], on a domain of `2^log_domain` points. The proven errors of the steps
    /// before the queries grow with the domain, so the work does too.
    pub fn proven(queries: usize, log_domain: usize) -> Self {
        let [tables, batching, folding] = [3, 0, 5].map(|less| (log_domain - less).max(10));
        Self { tables, batching, folding, queries }
    }
}

impl LowDegreeTest {
    /// As Plonky3 wants them, with the trees that folded columns are committed in.
    pub fn with<M>(self, mmcs: M) -> FriParameters<M> {
        FriParameters {
            log_blowup: self.log_blowup,
            log_final_poly_len: self.log_final_len,
            max_log_arity: self.max_log_arity,
            num_queries: self.queries,
            batch_proof_of_work_bits: self.grinding.batching,
            commit_proof_of_work_bits: self.grinding.folding,
            query_proof_of_work_bits: self.grinding.queries,
            mmcs,
        }
    }
}
