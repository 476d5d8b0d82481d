# Answers that named a new era earned credit, and a slow log then filled

CI found it, when seed 87 of the simulator broke `NoQueueStands` and seed 124 broke `OverloadIsNamed`. A model traced it.

**Cause.** In both seeds most sequencers lose power during a burst, so a new era begins. About 600 trades had waited at their clients, and named the old one. The leader answers those at once, with no entry in the log,
and each quick answer earned [credit](../gateway-credit.md). Within 0.1 s each gateway's credit rose from 32 to over 750. The same trades came back in the new era, and all went into a log that takes 50 a second.
That took over 10 s, in which new trades waited or were refused for a missing note.

**Fix.** An answer that names another era earns no credit. The trades that come back wait in the gateway's line, which sheds them as in any overload.

| Gateway | Draws 1 to 8 of seeds 87 and 124, with `--luck` | Most actions that a gateway had at the leader after the break, in seed 124 |
|---|---|---|
| As before | 9 of 16 failed | 292 |
| With the fix | 0 of 16 failed | 84 |

The rule for credit is older than the failure. We did not find which change made these seeds meet it. A likely one is the fence that is now logged before each break below level 3, as gateways then learn the era later.

**Test.** `the_trades_that_waited_for_a_new_era_do_not_fill_a_slow_log` in `veil-sim`.

**Cost.** A gateway clears the actions of an old era at about 32 a round trip. So one that is far from the leader refuses more of a large backlog as overloaded. That was not measured.

**Left as it is.** A quick "unknown" still earns credit, though its action also comes back. Neither trace had one at the break.
