# A setting that no exchange had is called done

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** The exchange was down, and the daemon crashed. The repeat was `done`.

**Cause, traced by reading.** The repeat goes by whether the quote ever opened, and not by whether this setting stood.

**Test.** `tests/repro/lost_setting_called_done.py`, which is expected to fail.
