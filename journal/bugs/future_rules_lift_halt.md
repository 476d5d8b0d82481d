# Each new leader lifted a halt once the date had gone back

**Found by.** A model that did not write the code.

**How it showed.** The copy `logged-rules` kept a date from wrong clocks. It was never replaced, and each leader logged it again.

**Cause.** The later date always won.

**Fix.** A copy counts as no later than the replica's clock, so the next change of any rules replaces it. While its date is in the future, a log that has rules takes only its halts. A counter would order the rules with no clock, but needs a new format.

**Cost.** A replica that keeps such a copy through a resume, because it is down, halts that market again if it comes to lead.

**Tests.** `future_rules_lift_halt.py` and `a_copy_from_the_future_gives_way_to_the_next_change_but_to_no_older_one`.

**What failed.** The first fix compared the log's times with a clock's dates. After `set-date-back` the log is in a later cycle, so every copy seemed to be from the future, and going back to an old disk lifted a halt. A model that tested the fix found that. See `date_set_back_loses_halt.py` and `a_copy_of_a_later_cycle_is_not_from_the_future`.
