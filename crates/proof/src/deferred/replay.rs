//! Rule G3: a head gives the same challenges and positions as its whole proof, and has the same work.

use p3_challenger::{CanObserve, FieldChallenger, GrindingChallenger};
use p3_fri::VerifierTranscript;

use super::head::{Folding, cap};
use super::layout::Layout;
use crate::stark::transcript::Transcript;
use crate::stark::{Challenge, F, InvalidProof};

/// What the transcript draws for the low-degree test.
pub struct Draws {
    /// Its powers combine all columns of one height.
    pub batching: Challenge,
    /// One for each round.
    pub folding: Vec<Challenge>,
    /// Each query's row in the tallest matrices.
    pub positions: Vec<usize>,
}

pub fn replay(
    layout: &Layout,
    folding: &Folding,
    transcript: &mut Transcript,
) -> Result<Draws, InvalidProof> {
    transcript.observe_slice(&folding.seal);
    if !transcript.check_witness(layout.test.grinding.batching, folding.batching_work) {
        return Err(InvalidProof::Rejected("too little work before batching".into()));
    }
    let batching = transcript.sample_algebra_element();

    // This checks the number of rounds, the length of the polynomial and all further work.
    let mut fri = VerifierTranscript::<_, F, Challenge>::new(transcript, layout.fri_shape());
    let roots = Vec::from_iter(folding.roots.iter().copied().map(cap));
    let challenges =
        fri.commit_rounds(&roots, &folding.round_work).map_err(InvalidProof::rejected)?;
    let positions = fri
        .query_phase(&folding.final_polynomial, Some(folding.query_work))
        .map_err(InvalidProof::rejected)?;
    fri.finish();
    Ok(Draws { batching, folding: challenges, positions })
}
