# Another device's command can end an order that has just been placed

A model found it on real processes.

**How it shows.** Two devices each place an order at once. Both are `done`, but one order then ends with `note_spent`.

**Cause.** One device lists the exchange between the other's move and its placement. It takes the new note for a leftover, and its own move lands after that placement.

**Open.** No fix was tried. `tests/repro/other_device_ends_new_order.py` is expected to fail.

**What would not do.** Nothing tells a note whose order is on its way from one whose order has ended. Spending such notes last would only make it rarer.

**Since the order table.** The log lets nothing else spend a note that an order holds. `tests/repro/other_device_ends_new_order.py` holds the order on its way, and is no longer expected to fail.
