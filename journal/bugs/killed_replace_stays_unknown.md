# A `replace` stays unknown after a crash

A model found it on real processes, in 0.5.0.

**How it showed.** The new order filled while its daemon was down. Every repeat from 75 s later was `unknown`, and blamed another folder.

**Cause, traced by reading.** The log confirms the request, but has dropped the row. The wallet turns a done order with no terms into `unknown`.

**Fix.** The repeat works the new order's terms out from the call and the old order in the folder's history. The log's tag of the request confirms them.

**Test.** `tests/repro/killed_replace_stays_unknown.py`.
