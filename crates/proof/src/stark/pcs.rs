//! Wraps one of Plonky3's commitment schemes, to read committed rows faster. It changes no value.

use p3_commit::{
    CommitmentOpening, OpenedValues, OpeningRequest, Pcs, PeriodicLdeTable, UnivariateStarkPcs,
};
use p3_field::coset::TwoAdicMultiplicativeCoset;

use super::config::{Challenge, Challenger};
use super::rows::PackedRows;
use super::{F, Trace};

type Domain = TwoAdicMultiplicativeCoset<F>;
type Requests<'a, P> =
    Vec<OpeningRequest<'a, <P as Pcs<Challenge, Challenger>>::ProverData, Challenge>>;
type Claims<P> =
    Vec<CommitmentOpening<Challenge, <P as Pcs<Challenge, Challenger>>::Commitment, Domain>>;
type Committed<P> =
    (<P as Pcs<Challenge, Challenger>>::Commitment, <P as Pcs<Challenge, Challenger>>::ProverData);

/// Passes on every call, those with a default too: the hiding scheme overrides them.
#[derive(Clone)]
pub(super) struct WithPackedRows<P>(pub P);

impl<P: Pcs<Challenge, Challenger, Domain = Domain>> Pcs<Challenge, Challenger>
    for WithPackedRows<P>
{
    type Domain = Domain;
    type Commitment = P::Commitment;
    type ProverData = P::ProverData;
    type Proof = P::Proof;
    type Error = P::Error;
    type ProverError = P::ProverError;

    fn natural_domain_for_degree(&self, degree: usize) -> Domain {
        self.0.natural_domain_for_degree(degree)
    }

    fn commit(
        &self,
        traces: impl IntoIterator<Item = (Domain, Trace)>,
    ) -> Result<Committed<P>, P::ProverError> {
        self.0.commit(traces)
    }

    fn open(
        &self,
        requests: Requests<P>,
        challenger: &mut Challenger,
    ) -> Result<(OpenedValues<Challenge>, P::Proof), P::ProverError> {
        self.0.open(requests, challenger)
    }

    fn verify(
        &self,
        claims: Claims<P>,
        proof: &P::Proof,
        challenger: &mut Challenger,
    ) -> Result<(), P::Error> {
        self.0.verify(claims, proof, challenger)
    }
}

#[deny(clippy::missing_trait_methods)]
impl<P: UnivariateStarkPcs<Challenge, Challenger, Domain = Domain>>
    UnivariateStarkPcs<Challenge, Challenger> for WithPackedRows<P>
{
    type EvaluationsOnDomain<'a> = PackedRows<P::EvaluationsOnDomain<'a>>;

    const ZK: bool = P::ZK;

    fn get_evaluations_on_domain<'a>(
        &self,
        data: &'a P::ProverData,
        index: usize,
        domain: Domain,
    ) -> Self::EvaluationsOnDomain<'a> {
        PackedRows(self.0.get_evaluations_on_domain(data, index, domain))
    }

    fn get_evaluations_on_domain_no_random<'a>(
        &self,
        data: &'a P::ProverData,
        index: usize,
        domain: Domain,
    ) -> Self::EvaluationsOnDomain<'a> {
        PackedRows(self.0.get_evaluations_on_domain_no_random(data, index, domain))
    }

    fn log_max_trace_height(&self) -> usize {
        self.0.log_max_trace_height()
    }

    fn log_min_trace_height(&self) -> usize {
        self.0.log_min_trace_height()
    }

    fn commit_preprocessing(
        &self,
        traces: impl IntoIterator<Item = (Domain, Trace)>,
    ) -> Result<Committed<P>, P::ProverError> {
        self.0.commit_preprocessing(traces)
    }

    fn commit_quotient(
        &self,
        domain: Domain,
        quotient: Trace,
        chunks: usize,
    ) -> Result<Committed<P>, P::ProverError> {
        self.0.commit_quotient(domain, quotient, chunks)
    }

    fn get_quotient_ldes(
        &self,
        pieces: impl IntoIterator<Item = (Domain, Trace)>,
        chunks: usize,
    ) -> Result<Vec<Trace>, P::ProverError> {
        self.0.get_quotient_ldes(pieces, chunks)
    }

    fn commit_ldes(&self, extended: Vec<Trace>) -> Result<Committed<P>, P::ProverError> {
        self.0.commit_ldes(extended)
    }

    fn get_opt_randomization_poly_commitment(
        &self,
        domains: impl IntoIterator<Item = Domain>,
    ) -> Result<Option<Committed<P>>, P::ProverError> {
        self.0.get_opt_randomization_poly_commitment(domains)
    }

    fn open_with_preprocessing(
        &self,
        requests: Requests<P>,
        challenger: &mut Challenger,
        preprocessed: Option<usize>,
    ) -> Result<(OpenedValues<Challenge>, P::Proof), P::ProverError> {
        self.0.open_with_preprocessing(requests, challenger, preprocessed)
    }

    fn verify_with_preprocessing(
        &self,
        claims: Claims<P>,
        proof: &P::Proof,
        challenger: &mut Challenger,
        preprocessed: Option<usize>,
    ) -> Result<(), P::Error> {
        self.0.verify_with_preprocessing(claims, proof, challenger, preprocessed)
    }

    fn build_periodic_lde_table(
        &self,
        columns: &[Vec<F>],
        trace: Domain,
        quotient: Domain,
    ) -> PeriodicLdeTable<F> {
        self.0.build_periodic_lde_table(columns, trace, quotient)
    }
}
