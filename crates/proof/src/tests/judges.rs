//! Puts a batch before the verifier, the ledger's rules and the auditor.
//!
//! The last two link the ordinary build of this crate, which has no cheating prover in it. Only the
//! posted bytes pass from the forgers here to them.

use veil_auditor::Auditor;
use veil_chain::{
    Block, Call, ChainState, Hash, Limits, OpenBlock, Refusal, Transaction, Verifier,
};
use veil_protocol::{
    Encoded, InboxEntry, PostedBatch, PostedGroup, RollupState, Rules, SigningKey, Statement,
    Violation,
};
use veil_store::Location;
use veil_testkit::chain as testing;

use super::forced;
use crate::{GroupProof, Verified};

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
    /// has the batch's whole proof, which is aggregated however bad it is.
    pub fn verdict(&self, whole: &PostedBatch) -> Result<Verified, Violation> {
        let posted = &self.aggregated(whole);
        let verdict = crate::verify(self.rules, self.parent, self.inbox.to_vec(), posted);
        // The ledger picks the entries by the batch's count, so it would be judging another batch.
        if posted.batch.inbox_entries as usize == self.inbox.len() {
            let settled = self.settle(posted, &posted.batch.encode());
            assert_eq!(settled, verdict.clone().map(drop).map_err(Refusal::from));
        }
        verdict
    }

    pub fn aggregated(&self, whole: &PostedBatch) -> PostedBatch {
        let mut posted = whole.clone();
        if let Ok(it) = self.parent.advance(self.rules, self.inbox.to_vec(), whole.batch.clone()) {
            let group = forced::group_of_one(&it, &whole.proof);
            let accepted = crate::verify_group(&[&it], &group).is_ok();
            assert_eq!(accepted, crate::verify_batch(&it, &whole.proof).is_ok());
            posted.proof = group.encode();
        }
        posted
    }

    /// Posts `data` with the proof in `posted`, once that batch's height is final. The auditor is shown
    /// the block whatever the ledger made of it, as if the ledger were dishonest too, and must name the
    /// same fault.
    pub fn settle(&self, posted: &PostedBatch, data: &[u8]) -> Result<(), Refusal> {
        let height = posted.batch.height;
        let before =
            ChainState::midway(testing::genesis(), self.rules, self.parent, self.inbox, height);
        let (chain, number) = (&self.rules.chain, self.parent.batches);
        let no_proof = GroupProof { heads: vec![Vec::new()], queries: Vec::new() };
        let GroupProof { heads, queries } = GroupProof::decode(&posted.proof).unwrap_or(no_proof);
        let group = PostedGroup { data: vec![Hash::of_upload(data).0], heads, queries };
        let transactions = [
            Transaction::pieces(self.operator, chain, Call::Data, number, data, POST_BYTES),
            Transaction::group_pieces(self.operator, chain, number, &group, POST_BYTES),
        ]
        .concat();

        let verifier = Verifier::new(crate::verify_posted).unwrap();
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
