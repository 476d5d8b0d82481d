# A cancel of all listed no orders if one had a fill under way

Found by a model that tried to break other fixes on real processes.

**How it showed.** With the gateway hung, the answer had `orders: []`, though one had 34 fills and more were to come.

**Cause.** All reports shared one time limit.

**Fix.** Each has its own. An order that still waits is listed with its fills so far and the status `unknown`.

**Tests.** `tests/repro/cancel_all_hides_fill.py`.

**Cost.** Up to a second more in that case.

**Since the order table.** An exchange calls no gateway. `tests/repro/cancel_all_hides_fill.py` pauses the sequencer to catch a match, and asks for each order's final fill.
