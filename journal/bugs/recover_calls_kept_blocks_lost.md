# `recover` called blocks lost that it had kept

**Found by.** A model that did not write the code.

**How it showed.** The survivor had every final block, but the last three not yet as final. The command failed, and advised giving blocks up.

**Cause.** It asked the other nodes at once, and they look only among final blocks.

**Fix.** It judges only once a block that the recovered ledger has made is final. Until then the status can still say that final blocks are lost.

**Cost.** A recovery of the ledger returns about four blocks later. Trading resumes as early as before.

**Tests.** `recover_calls_kept_blocks_lost.py`.
