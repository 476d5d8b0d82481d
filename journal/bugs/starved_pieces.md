# One small call in each block stopped settlement

**Found by.** A model that did not write the code.

**How it showed.** With a post limit as large as a block, no piece fitted beside a faucet call, and receipts went overdue.

**Cause.** Users' calls always went first, and a piece is cut to the whole post limit.

**Fix.** Under the fourth rules, when the limits are that tight, pieces go first in three blocks of four. Smaller pieces would not do, because one call can be as large as a block too.

**Tests.** `k2_posts_as_large_as_a_block_and_small_calls_take_turns`, and `starved_pieces.py`.

**Cost.** With such limits, a call can wait three blocks. An older chain needs `veil operator upgrade`.
