//! Puts a batch before the verifier, the ledger's rules and the auditor.
//!
//! The last two link the ordinary build of this crate, which has no cheating prover in it. Only the
//! posted bytes pass from the forgers here to them.

use veil_auditor::Auditor;
use veil_chain::{
    Block, Call, ChainState, Hash, Limits, OpenBlock, Refusal, Transaction, Verifier,
};
use veil_protocol::{
    Batch, ChainId, Encoded, Height, InboxEntry, PostedGroup, PostedProof, RollupState, Rules,
    SigningKey, Statement, Violation,
};
use veil_store::Location;
use veil_testkit::chain as testing;

use super::forced;
use crate::{GroupProof, verify_batch, verify_group, verify_posted};

/// Small enough that a batch with proofs is posted in several pieces.
const POST_BYTES: u32 = 16 << 10;

/// A ledger whose rollup is at `parent`, with `inbox` waiting, and the operator who posts to it.
pub(crate) struct Judges<'a> {
    pub rules: &'a Rules,
    pub parent: &'a RollupState,
    pub inbox: &'a [InboxEntry],
    pub operator: &'a SigningKey,
}

impl<'a> Judges<'a> {
    pub fn of(statement: &'a Statement, operator: &'a SigningKey) -> Self {
        let Statement { rules, parent, inbox, .. } = statement;
        Self { rules, parent, inbox, operator }
    }

    /// The verifier's verdict, once the ledger and the auditor have come to the same one. `whole`
    /// is the batch's whole proof, which is aggregated however bad it is.
    pub fn verdict(&self, batch: &Batch, whole: &[u8]) -> Result<Statement, Violation> {
        let (proof, data) = (self.aggregated(batch, whole), batch.encode());
        let verdict = self.statement(batch).and_then(|statement| {
            let posted = PostedProof::Group(posted(&self.rules.chain, &data, &proof));
            verify_posted(std::slice::from_ref(&statement), &posted).map(|()| statement)
        });
        // The ledger picks the entries by the batch's count, so it would be judging another batch.
        if batch.inbox_entries as usize == self.inbox.len() {
            let settled = self.settle(batch.height, &data, &proof);
            assert_eq!(settled, verdict.clone().map(drop).map_err(Refusal::from));
        }
        verdict
    }

    pub fn aggregated(&self, batch: &Batch, whole: &[u8]) -> GroupProof {
        let Ok(statement) = self.statement(batch) else {
            return GroupProof { heads: vec![Vec::new()], queries: Vec::new() };
        };
        let group = forced::group_of_one(&statement, whole);
        let accepted = verify_group(&[&statement], &group).is_ok();
        assert_eq!(accepted, verify_batch(&statement, whole).is_ok());
        group
    }

    fn statement(&self, batch: &Batch) -> Result<Statement, Violation> {
        self.parent.advance(self.rules, self.inbox.to_vec(), batch.clone())
    }

    /// Posts `data` with `proof`, once `height` is final. The auditor is shown the block whatever
    /// the ledger made of it, as if the ledger were dishonest too, and must name the same fault.
    pub fn settle(&self, height: Height, data: &[u8], proof: &GroupProof) -> Result<(), Refusal> {
        let before =
            ChainState::midway(testing::genesis(), self.rules, self.parent, self.inbox, height);
        let (chain, number) = (&self.rules.chain, self.parent.batches);
        let group = posted(chain, data, proof);
        let transactions = [
            Transaction::pieces(self.operator, chain, Call::Data, number, data, POST_BYTES),
            Transaction::group_pieces(self.operator, chain, number, &group, POST_BYTES),
        ]
        .concat();

        let verifier = Verifier::new(verify_posted).unwrap();
        let mut open = OpenBlock::new(&before, Limits::default(), 0);
        let settled = (transactions.iter())
            .try_for_each(|piece| open.push(&piece.check_signature(chain).unwrap(), &verifier));
        let header = open.seal().0.header().clone();
        assert_eq!(header.rollup == *self.parent, settled.is_err());

        self.audit(before, &Block { header, transactions }, &settled);
        settled
    }

    fn audit(&self, before: ChainState, block: &Block, settled: &Result<(), Refusal>) {
        let mut auditor = Auditor::resume(before, &Location::new(std::env::temp_dir())).unwrap();
        auditor.check(block).unwrap();
        let link = auditor.report().bad_link;
        match settled {
            Err(refusal) => {
                let link = link.expect("the auditor accepts what the ledger refuses");
                assert_eq!(link.batch, Some(self.parent.batches));
                assert!(link.reason.ends_with(&refusal.to_string()), "{link}");
            }
            // Its own nullifier set starts empty, so it can agree only with a parent that has none.
            Ok(()) => assert_eq!(link.is_none(), self.parent.nullifiers == 0, "{link:?}"),
        }
    }
}

fn posted(chain: &ChainId, data: &[u8], proof: &GroupProof) -> PostedGroup {
    let GroupProof { heads, queries } = proof.clone();
    let endorsements = Batch::decode(data).iter().map(|it| testing::endorse(chain, it)).collect();
    PostedGroup { data: vec![Hash::of_upload(data).0], heads, queries, endorsements }
}
