# A replacement takes away the fills that a stop was given

A model found it on real processes, in 0.7.0.

**How it showed.** A stop with `--fills 200` got a new price, met 150 bids with its wallet closed, and ended after 64.

**Cause.** The replacement inherited its limit of fills only after its fees had been chosen.

**Fix.** It inherits its terms before each draft. It also keeps at least the fees that the old stop held.

**Test.** `tests/repro/replaced_stop_loses_fills.py`. The simulator has `a_replacement_holds_the_fees_for_the_fills_that_it_inherits`.
