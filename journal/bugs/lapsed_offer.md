# A gateway could take the time out of an offer

**Found by.** A model that did not write the code.

**How it showed.** An offer lapsed while the ledger stood still. With its counterparty changed from none to the zero nullifier, it got a receipt.

**Cause.** The signature covers both forms of "anyone", but the time was read only for one.

**Fix.** `Terms::named` gives both forms one meaning, for the rules and for the time.

**Tests.** `an_offer_keeps_its_time_however_it_says_anyone`, and `lapsed_offer.py`.

**Cost.** None.
