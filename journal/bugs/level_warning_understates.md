# The warning of format level 1 named only the freeze

A model found it by reading.

**Cause.** The warning was written for the first fix that needed level 2, and was added by `cluster status` alone, so the operator's page never showed it.

**Fix.** It is part of the verdict that both share, and names each thing that waits for the level. That costs nothing.

**Test.** `an_old_chain_says_that_it_lacks_the_sixth_rules_and_logs_their_decree_only_at_level_2` reads it from the page.
