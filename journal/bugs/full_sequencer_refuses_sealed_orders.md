# `operator upgrade` went past a sequencer that was still at format level 2

A model found it on real processes, in release 0.7.0.

**How it showed.** The disk of the leading sequencer's folder was full, and its data was on another. The upgrade succeeded, and every new order was then refused.

**Cause.** A node with data kept its old level until it had noted the new one in its folder, and rejected sealed orders meanwhile. The command waited only for gateways and exchanges. [An exchange had the same bug](full_exchange_refuses_pins.md).

**Fix.** Every node takes the level at once, and goes on trying to note it. The command waits for the sequencers too.

**Cost.** Until the note is written, an earlier release that is started on that folder is stopped only by the ledger's level or by a file's version. A node that restarts with no note is at the old level until it reaches the ledger.

**Test.** `tests/repro/full_sequencer_refuses_sealed_orders.py`, which needs a build of 0.6.0.
