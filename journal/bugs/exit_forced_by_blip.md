# `exit` showed notes to everyone though the operator worked

A model that tested the release found it. Another had seen that a busy minute did the same.

**How it showed.** The wallet lost its own link to the ledger for 25 s. It then demanded every note in public.

**Cause.** Every error while withdrawing counted as a failure of the operator's, and so did 60 s of refusals.

**Fix.** A fault of the ledger or of the folder no longer leads to force: `--wait` starts again once the ledger is back, and a plain `exit` reports it. An operator that does not
answer gets a second try. A busy one gets 50 blocks, or a minute if that is longer. What it uses beyond a minute comes off the wait for its receipts, so an exit's bound is unchanged.

**Tests.** `tests/repro/exit_forced_by_blip.py`. No test keeps an operator busy for over a minute.

**Cost.** A dead operator delays the demands by one more timeout.
