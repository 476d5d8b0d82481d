# A stranger's revocations freeze a chain with a short exit delay

**Found by.** A model that did not write the code.

**How it showed.** With blocks of 1 s, one prover slot and an exit delay of 30 blocks, 200,000 revocations froze the chain.

**Cause.** Rule I4 admits the same number of entries in each block, whatever the provers can do.

**No fix yet.** One was weighed on paper. The leader could turn revocations away while the inbox is old. But the pool takes the whole flood before any entry is old, and a limit on the pool lets the same stranger keep an owner's revocation out, against rule K4. The limit belongs in rule I4, which needs new ledger rules.

**Cost.** None.

**Tests.** `revocations_freeze_chain.py` is expected to fail.
