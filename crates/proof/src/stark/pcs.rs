//! Wraps one of Plonky3's commitment schemes, to read committed rows faster and to have the
//! transcript seal what is opened.

use p3_commit::{
    CommitmentOpening, OpenedValues, OpeningRequest, Pcs, PeriodicLdeTable, UnivariateStarkPcs,
};

use super::field_hash::FieldHash;
use super::rows::PackedRows;
use super::transcript::Transcript;
use super::{Challenge, Domain, F, Trace};

type Requests<'a, P> =
    Vec<OpeningRequest<'a, <P as Pcs<Challenge, Transcript>>::ProverData, Challenge>>;
type Claims<P> =
    Vec<CommitmentOpening<Challenge, <P as Pcs<Challenge, Transcript>>::Commitment, Domain>>;
type Committed<P> =
    (<P as Pcs<Challenge, Transcript>>::Commitment, <P as Pcs<Challenge, Transcript>>::ProverData);

/// Passes on every call, those with a default too: the hiding scheme overrides them.
#[derive(Clone)]
pub struct Wrapped<P> {
    pub inner: P,
    /// The hash that seals the out-of-domain values, if they are sealed.
    pub sealing: Option<FieldHash>,
}

impl<P> Wrapped<P> {
    /// Opening starts by putting the out-of-domain values in the transcript.
    fn sealed<'a>(&self, transcript: &'a mut Transcript) -> &'a mut Transcript {
        if let Some(hash) = &self.sealing {
            transcript.begin_seal(hash.clone());
        }
        transcript
    }
}

impl<P: Pcs<Challenge, Transcript, Domain = Domain>> Pcs<Challenge, Transcript> for Wrapped<P> {
    type Domain = Domain;
    type Commitment = P::Commitment;
    type ProverData = P::ProverData;
    type Proof = P::Proof;
    type Error = P::Error;
    type ProverError = P::ProverError;

    fn natural_domain_for_degree(&self, degree: usize) -> Domain {
        self.inner.natural_domain_for_degree(degree)
    }

    fn commit(
        &self,
        traces: impl IntoIterator<Item = (Domain, Trace)>,
    ) -> Result<Committed<P>, P::ProverError> {
        self.inner.commit(traces)
    }

    fn open(
        &self,
        requests: Requests<P>,
        transcript: &mut Transcript,
    ) -> Result<(OpenedValues<Challenge>, P::Proof), P::ProverError> {
        self.inner.open(requests, self.sealed(transcript))
    }

    fn verify(
        &self,
        claims: Claims<P>,
        proof: &P::Proof,
        transcript: &mut Transcript,
    ) -> Result<(), P::Error> {
        self.inner.verify(claims, proof, self.sealed(transcript))
    }
}

#[deny(clippy::missing_trait_methods)]
impl<P: UnivariateStarkPcs<Challenge, Transcript, Domain = Domain>>
    UnivariateStarkPcs<Challenge, Transcript> for Wrapped<P>
{
    type EvaluationsOnDomain<'a> = PackedRows<P::EvaluationsOnDomain<'a>>;

    const ZK: bool = P::ZK;

    fn get_evaluations_on_domain<'a>(
        &self,
        data: &'a P::ProverData,
        index: usize,
        domain: Domain,
    ) -> Self::EvaluationsOnDomain<'a> {
        PackedRows(self.inner.get_evaluations_on_domain(data, index, domain))
    }

    fn get_evaluations_on_domain_no_random<'a>(
        &self,
        data: &'a P::ProverData,
        index: usize,
        domain: Domain,
    ) -> Self::EvaluationsOnDomain<'a> {
        PackedRows(self.inner.get_evaluations_on_domain_no_random(data, index, domain))
    }

    fn log_max_trace_height(&self) -> usize {
        self.inner.log_max_trace_height()
    }

    fn log_min_trace_height(&self) -> usize {
        self.inner.log_min_trace_height()
    }

    fn commit_preprocessing(
        &self,
        traces: impl IntoIterator<Item = (Domain, Trace)>,
    ) -> Result<Committed<P>, P::ProverError> {
        self.inner.commit_preprocessing(traces)
    }

    fn commit_quotient(
        &self,
        domain: Domain,
        quotient: Trace,
        chunks: usize,
    ) -> Result<Committed<P>, P::ProverError> {
        self.inner.commit_quotient(domain, quotient, chunks)
    }

    fn get_quotient_ldes(
        &self,
        pieces: impl IntoIterator<Item = (Domain, Trace)>,
        chunks: usize,
    ) -> Result<Vec<Trace>, P::ProverError> {
        self.inner.get_quotient_ldes(pieces, chunks)
    }

    fn commit_ldes(&self, extended: Vec<Trace>) -> Result<Committed<P>, P::ProverError> {
        self.inner.commit_ldes(extended)
    }

    fn get_opt_randomization_poly_commitment(
        &self,
        domains: impl IntoIterator<Item = Domain>,
    ) -> Result<Option<Committed<P>>, P::ProverError> {
        self.inner.get_opt_randomization_poly_commitment(domains)
    }

    fn open_with_preprocessing(
        &self,
        requests: Requests<P>,
        transcript: &mut Transcript,
        preprocessed: Option<usize>,
    ) -> Result<(OpenedValues<Challenge>, P::Proof), P::ProverError> {
        self.inner.open_with_preprocessing(requests, self.sealed(transcript), preprocessed)
    }

    fn verify_with_preprocessing(
        &self,
        claims: Claims<P>,
        proof: &P::Proof,
        transcript: &mut Transcript,
        preprocessed: Option<usize>,
    ) -> Result<(), P::Error> {
        self.inner.verify_with_preprocessing(claims, proof, self.sealed(transcript), preprocessed)
    }

    fn build_periodic_lde_table(
        &self,
        columns: &[Vec<F>],
        trace: Domain,
        quotient: Domain,
    ) -> PeriodicLdeTable<F> {
        self.inner.build_periodic_lde_table(columns, trace, quotient)
    }
}
