# A taken offer was called refused after a rise of the fee

A model found it by repeating an offer's request id from a restored folder.

**How it showed.** The repeat was refused for lack of fee tokens, and its owner sold again under a new id.

**Cause.** A folder reports another's offer by signing it again. It signed for today's fee, which the offer's note could not pay.

**Fix.** It signs for the fee at the height of the note's split. An offer whose split exists is also [never barred](../paying-once.md), so no error there can be called a refusal.

**Test.** `tests/repro/taken_offer_refused_after_fee_rise.py`.

**Cost.** None.
