# The test of killed exits waited on the wrong device

**Found by** CI. `kills::an_exit_pays_once` gave up waiting for the last payment, after it had passed in earlier runs.

**Cause.** The test's ledger reorganizes before one block in ten. An `exit` without `--wait` returns once its demand is in a block, with `finished` false and the advice to run `exit --wait`.
If a reorg then drops the demand, the folder's next command sends it again. After its last exit the test ran one `balance` on that folder, and from then on asked only the other device.
So the demand stayed dropped if the reorg came just after that `balance`. The test was the same at beddc04.

A model showed this on real processes: `exit --force`, then `ledger reorg` with the transactions dropped. The other device still held the note 40 blocks later. One `balance` in the first folder had it paid, once.
CI kept no files, so this is the one cause that was found, and not proof that it was CI's.

**Fix.** The product does as the manual says, so the test was wrong. Both tests of exits now poll `balance` on both devices, and wait until both hold nothing. `balance` demands nothing, so an exit that
missed a note still fails the test. The seed, the faults, the limits and the final sums are as they were.

**Not taken.** `exit` could wait until its demand is final. That costs three blocks for each exit, and `exit --wait` already does so.
