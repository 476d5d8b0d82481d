# A dishonest gateway can send a read again

A model found it by reading, and a test of the table shows it. It is open.

**How it showed.** A list request that was over a minute old showed a row that had opened since.

**Cause.** The table checks the age only of sweeps and timers. A desk's first read has no time at all, as that is how it learns the log's clock.

**What would fix it.** The table would answer a stale read or list with `Stale` alone, which still brings the clock. A stale cancel or bar would take effect and show no row. That changes what every replica answers, so it needs a new format level. It has not been tried.

**Test.** `a_read_that_a_gateway_sends_again_much_later_shows_nothing` is expected to fail.
