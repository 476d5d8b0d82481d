# The daemon announced and counted fills unchecked

A model found it by reading.

**How it showed.** It was not run with a lying exchange.

**Cause.** A quote's fill was announced though its receipt stated a height that was not final. A cancel's answer took its fills and their amounts from the exchange.

**Fix.** The daemon asks the ledger about a height that it has not seen, as the commands do, and holds the fill if that is false. A cancel's answer has only the fills of the record, with the amounts of the owner's notes. If those do not bear the exchange out, the order's status is `unknown`.

**Tests.** `a_lying_exchange_and_bad_weather_delay_orders_and_falsify_nothing`. `tests/repro/daemon_checks_heights.py` has the check of the height.

**Cost.** The answer to a cancel waits up to 2 s for a fill that has just been made. The cancel itself does not.

[Another fix](cancel_rerun_says_failed.md) covers the command with the ledger down.

**Since the order table.** Fills come on another stream. `tests/repro/daemon_checks_heights.py` changes the receipt there.
