# A row's place showed how many orders all traders had opened

A model found it by reading.

**Cause.** A place was the table's count of rows, and each signed answer about a row has it.

**Fix.** From format level 2, the count jumps to the log's time in microseconds before each row. Places still rise, so exchanges need no change. Leaving the place out of traders' answers would have needed a second signed tree, and would have broken wallets of 0.5.0.

**What is left.** A trader can tell how many rows opened before its own in the same entry. The index of its answer has always shown about that much.

**Cost.** None is known.

**Test.** `m12_a_place_does_not_count_the_orders_of_earlier_entries`.
