//! What is posted of one STARK: its roots, and the out-of-domain values that its constraints read.

use p3_batch_stark::proof::{BatchCommitments, BatchOpenedValues, OpenedValuesWithLookups};
use p3_batch_stark::{BatchProof, StarkGenericConfig};
use p3_commit::Pcs;
use p3_field::{ExtensionField, PrimeCharacteristicRing};
use p3_lookup::LookupTerminal;
use p3_symmetric::MerkleCap;
use p3_uni_stark::OpenedValues;
use serde::{Deserialize, Serialize};

use super::schemes::Deferrable;
use crate::stark::field_hash::Digest;
use crate::stark::scheme::Config;
use crate::stark::{CHALLENGE_DEGREE, Challenge, F};

pub type Cap = MerkleCap<F, Digest>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Head {
    pub trace_root: Digest,
    pub lookup_work: F,
    pub lookup_root: Digest,
    pub quotient_root: Digest,
    /// Only a hiding proof has one.
    pub mask_root: Option<Digest>,
    pub point_work: F,
    pub tables: Vec<TableValues>,
    pub folding: Folding,
}

/// One table's columns at the out-of-domain point. A lookup or quotient column holds challenges,
/// and is committed as four columns of cells. Its four values are joined into one here.
#[derive(Clone, Serialize, Deserialize)]
pub struct TableValues {
    pub trace: Vec<Challenge>,
    pub quotient: Vec<Challenge>,
    /// The running sum comes first.
    pub lookups: Vec<Challenge>,
    /// The running sum one row on. No constraint reads the other lookup columns there.
    pub next_sum: Challenge,
    pub lookup_total: Challenge,
}

/// The low-degree test, up to its queries.
#[derive(Clone, Serialize, Deserialize)]
pub struct Folding {
    /// Commits to every out-of-domain value, those that the head leaves out too.
    pub seal: Digest,
    pub batching_work: F,
    pub roots: Vec<Digest>,
    pub round_work: Vec<F>,
    pub final_polynomial: Vec<Challenge>,
    pub query_work: F,
}

/// The value of a column of challenges, from the values of its four columns of cells.
pub fn join(parts: &[Challenge]) -> Option<Challenge> {
    <Challenge as ExtensionField<F>>::from_ext_basis_coefficients(parts)
}

/// Four values that [`join`] into `value`.
fn split(value: Challenge) -> Vec<Challenge> {
    let mut parts = Challenge::zero_vec(CHALLENGE_DEGREE);
    parts[0] = value;
    parts
}

fn root(cap: &Cap) -> Option<Digest> {
    <[Digest; 1]>::try_from(cap.roots()).ok().map(|[root]| root)
}

pub fn cap(root: Digest) -> Cap {
    Cap::new(vec![root])
}

impl Head {
    /// `None` unless each table uses a bus, and each commitment is a single root.
    pub fn of<S: Deferrable>(proof: &BatchProof<Config<S>>, seal: Digest) -> Option<Self> {
        let (roots, fri) = (&proof.commitments, S::fri(&proof.opening_proof));
        let tables = proof.opened_values.instances.iter().zip(&proof.lookup_terminals);
        Some(Self {
            trace_root: root(&roots.main)?,
            lookup_work: proof.lookup_pow_witness?,
            lookup_root: root(roots.permutation.as_ref()?)?,
            quotient_root: root(&roots.quotient_chunks)?,
            mask_root: match &roots.random {
                Some(masks) => Some(root(masks)?),
                None => None,
            },
            point_work: proof.ood_pow_witness,
            tables: (tables.map(|(values, total)| TableValues::of(values, total.as_ref()?.0)))
                .collect::<Option<_>>()?,
            folding: Folding {
                seal,
                batching_work: fri.batch_pow_witness,
                roots: fri.commit_phase_commits.iter().map(root).collect::<Option<_>>()?,
                round_work: fri.commit_pow_witnesses.clone(),
                final_polynomial: fri.final_poly.clone(),
                query_work: fri.query_pow_witness,
            },
        })
    }

    /// A proof for Plonky3's verifier that opens nothing. Values that the head leaves out are zero.
    pub fn as_proof<C>(&self, degree_bits: Vec<usize>) -> BatchProof<C>
    where
        C: StarkGenericConfig<Challenge = Challenge>,
        C::Pcs: Pcs<
                Challenge,
                C::Challenger,
                Domain = crate::stark::Domain,
                Commitment = Cap,
                Proof = (),
            >,
    {
        let (tables, hiding) = (self.tables.iter(), self.mask_root.is_some());
        BatchProof {
            commitments: BatchCommitments {
                main: cap(self.trace_root),
                permutation: Some(cap(self.lookup_root)),
                quotient_chunks: cap(self.quotient_root),
                random: self.mask_root.map(cap),
            },
            opened_values: BatchOpenedValues {
                instances: tables.clone().map(|table| table.as_opened(hiding)).collect(),
            },
            opening_proof: (),
            lookup_terminals: tables.map(|it| Some(LookupTerminal(it.lookup_total))).collect(),
            degree_bits,
            lookup_pow_witness: Some(self.lookup_work),
            ood_pow_witness: self.point_work,
        }
    }
}

impl TableValues {
    fn of(opened: &OpenedValuesWithLookups<Challenge>, lookup_total: Challenge) -> Option<Self> {
        let OpenedValues { trace_local, quotient_chunks, .. } = &opened.base_opened_values;
        let lookups = opened.permutation_local.chunks(CHALLENGE_DEGREE);
        Some(Self {
            trace: trace_local.clone(),
            quotient: quotient_chunks.iter().map(|chunk| join(chunk)).collect::<Option<_>>()?,
            lookups: lookups.map(join).collect::<Option<_>>()?,
            next_sum: join(opened.permutation_next.get(..CHALLENGE_DEGREE)?)?,
            lookup_total,
        })
    }

    fn as_opened(&self, hiding: bool) -> OpenedValuesWithLookups<Challenge> {
        let permutation_local = Vec::from_iter(self.lookups.iter().copied().flat_map(split));
        let mut permutation_next = split(self.next_sum);
        permutation_next.resize(permutation_local.len(), Challenge::ZERO);
        OpenedValuesWithLookups {
            base_opened_values: OpenedValues {
                trace_local: self.trace.clone(),
                trace_next: None,
                preprocessed: None,
                quotient_chunks: self.quotient.iter().copied().map(split).collect(),
                random: hiding.then(|| split(Challenge::ZERO)),
            },
            permutation_local,
            permutation_next,
        }
    }
}
