# `recover` succeeded although final blocks were lost

**Found by.** A model that did not write the code.

**How it showed.** It said that the cluster took trades, and seconds later all were refused.

**Cause.** Nodes took only a greater revision for news, and the command asked them before they had heard of the recovered ledger.

**Fix.** A poll that finds any other revision is news, and the command waits for a new final block before it asks.

**Cost.** About four blocks before the command returns.

**Tests.** `recover_misses_lost_blocks.py`.
