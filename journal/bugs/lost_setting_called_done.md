# A setting that no exchange had is called done

A model found it on real processes, in 0.5.0.

**How it showed.** The exchange was down, and the daemon crashed. The repeat was `done`.

**Cause, traced by reading.** The repeat goes by whether the quote ever opened, and not by whether this setting stood.

**Fix.** The record of a call now has the number of fills that each quote had had. If the quote was withdrawn before the call was answered, the setting is `done` only if a fill has come since, and otherwise refused.

**Cost.** The desk's records have a new kind of fact, which 0.5.0 cannot read.

**Test.** `tests/repro/lost_setting_called_done.py`. The simulator has `a_setting_that_a_crash_left_unanswered_is_done_just_if_it_has_traded`.
