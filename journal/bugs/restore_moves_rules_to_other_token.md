# A restore gives one token's rules to another

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** After a restore from before GOLD was listed, OIL was listed first. It had GOLD's halt and rules, and GOLD traded.

**Cause, traced by reading.** The saved rules name tokens by number, and are logged even for a number that the chain has not given out.

**Test.** `tests/repro/restore_moves_rules_to_other_token.py`, which is expected to fail.
