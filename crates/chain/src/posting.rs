//! From the operator's pieces to a group that is ready for its proof to be checked.

use rayon::prelude::*;
use veil_protocol::{
    Batch, DecodeError, Encoded, GROUP_BATCHES_MAX, Height, PostedBatch, PostedGroup, PostedProof,
    RollupState, RulesVersion, Statement, Violation,
};

use crate::rollup::Rollup;
use crate::staged::Content;
use crate::upload::{Assembled, Upload};
use crate::{Call, Hash, Piece, Place, Refusal, ensure, gas};

/// Batches that have passed every check but those of their signatures and their proof.
#[derive(Clone)]
pub(crate) struct Candidate {
    pub statements: Vec<Statement>,
    /// The pieces of each batch's data.
    pub places: Vec<Vec<Place>>,
    pub proof: PostedProof,
    /// Names all that the remaining checks depend on.
    pub key: Hash,
}

impl Candidate {
    /// `whole` is the hash of an encoding that binds the proof and every batch's data.
    fn new(
        statements: Vec<Statement>,
        places: Vec<Vec<Place>>,
        proof: PostedProof,
        whole: Hash,
    ) -> Self {
        let contexts: Vec<_> =
            statements.iter().map(|it| (&it.rules, &it.parent, &it.inbox)).collect();
        let key = Hash::of("veil/ledger/verdict", &(contexts, whole));
        Self { statements, places, proof, key }
    }

    /// What checking it costs (rule G1).
    pub fn gas(&self) -> u64 {
        let of_batch = |it: &Statement| gas::of_batch(gas::signatures_of(&it.batch, &it.rules));
        let operators_signature =
            matches!(self.proof, PostedProof::Single(_)).then_some(gas::SIGNATURE);
        self.statements.iter().map(of_batch).chain(operators_signature).sum()
    }
}

impl Rollup {
    /// Rules P2 to P5 and P8, except for the signatures and the proof. Returns the batches that the
    /// piece in `call` would settle. After an error, discard `self`.
    pub fn receive(
        &mut self,
        call: &Call,
        place: Place,
        final_height: Height,
    ) -> Result<Option<Candidate>, Refusal> {
        let next = self.state.batches;
        let in_turn = |piece: &Piece| ensure(piece.batch == next, Refusal::BatchAhead { next });
        match call {
            Call::Data(piece) => self.staged.add(Content::Data, piece, place, next).map(|_| None),
            Call::Group(piece) => {
                in_turn(piece)?;
                let group = self.staged.add(Content::Group, piece, place, next)?;
                group.map(|it| self.group(&it.bytes, piece.whole, final_height)).transpose()
            }
            Call::Piece(piece) => {
                in_turn(piece)?;
                let batch = self.uploads.add(piece, place)?;
                batch.map(|it| self.single(it, piece.whole, final_height)).transpose()
            }
            _ => Ok(None),
        }
    }

    fn group(
        &self,
        encoded: &[u8],
        whole: Hash,
        final_height: Height,
    ) -> Result<Candidate, Refusal> {
        let group = PostedGroup::decode(encoded).map_err(malformed)?;
        let sized = (1..=GROUP_BATCHES_MAX).contains(&group.data.len());
        ensure(sized && group.heads.len() == group.data.len(), Refusal::MalformedGroup)?;
        let data = self.data_of(&group)?;
        let batches: Vec<_> = data.par_iter().map(|data| Batch::decode(&data.bytes())).collect();

        let mut statements: Vec<Statement> = Vec::with_capacity(batches.len());
        for batch in batches {
            let parent = statements.last().map_or(&self.state, |before| &before.next);
            statements.push(self.statement(parent, batch.map_err(malformed)?, final_height)?);
        }
        self.check_endorsements(&statements, &group)?;
        let places = data.iter().map(|data| data.places().to_vec()).collect();
        Ok(Candidate::new(statements, places, PostedProof::Group(group), whole))
    }

    /// Rule P8. The fourth rules do not go by a batch's height, which a thief could choose.
    fn check_endorsements(
        &self,
        statements: &[Statement],
        group: &PostedGroup,
    ) -> Result<(), Refusal> {
        let needs_one = |it: &&Statement| {
            self.charter.version() >= RulesVersion::Fourth
                || it.rules.version >= RulesVersion::Third
        };
        let mut endorsements = group.endorsements.iter().rev();
        statements.iter().rev().filter(needs_one).try_for_each(|Statement { batch, .. }| {
            let holds = |endorsement| batch.outline().is_endorsed(&self.charter, endorsement);
            let is_endorsed = endorsements.next().is_some_and(holds);
            ensure(is_endorsed, Refusal::NotEndorsed { batch: batch.number })
        })
    }

    /// A refusal names the last batch that is missing, which is when to try again.
    fn data_of(&self, group: &PostedGroup) -> Result<Vec<&Upload>, Refusal> {
        let find = |(place, whole): (usize, &[u8; 32])| {
            let batch = self.state.batches + place as u64;
            let data = self.staged.data(batch, Hash(*whole)).filter(|data| data.is_whole());
            data.ok_or(Refusal::DataMissing { batch })
        };
        let mut data =
            group.data.iter().enumerate().rev().map(find).collect::<Result<Vec<_>, _>>()?;
        data.reverse();
        Ok(data)
    }

    /// A batch with a proof of its own, under the first rules.
    fn single(
        &self,
        batch: Assembled,
        whole: Hash,
        final_height: Height,
    ) -> Result<Candidate, Refusal> {
        let posted = PostedBatch::decode(&batch.bytes).map_err(malformed)?;
        let statement = self.statement(&self.state, posted.batch.clone(), final_height)?;
        let proof = PostedProof::Single(posted.into());
        Ok(Candidate::new(vec![statement], vec![batch.places], proof, whole))
    }

    /// Rules P4 and P5, and the link from `parent`.
    fn statement(
        &self,
        parent: &RollupState,
        batch: Batch,
        final_height: Height,
    ) -> Result<Statement, Refusal> {
        ensure(batch.height <= final_height, Refusal::HeightAhead { final_height })?;
        // So an operator that holds the height back can take no later entry, and is frozen by F1.
        let arrived_by = if self.is_under_first_rules() { final_height } else { batch.height };
        let inbox = self.inbox.entries_by(parent.inbox_cursor, batch.inbox_entries, arrived_by)?;
        let is_empty = inbox.is_empty() && batch.actions.is_empty();
        ensure(!is_empty || self.charter.version().allows_empty_batch(), Violation::WrongSize)?;
        Ok(parent.advance(&self.charter.rules_at(batch.height), inbox, batch)?)
    }
}

fn malformed(error: DecodeError) -> Refusal {
    Refusal::MalformedBatch(error.to_string())
}
