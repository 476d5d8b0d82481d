# One member's wrong clock expired resting orders

Found by a model, testing the released code on real processes.

**How it showed.** A leader whose clock was two hours behind was stopped, and an order for an hour expired at once. By reasoning, a clock that was behind could also make a lease outlast an outage.

**Cause.** The engine counted the gap between two machines' times of day as time that had passed.

**Fix.** A leader logs the engine's time as its monotonic clock measures it. Every member measures from the entries that it applies, so a new leader knows how long there was none.

**Tests.** `tests/repro/orders_expire_on_failover.py`, `a_member_counts_the_time_that_it_has_seen_pass_and_no_other` and `a_leaders_time_of_day_ends_no_order_while_it_measures_the_time`.

**Cost.** Log entries have version 4. Time in which every member's machine is suspended is not counted, and orders then end by their signed expiry.

**A first fix fell short.** It trusted a member's measure only once that had seen a new entry since its start. A rolling restart between two blocks
still expired the order, as `tests/repro/skew_in_rolling_restart.py` showed. A member that rejoins a running group now trusts its measure at once, and a leader logs the time
every second while anything has a deadline. So each such change of leader can make a deadline up to a second late.

**Left.** A member that restarts and leads without ever following another has only the time of day to tell how long the exchange was down. A skew then counts once.
