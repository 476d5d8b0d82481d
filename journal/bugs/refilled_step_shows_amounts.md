# A step that is filled twice shows the difference

A model found it on real processes, in 0.5.0.

**How it showed.** A cluster lost a final fill, and the resumed order filled again. The two posted legs differed by exactly the difference of their amounts.

**Cause, traced by reading.** Rules O4 and O5 fix a step's pad, whatever its fill is.

**Fix.** Under the sixth rules, the mask of a pinned order's fill is hashed from the sum of the two commitments that the leg spends and makes (rule O4). Different fills therefore have different pads.
The owner knows the first commitment and the leg posts the second, so the phrase alone still opens every fill. The mask is still keyed by the order's pad, and the circuit still fixes it, so an operator cannot hide a successor.
The specification and the Python vectors were changed first. One model designed and built this, and [two others reviewed it](../pad-review.md).

| Not chosen | Why |
|---|---|
| End every order at a break | An unnoticed restore looks like a power cut, so no order could ever be resumed |
| Skip some steps after a break | A line has no gaps, and any fill of a step uses that step's pad |
| Hash in the posted salt | A first fill's salt is signed, so it is the same in both histories |
| Hash in only the successor | Two histories that both finish an order on one step end in the same note, by different amounts |

**Cost.** The circuit gains no column and no hash, and nothing more is posted. A wallet takes a few more hashes to follow a leg. Nothing was timed.

**What remains.** An order with no pin keeps the old mask. So does a plain order, if it leaves its amounts open. A later fill's salt still uses its mask again, which shows that the order stands and how far apart the two fills were.

**Tests.** `tests/repro/refilled_step_shows_amounts.py`, `o4_a_step_that_is_filled_again_with_other_amounts_has_another_pad` and the forgery `o4_rejects_a_pinned_fill_under_the_mask_of_its_step`.
