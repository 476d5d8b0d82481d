//! Moving a chain of an earlier release to the second rules (rule U1).

use std::io;

use veil_chain::{OpenBlock, Refusal, Transaction};

use super::Ledger;

impl Ledger {
    /// Puts `upgrade` in a block of its own, and buries that block at once. So no reorg can bring
    /// back the first rules, under which this release makes no block.
    pub fn upgrade(&mut self, upgrade: &Transaction) -> io::Result<Result<(), Refusal>> {
        let limits = self.controls.settings.limits;
        let mut block = OpenBlock::new(self.head(), limits, self.controls.reorgs);
        let signed = upgrade.check_signature(self.head().charter().chain());
        if let Err(refusal) = signed.and_then(|signed| block.push(&signed, &self.verifier)) {
            return Ok(Err(refusal));
        }
        let (state, effects) = block.seal();
        tracing::info!(height = state.header().height, "the second rules begin");
        let stored = self.archive.stage(state.header().clone(), &effects.transactions)?;
        self.push(state, stored, effects);

        // The sequencers prove their batches again, and post them in the new form.
        self.pool.retain(|waiting| waiting.piece().is_none());
        self.finish_block()?;
        self.bury_head().map(Ok)
    }
}
