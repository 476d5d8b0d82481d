# Sequencers on an old backup emptied the book

A model found it, testing beddc04.

**Cause.** That of [behind_sequencers_answer](behind_sequencers_answer.md). The exchange believed that later notes were spent.

**Fixed** as that file says.

**Test.** `tests/repro/behind_sequencers_end_orders.py`.

**Since the order table.** A break of the sequencers suspends orders. `tests/repro/behind_sequencers_end_orders.py` resumes them.
