# A second device took a merge for a trade

A model that did not write the code found it.

**How it showed.** One device deposited and merged while another waited for its gateway. The second showed 0 of 50 USDC, a trade that never was, and later a broken receipt.

**Cause.** It had read the ledger before the deposit was final, and took the unknown note for the empty one of a split.

**Fix.** The wallet checks against the leg's commitment whether that note was empty. If not, it reads the ledger again, and distrusts the gateway if the note is still unknown. A receipt is closed by any of its legs.

**Tests.** `tests/repro/merge_seen_as_trade.py`.

**Cost.** Nothing measurable.
