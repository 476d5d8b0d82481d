# A gateway refused a settled action under an old log's charter

**Found by.** A model, by reading. It was shown in unit tests only.

**How it would show.** The chain's fee has been lowered, and the sequencers start on empty disks or a backup, or have just been rebuilt. A client resends an action that is final, and is told that it is invalid.

**Cause.** A gateway refuses by itself what no rules of the leader's charter allow. That charter comes from the log, and an old log's lacks the later fees and rules.

**Fix.** The leader also says whether its charter is the ledger's. While it is not, or the ledger has not answered, a gateway turns such an action away as unavailable, and a resend stays unknown.

**Tests.** `a_resend_for_a_later_fee_is_not_refused_by_the_charter_of_a_log_that_is_behind` and `gateways_are_told_while_the_ledger_may_have_a_charter_that_the_log_lacks`.

**Cost.** For a moment after each decree, an invalid action is told to try again.
