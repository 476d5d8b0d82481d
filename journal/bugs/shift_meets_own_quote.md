# Moving bid and ask past each other could lose the bid

Found by a model, testing the released code on real processes.

**How it showed.** The bid was refused for meeting its trader's old ask.

**Cause.** A fill overtook the ask's replacement, and the bid's refusal was final.

**Fix.** The exchange now rejects such a replacement without using up its id, so the next round places it. A new quote that would meet an old one of the same call waits for that round.

**Tests.** `tests/repro/shift_meets_own_quote.py`.

**Cost.** One more round in those cases.
