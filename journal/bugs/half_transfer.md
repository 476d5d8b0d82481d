# A transfer that paid a part said that it paid all

A model that did not write the code found it.

**How it showed.** A transfer of 25 USDC drew on two accounts. A reorg dropped it, and another device emptied one. A rerun printed 25, and the payee had 10.

**Cause.** The amount was saved with the first answer, and never worked out again.

**Fix.** Every report adds up the intent's transactions anew, after waiting for any that a reorg dropped. A part payment has a warning, and lists what is `missing`.

**Tests.** `tests/repro/half_transfer.py`.

**Cost.** Nothing measurable.

**Tried and left.** A failing exit status for a part payment. Status 1 promises that nothing moved, so a script would pay the whole again.
