# A `replace` stays unknown after a crash

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** The new order filled while its daemon was down. Every repeat from 75 s later was `unknown`, and blamed another folder.

**Cause, traced by reading.** The log confirms the request, but has dropped the row. The wallet turns a done order with no terms into `unknown`.

**Test.** `tests/repro/killed_replace_stays_unknown.py`, which is expected to fail.
