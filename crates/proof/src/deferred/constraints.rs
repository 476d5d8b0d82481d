//! Rule G2: Plonky3's own verifier checks a head's constraints. It is given a commitment scheme that
//! opens nothing, and only notes what it was asked to open.

use std::cell::Cell;
use std::convert::Infallible;
use std::marker::PhantomData;
use std::rc::Rc;

use p3_batch_stark::StarkGenericConfig;
use p3_commit::{CommitmentOpening, OpenedValues, OpeningRequest, Pcs, UnivariateStarkPcs};
use p3_field::{PrimeCharacteristicRing, TwoAdicField};
use p3_uni_stark::StarkOpeningLayout;

use super::head::{Cap, Head};
use super::schemes::Deferrable;
use crate::stark::chunks::join_claims;
use crate::stark::scheme::{Heights, with_transcript};
use crate::stark::system::{degree_bits, seed, verify_with};
use crate::stark::transcript::Transcript;
use crate::stark::{Challenge, Domain, F, InvalidProof, Table, Trace};

/// A Merkle tree's root, and the values that its matrices are said to have at some points.
pub type Claim = CommitmentOpening<Challenge, Cap, Domain>;

/// The head satisfies its tables if these claims are true.
#[derive(Clone)]
pub struct Unopened {
    pub claims: Vec<Claim>,
    /// As the real commitment scheme would have found it.
    pub transcript: Transcript,
}

pub fn check<S: Deferrable, T: Table>(
    scheme: &S,
    context: &[u8],
    tables: &[T],
    head: &Head,
) -> Result<Unopened, InvalidProof> {
    let noting = Noting::<S>(Rc::default(), PhantomData);
    let grinding = scheme.low_degree_test(Heights::of(tables)).grinding;
    let config = with_transcript(noting, seed::<S, _>(context, tables), grinding);
    verify_with::<S, _, _>(&config, tables, &head.as_proof(degree_bits::<S, _>(tables)))?;
    config.pcs().0.take().ok_or_else(|| InvalidProof::Rejected("it opens nothing".into()))
}

struct Noting<S>(Rc<Cell<Option<Unopened>>>, PhantomData<S>);

impl<S> Clone for Noting<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

#[derive(Debug)]
struct OnlyVerifies;

impl<S: Deferrable> Pcs<Challenge, Transcript> for Noting<S> {
    type Domain = Domain;
    type Commitment = Cap;
    type ProverData = Infallible;
    type Proof = ();
    type Error = Infallible;
    type ProverError = OnlyVerifies;

    fn natural_domain_for_degree(&self, degree: usize) -> Domain {
        Domain::new(F::ONE, degree.ilog2() as usize).expect("the verifier fixes every height")
    }

    fn verify(
        &self,
        mut claims: Vec<Claim>,
        (): &(),
        at: &mut Transcript,
    ) -> Result<(), Infallible> {
        join_claims(&mut claims[StarkOpeningLayout::new(S::HIDING).quotient].matrices);
        self.0.set(Some(Unopened { claims, transcript: at.clone() }));
        Ok(())
    }

    fn commit(
        &self,
        _: impl IntoIterator<Item = (Domain, Trace)>,
    ) -> Result<(Cap, Infallible), OnlyVerifies> {
        Err(OnlyVerifies)
    }

    fn open(
        &self,
        _: Vec<OpeningRequest<'_, Infallible, Challenge>>,
        _: &mut Transcript,
    ) -> Result<(OpenedValues<Challenge>, ()), OnlyVerifies> {
        Err(OnlyVerifies)
    }
}

impl<S: Deferrable> UnivariateStarkPcs<Challenge, Transcript> for Noting<S> {
    type EvaluationsOnDomain<'a> = Trace;

    const ZK: bool = S::HIDING;

    fn log_max_trace_height(&self) -> usize {
        F::TWO_ADICITY
    }

    fn log_min_trace_height(&self) -> usize {
        0
    }

    fn get_evaluations_on_domain(&self, data: &Infallible, _: usize, _: Domain) -> Trace {
        match *data {}
    }

    fn get_quotient_ldes(
        &self,
        _: impl IntoIterator<Item = (Domain, Trace)>,
        _: usize,
    ) -> Result<Vec<Trace>, OnlyVerifies> {
        Err(OnlyVerifies)
    }

    fn commit_ldes(&self, _: Vec<Trace>) -> Result<(Cap, Infallible), OnlyVerifies> {
        Err(OnlyVerifies)
    }
}
