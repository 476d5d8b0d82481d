# Promises that left the manual before 0.5.0

A model compared the manual of beddc04 with that of 9ce30b5d, and listed 30 promises that were dropped or weakened with no notice, and 32 places where two pages differed.
Another model then held each against the later manual and code, by reading. The deliberate changes, which the changelog gives, are left out.

| Promise | Now |
|---|---|
| 99% of trades get receipts after a fault. Overload is refused quickly and by name, and service returns. No node panics or passes 1 GiB. A replica rejoins, and reruns end, within 50 blocks. Resending resolves an unknown. No height goes back. No amount or account leaks. A fill has two sides that agree, and an exchange strands no funds | The harness never stopped checking these, and [Testing](../../docs/testing.md#the-promises) states them again. They hold at its scale. The known issues have the cases at full scale and on slow links |
| `veil challenge` exits non-zero with the reason | It does, and [Audit](../../docs/audit.md) says so again |
| An immediate order lasts two minutes at most | It does, and [Placing orders](../../docs/orders.md) says so again |
| A switch refuses waiting calls | [Fixed](../bugs/waking_daemon_passes_closed_feed.md) |
| One trader has a limit of its own | [Fixed](../bugs/one_trader_fills_table.md) from format level 2 |
| Alerts fire at stated thresholds | `deploy/alerts.yml` states each. The manual does not repeat them |
| A revived order is cancelled again. A refused action never settles. A rollback is noticed. A cut-off leader is replaced. A stolen node cannot stop settlement or show spent funds. Slow links and clock jumps cost only refusals. Anyone can set a timer. A replica or an exchange learns no more than stated | Each was already a known issue |
| Receipts are on time through an outage. A command takes effect once | The exceptions are [limits](../../docs/limits.md) |
| A batch of changes is atomic. A change of leader ends no order. The signing folder exits in one delay. A request id fails only with other terms | These do not hold, and are now known issues |

The pages that differed now agree, mostly because the one that promised too much now names its exception. That weakens no check, and each exception is a known issue or a limit.
Three admissions that were only in the specifications became known issues: a gateway can replay a read, an exchange can use up an order's id, and only the source defines an aged chain's nullifiers.
