# A short cut during a rolling restart ended every order

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** The leader's link to its peers dropped for half a second. When it led again within that block, it made a fence and ended all orders.

**Cause.** It was shown its successor's receipt while it still believed in its lease, took that for a loss, and remembered it.

**Fix.** A replica whose group is known to be whole forgets such a loss when it stops leading. If the loss is real, the next leader is shown the same proof.

**Tests.** The script, and a test in `crates/sequencer/src/core/tests/fencing.rs`.
