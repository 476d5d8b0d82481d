# A setting was done with less than its amount open

A model found it.

**How it showed.** After [a missed fill](missed_fill_hides_later_fills.md), a setting of 10 ETH was `done`, and only 9.71 could be bought.

**Cause.** The exchange had said how much the quote had traded before the setting. The desk waited 2 s for those fills, and then settled the setting anyway. Fills that turned up later came out of the new amount.

**Fix.** That timer is gone. The exchange counts only logged fills, so the desk looks them up and waits for them.

**Tests.** `a_setting_is_done_only_with_its_whole_amount_open_however_late_the_fills_before_it_turn_up` and `missed_fill_shrinks_setting.py`.

**Cost.** If the fills cannot be found before the call's deadline, the call is not `done` and the quote ends, as for any setting that misses its deadline.
