# A revocation stayed done after its receipt was broken

A model found it by rebuilding a sequencer just after a `revoke`.

**How it showed.** The rerun said `done` and `balance` listed no offer, and a stranger then took the offer and paid the invoice.

**Cause.** A revocation's saved effect named no receipts, so nothing checked them. The wallet also forgot an offer at the first receipt for its note.

**Fix.** A revocation or an offer stands only while its moves do. A rerun revokes a single offer or invoice anew. A named revocation of all offers is refused instead, as a second sweep would end later ones.
The wallet keeps an offer until its note's spend is final.

**Test.** `tests/repro/revoke_done_after_broken_receipt.py`.

**Cost.** None in plain use.
