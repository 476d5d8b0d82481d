# One duration crashed the daemon

A model found it.

**How it showed.** An order with `"expires": "18446744073709551615s 1000000000ns"` ended the daemon with a panic, even under a limited token.

**Cause.** `humantime` carries nanoseconds over only above a whole second, and `Duration::new` then overflows. Its latest release still does.

**Fix.** `times::duration` gives the library one part at a time, which cannot overflow that way, and adds the parts with a check. The API, the wallet's commands and the operator's flags for blocks and backups use it.

**Not chosen.** `jiff` has checked arithmetic, but another grammar and other lengths of months and years. A repeated request would then have had other terms after the upgrade.

**Tests.** `a_span_is_read_as_the_library_reads_it_and_none_panics` and `long_duration_kills_daemon.py`.

**Cost.** None.
