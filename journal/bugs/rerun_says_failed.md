# A rerun of a paid withdrawal said `failed`

A model that did not write the code found it.

**How it showed.** With `target.toml` damaged, a rerun exited 1, which means that it never took effect.

**Cause.** That failure was reported before the command could ask whether it had run. So was a missing folder for `offer --out`.

**Fix.** The command itself reports both. A folder that cannot be listed counts as "may have run".

**Tests.** `tests/repro/rerun_says_failed.py`.

**Cost.** Nothing measurable.
