//! Wraps one of Plonky3's commitment schemes, to read committed rows faster. For a proof that will
//! be cut down to its head, it also seals the out-of-domain values and joins the quotient's chunks.

use p3_commit::{
    CommitmentOpening, OpenedValues, OpeningRequest, Pcs, PeriodicLdeTable, UnivariateStarkPcs,
};

use super::field_hash::FieldHash;
use super::rows::PackedRows;
use super::transcript::Transcript;
use super::{Challenge, Domain, F, Trace, chunks};

type Requests<'a, P> =
    Vec<OpeningRequest<'a, <P as Pcs<Challenge, Transcript>>::ProverData, Challenge>>;
type Claims<P> =
    Vec<CommitmentOpening<Challenge, <P as Pcs<Challenge, Transcript>>::Commitment, Domain>>;
type Committed<P> =
    (<P as Pcs<Challenge, Transcript>>::Commitment, <P as Pcs<Challenge, Transcript>>::ProverData);

/// Passes on calls with a default too, as the hiding scheme overrides them. The exception is
/// `commit_quotient`, whose default is made of the others.
#[derive(Clone)]
pub struct Wrapped<P> {
    pub inner: P,
    pub for_head: Option<ForHead>,
}

#[derive(Clone)]
pub struct ForHead {
    pub sealing: FieldHash,
    /// The place of the quotient among the commitments that are opened.
    pub quotient: usize,
    /// The matrices that its chunks are joined into.
    pub quotient_matrices: usize,
}

impl<P: UnivariateStarkPcs<Challenge, Transcript, Domain = Domain>> Pcs<Challenge, Transcript>
    for Wrapped<P>
{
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
        self.open_with_preprocessing(requests, transcript, None)
    }

    fn verify(
        &self,
        claims: Claims<P>,
        proof: &P::Proof,
        transcript: &mut Transcript,
    ) -> Result<(), P::Error> {
        self.verify_with_preprocessing(claims, proof, transcript, None)
    }
}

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

    fn get_quotient_ldes(
        &self,
        pieces: impl IntoIterator<Item = (Domain, Trace)>,
        chunks: usize,
    ) -> Result<Vec<Trace>, P::ProverError> {
        self.inner.get_quotient_ldes(pieces, chunks)
    }

    fn commit_ldes(&self, extended: Vec<Trace>) -> Result<Committed<P>, P::ProverError> {
        self.inner.commit_ldes(if self.for_head.is_some() {
            chunks::join(extended)
        } else {
            extended
        })
    }

    fn get_opt_randomization_poly_commitment(
        &self,
        domains: impl IntoIterator<Item = Domain>,
    ) -> Result<Option<Committed<P>>, P::ProverError> {
        self.inner.get_opt_randomization_poly_commitment(domains)
    }

    fn open_with_preprocessing(
        &self,
        mut requests: Requests<P>,
        transcript: &mut Transcript,
        preprocessed: Option<usize>,
    ) -> Result<(OpenedValues<Challenge>, P::Proof), P::ProverError> {
        let Some(ForHead { sealing, quotient, quotient_matrices }) = self.for_head.clone() else {
            return self.inner.open_with_preprocessing(requests, transcript, preprocessed);
        };
        requests[quotient].points.truncate(quotient_matrices);
        // Opening starts by putting the out-of-domain values in the transcript.
        transcript.begin_seal(sealing);
        let (mut values, proof) =
            self.inner.open_with_preprocessing(requests, transcript, preprocessed)?;
        values[quotient] = chunks::split(&values[quotient]);
        Ok((values, proof))
    }

    fn verify_with_preprocessing(
        &self,
        mut claims: Claims<P>,
        proof: &P::Proof,
        transcript: &mut Transcript,
        preprocessed: Option<usize>,
    ) -> Result<(), P::Error> {
        if let Some(ForHead { sealing, quotient, .. }) = self.for_head.clone() {
            chunks::join_claims(&mut claims[quotient].matrices);
            transcript.begin_seal(sealing);
        }
        self.inner.verify_with_preprocessing(claims, proof, transcript, preprocessed)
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
