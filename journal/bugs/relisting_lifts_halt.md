# Listing a token again lifted its halt below format level 2

A model found it on real processes, in the first [fix for rules that went to another token](restore_moves_rules_to_other_token.md).

**Cause.** Rules with no symbols were dropped when their token's number was given out, even to the same token.

**Fix.** Their halt is kept, and `list-token` warns of each such market. The cost is that another token can inherit a halt.

**Test.** `tests/repro/relisting_lifts_halt.py`.
