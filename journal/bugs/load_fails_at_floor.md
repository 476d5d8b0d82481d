# The load tool failed if the ledger lost power while it funded its traders

A model found it.

**How it showed.** `veil load` ended with "the ledger refused to fund a trader: the account's next nonce is ...".

**Cause.** The power cut raised the ledger's floor of nonces. The tool had signed all deposits at the start, and took a displaced one for refused.

**Fix.** It signs the displaced deposits again, and takes each trader's notes from those that became final.

**Tests.** `a_wide_trader_deposits_everything_once_in_the_smallest_posts_through_a_floor` and `load_fails_at_floor.py`.

**Cost.** None.
