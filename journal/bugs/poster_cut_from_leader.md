# One broken link, from the posting builder to the ledger's leader, stopped settlement

Found by a model, testing the released code on real processes.

**How it showed.** Nothing settled while the link was cut, though every node was up and the other builders had all their links.

**Cause.** Followers passed on no builder's write, and the sequencers never asked whether a builder's posts arrived.

**Fix.** A builder that has tried every replica asks a follower to pass its posts on, for the next minute. And one whose round of posts has not got through in four blocks and 15 s says so, and gives way to one that has had no such trouble in 50 blocks.

**Tests.** `tests/repro/poster_cut_from_leader.py`, `a_builder_is_stuck_only_if_the_ledger_goes_on_without_its_posts` and `a_builder_whose_posts_are_stuck_loses_the_lead_only_to_one_whose_posts_are_not`.

**Cost.** For up to a minute after an election of the ledger, posts may cross one more link.
