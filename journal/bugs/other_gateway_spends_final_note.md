# A finally spent note settled again after the ledger and the sequencer went back together

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** A gateway that ran throughout had the lost receipt, yet a rival spend got one through another gateway.

**Cause.** Sequencers ignored a receipt from above the ledger's head, whether a gateway or their own memo had it, and a restarted gateway deleted it. The reason was that no fence can give such a receipt up.

**Fix.** It now counts like any other, and the refusal names the ledger's lost blocks. The operator gives it up by the step that already gave up those blocks, which is to empty the nodes' data. A gateway that starts on an empty directory shows its receipt only once it has compared it with the ledger.

**Tests.** The script, and a test in `crates/sequencer/src/core/tests/fencing.rs`.

**Cost.** After blocks were given up, a gateway that was left out of that step stops trading until its data is emptied and the sequencers restart.

**What remains.** If the lost blocks hold no lost receipt, a gateway has no proof, and stops only its own clients.
