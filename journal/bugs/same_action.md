# An operator could put a trader's note where the phrase did not find it

**Found by.** A model that did not write the code.

**How it showed.** The operator settled two of a trader's orders as one swap, whose second leg spent the first one's successor. `restore` showed a spent note, and `exit` paid nothing.

**Cause.** The scanner looked both inputs up before it followed either. Honest sequencers never make such a swap, but rule L1 allows it.

**Fix.** The second input is looked up again once the first leg has been followed. A restore from the phrase now finds notes that were stranded so.

**Tests.** `every_pairing_of_a_chain_of_orders_that_the_rules_allow_is_followed`, and `same_action.py`.

**Cost.** None.
