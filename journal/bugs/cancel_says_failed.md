# On a full disk `cancel` ended the order and said `failed`

Found by a model, testing the released code on real processes.

**How it showed.** The order was off the book, and the command exited 1 with no ended orders.

**Cause.** The verdict came from the wallet's run, which did not count what the cancel's first step had done.

**Fix.** Any failure after that step has ended an order is `unknown`, and lists those orders. The daemon does the same.

**Tests.** `tests/repro/cancel_says_failed.py`.

**Cost.** None.
