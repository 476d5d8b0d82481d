//! The witnesses, statements and proofs of the batches that are not final.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use veil_api::proving::JobId;
use veil_proof::GroupProof;
use veil_protocol::{Signature, Statement};

/// Statements and proofs are kept until they are final, as a reorg can call for any new group.
#[derive(Default)]
pub struct PendingProofs {
    /// Encoded, and kept only while a prover may ask for them.
    pub witnesses: BTreeMap<u64, Bytes>,
    pub statements: BTreeMap<u64, Arc<Statement>>,
    pub endorsements: BTreeMap<u64, Signature>,
    pub proofs: BTreeMap<u64, Bytes>,
    pub groups: BTreeMap<JobId, Arc<GroupProof>>,
}

impl PendingProofs {
    pub fn statements_of(&self, job: &JobId) -> Option<Vec<Arc<Statement>>> {
        job.batches().map(|number| self.statements.get(&number).cloned()).collect()
    }

    pub fn proofs_of(&self, job: &JobId) -> Option<Vec<Bytes>> {
        job.batches().map(|number| self.proofs.get(&number).cloned()).collect()
    }

    pub fn bytes(&self) -> usize {
        let of_statement = |it: &Arc<Statement>| {
            size_of_val(&it.batch.actions[..])
                + size_of_val(&it.inbox[..])
                + size_of_val(&it.new_notes[..])
                + size_of_val(&it.inserted[..])
        };
        let encoded = self.witnesses.values().chain(self.proofs.values()).map(Bytes::len);
        encoded.chain(self.statements.values().map(of_statement)).sum()
    }

    /// Takes off the first `batches`, which are final. That can be 300 MB, so drop it under no lock.
    pub fn take_final(&mut self, batches: u64) -> Self {
        Self {
            witnesses: self.witnesses.extract_if(..batches, |_, _| true).collect(),
            statements: self.statements.extract_if(..batches, |_, _| true).collect(),
            endorsements: self.endorsements.extract_if(..batches, |_, _| true).collect(),
            proofs: self.proofs.extract_if(..batches, |_, _| true).collect(),
            groups: self.groups.extract_if(.., |id, _| id.first < batches).collect(),
        }
    }
}
