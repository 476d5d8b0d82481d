# An orderly restart of the leader ended leases

Found by a model, testing the released code on real processes.

**How it showed.** About one restart in four cancelled a connected bot's quotes as `disconnected`.

**Cause.** Shutting down dropped the group's description, which ended every stream while the member still led, so it logged the end of their leases.

**Fix.** A stream outlasts that description, and ends only once its member has handed over.

**Tests.** `tests/repro/restart_ends_leases.py`, which shows a race, and `a_stream_stays_open_while_its_member_hands_over`, which cannot pass by chance.

**Cost.** None.
