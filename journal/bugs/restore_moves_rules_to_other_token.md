# A restore gives one token's rules to another

A model found it on real processes, in 0.5.0.

**How it showed.** After a restore from before GOLD was listed, OIL was listed first. It had GOLD's halt and rules, and GOLD traded.

**Cause, traced by reading.** The saved rules name tokens by number, and are logged even for a number that the chain has not given out.

**Fix.** The saved rules name their tokens by symbol, and wait while a symbol is not listed. Before its decree, `list-token` logs the waiting rules under the number that the token will get, and resets any that the log has for that number. A backup records its listed tokens, so that a restore can number the rules before any node runs.

**Cost.** Once a listed token has rules, publishing them needs the ledger. While rules wait, `list-token` needs the sequencers. A token that comes back with other decimals keeps only its halt. Below format level 2 the file has no symbols, so such rules keep [only their halt](relisting_lifts_halt.md) when their number is given out.

**Test.** `tests/repro/restore_moves_rules_to_other_token.py`, and `rules_follow_their_token_to_its_new_number`.
