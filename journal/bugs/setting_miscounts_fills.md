# A setting gets more or fewer fills than it asked for

A model found one case by reading, and two more in the simulator. None was shown on real processes.

**How it showed.** A setting with `fills` 2 filled four times, after a fill had overtaken its new row. One with `fills` 1 filled three times while it waited for a new row.
By reading, an earlier setting's fill that the desk had not heard of also used up one of the new setting's.

**Cause.** The desk took a limit for signed as soon as it had sent the ticket, even if that was then declined. It stated the setting on the old row meanwhile. And it made up for an earlier fill's amount, but not for the fill itself.

**Fix.** The desk reads the signed limit from the row. A quote stays off the book while that allows more fills than its setting does. The limit grows by each fill that is known to be an earlier setting's.

**Test.** The simulator has `a_setting_has_just_its_own_fills_whatever_the_one_before_it_has_had` and `a_setting_keeps_to_its_fills_while_it_waits_for_a_new_row`.
