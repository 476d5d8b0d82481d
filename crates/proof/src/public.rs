//! A batch's second STARK, which hides nothing. It has the tables of the nullifier statement, and
//! those that check the signatures of any short legs. They share their hash tables.

use veil_protocol::{Statement, Witness};

use crate::ProveError;
use crate::deferred::{self, Plain, Stark};
use crate::link::Link;
use crate::nullifiers::{self, Claim, Draft, NullifierTable};
use crate::parts::context;
use crate::signatures::{self, Assignment, SignatureTable};
use crate::stark::{
    self, Builder, F, ProverFault, Strength, Table, Trace, log_height_for, poseidon,
};

/// Proves on the calling thread. A batch of deposits alone needs no proof.
pub fn prove(witness: &Witness, link: Option<Link>) -> Result<Vec<u8>, ProveError> {
    let Some(circuit) = Circuit::new(&witness.statement, link) else { return Ok(Vec::new()) };
    let draft = nullifiers::honest_draft(&circuit.claim, &witness.nullifiers);
    let draft = draft.map_err(ProveError::BadWitness)?;
    let signed = link.map(|link| Assignment::checked(witness, link)).transpose()?;
    Ok(circuit.prove(&witness.statement, &circuit.traces(draft, signed))?)
}

/// What checks a proof from [`prove`], unless that is empty.
pub fn stark(statement: &Statement, link: Option<Link>) -> Option<Box<dyn Stark>> {
    let circuit = Circuit::new(statement, link)?;
    Some(deferred::stark(scheme(statement), context(statement), circuit.tables))
}

fn scheme(statement: &Statement) -> Plain {
    Plain::new(Strength::of(statement.rules.version))
}

pub struct Circuit {
    pub claim: Claim,
    hash_log_heights: Vec<usize>,
    /// The step table and the hash tables, then any tables of the signatures.
    pub tables: Vec<Part>,
}

impl Circuit {
    /// `None` if the batch claims nothing. One with a short leg claims at least its nullifier.
    pub fn new(statement: &Statement, link: Option<Link>) -> Option<Self> {
        let claim = Some(Claim::of(statement)).filter(|claim| !claim.is_empty())?;
        let hashes = claim.hashes_max() + link.map_or(0, signatures::hashes);
        let hash_log_heights = match Strength::of(statement.rules.version) {
            // Its blow-up is half as great, so a second table would save less.
            Strength::Conjectured => vec![log_height_for(hashes)],
            Strength::Proven => poseidon::log_heights(hashes),
        };
        let own = nullifiers::tables_with(&claim, &hash_log_heights).into_iter();
        let others = link.into_iter().flat_map(|link| signatures::tables(statement, link));
        let tables = own.map(Part::Nullifiers).chain(others.map(Part::Signatures)).collect();
        Some(Self { claim, hash_log_heights, tables })
    }

    pub fn traces(&self, mut draft: Draft, signed: Option<Assignment>) -> Vec<Trace> {
        draft.hashes.extend(signed.iter().flat_map(|signed| &signed.hashes));
        let mut traces = nullifiers::traces_with(&self.claim, &draft, &self.hash_log_heights);
        traces.extend(signed.into_iter().flat_map(Assignment::into_traces));
        traces
    }

    pub fn prove(&self, statement: &Statement, traces: &[Trace]) -> Result<Vec<u8>, ProverFault> {
        stark::prove(&scheme(statement), &context(statement), &self.tables, traces)
    }
}

pub enum Part {
    Nullifiers(NullifierTable),
    Signatures(SignatureTable),
}

macro_rules! either {
    ($part:expr, $table:ident => $result:expr) => {
        match $part {
            Part::Nullifiers($table) => $result,
            Part::Signatures($table) => $result,
        }
    };
}

impl Table for Part {
    fn width(&self) -> usize {
        either!(self, table => table.width())
    }

    fn log_height(&self) -> usize {
        either!(self, table => table.log_height())
    }

    fn public_columns(&self) -> &[Vec<F>] {
        either!(self, table => table.public_columns())
    }

    fn public_values(&self) -> &[F] {
        either!(self, table => table.public_values())
    }

    fn eval<B: Builder>(&self, builder: &mut B) {
        either!(self, table => table.eval(builder));
    }
}
