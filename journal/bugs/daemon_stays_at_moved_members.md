# A daemon that was given its exchange's URLs never followed the members when they moved

**Cause.** The new wallet used the URLs of `--exchange` in place of the operator's listing, for as long as it ran. No release had this bug.

**Fix.** A URL that the listing has shown for a member stands for that member, wherever it is listed later.

**Test.** `a_daemon_follows_an_exchange_whose_members_all_move_even_if_it_sleeps_through_it`, in `crates/cli/tests/cluster/serve/switches.rs`.

**Dropped.** Dialling the listed addresses beside the given ones is simpler. But an owner who names a relay must not be seen to take another way.
