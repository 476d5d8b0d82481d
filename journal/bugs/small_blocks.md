# Small blocks made receipts late

A model found it, testing beddc04. With 8 KiB blocks, an idle chain gave about 830 receipts that settled up to 14 blocks late.

**Cause.** Admission counted the posting of earlier batches, but not of a trade's own. It also charged each batch a fifth of a group's proof, though a batch that goes alone pays for a whole one.

**Fix.** The time to post a batch's data is added to the time to prove it, and a lone proof's posting comes off the budget. Each waiting group is charged at least a lone proof. The refusal names the slower stage.

**Tests.** `what_is_admitted_fits_the_blocks_of_the_budget_with_its_own_proof` and `each_small_group_that_waits_is_charged_a_whole_proof` in `veil-settlement`, and `tests/repro/small_blocks.py`.

**Cost.** Under default limits, about 40 ms of a budget of 204 s. Blocks under 9 KiB take no trades at all, since one proof would fill the budget.

**Not done.** Posting's pace still comes from the blocks' capacity. A slow link to the ledger is noticed only once a group has waited five blocks.
