# A young backup went unnoticed soon after the receipt key was replaced

A model that did not write the code found it on real processes. The only sequencer went back to a backup from just after `rotate-key receipt`, and the ledger was paused for the first 2 s of its start.
The gateway had stayed up and had the lost receipt, yet a rival spend got one too.

**Cause.** A shown receipt was judged once, when the gateway called. Until a replica has replayed its log or heard the ledger, it knows only the keys of its last snapshot. So it took the receipt for a forgery.

**Fix.** A receipt whose signature does not fit is judged again once the ledger has been heard. The gateway's call waits for that, so its own trades cannot come first.

**Test.** `a_receipt_under_a_new_key_counts_though_it_is_shown_before_the_ledger_is_heard`. The finder's script failed in two runs of three on the old code, as it depends on when a snapshot is taken, so it is not in `tests/repro`.

**Cost.** While such a replica leads and has not heard the ledger, that gateway refuses with `NoQuorum` or `Unreachable` in place of `LedgerStalled`.

**What remains.** The ledger's first answer also lets the replica decide, so another gateway's trade can in principle come in the moment before the second look. The loss is then still named, as a displaced receipt.
