# Six of 10,000 simulator seeds failed

Found by a campaign of the [simulator](../simulator.md), and traced by a model. None lost a receipt or gave a wrong answer. There are three causes.

**2527 and 4739: two followers never got their snapshots.** On a link of 0.5 Mbit/s, the chunks of two lanes delayed the heartbeats past the lease. The leader lost its quorum and broke the transfers off. Each new
offer then threw away the last 2 MiB, in case a power cut had torn them, and that was all that had come. Now a receiver that has kept running goes on where it was, the two lanes share one allowance, and a chunk can be as small as 1 KiB.
In 4739 both snapshots now arrive in one pass of 7 s, which is near the pace of the link. Trading then resumes up to 0.6 s after the 8 s that the check allows, so that seed still fails on some builds.

**3486: trades were taken with no prover.** A builder woke from a pause, and took the check-ins in its sockets for new ones. Check-ins now repeat a stamp, as builders' reports do, and an old one does not count.

**1467, 4674 and 5488: service returns late after a burst.** A broken connection turns every action in flight into a resend. Only the leader can refuse one, and it must cross the gateway's link whole for that.
With five times the link's capacity on offer, about a thousand pile up and take 25 to 45 s, and new trades are refused meanwhile.

We tried having the client hold first copies back while its gateway is silent. The longest waits fell only from 29 to 28 s and from 50 to 45 s, as most of the pile had been in a live gateway's line, so we took that out.

The pile took that long because its actions were good, and each got a receipt at the pace of the link. A gateway now asks the leader to refuse any action that has waited 2 s, as it would refuse a first copy. That uses the
field that it had for actions under old rules, so an action that has a receipt still gets it. The first refusal dooms the rest of its chain, and the longest waits fell from 31 and 50 s to 12 and 16 s.

**Cost.** A resend in an overload can be refused where it would have got a receipt after a long wait. A client that goes on resending a refused action's heirs must still send each across the link once.

**Tests.** `snapshots_arrive_over_slow_links_and_a_builder_that_wakes_counts_no_dead_prover`. `service_returns_soon_though_connections_broke_during_a_burst`, and `a_resend_that_has_waited_as_long_as_a_first_copy_may_is_to_be_refused_for_overload` in `veil-gateway`.

**Open.** With the four faults of seed 4674, two of the seeds 4660 to 4675 broke `NoQueueStands` or `CapacityIsUsed` on each of two builds, and they were not the same two. None lost a receipt.
So 4674 itself passes on some builds only, and fails on 0.4.0 with 33 receipts where there was room for 260. Its trace shows the cost above. After the breaks and a change of leader, some 900 resends
take 10 s to cross the link, only to be refused, and leave no room for new trades.
`a_burst_is_served_at_its_pace_though_connections_break_and_a_disk_is_slow` plays 4674 and then other seeds until one fails, and is expected to.

**A second attempt, which failed.** A model played that test's seeds 4660 to 4759 once with each change, on one build of commit 6509d22b with switches. Nothing of it was kept.

| Change | Seeds that failed, of 100 | Checks that they broke |
|---|---|---|
| None | 19 | `CapacityIsUsed` 10, `RefusalsArePrompt` 7, `NoQueueStands` 5, `OverloadIsNamed` 4 |
| After a refusal by the leader, a line that has waited 2 s answers all its resends "unknown" | 10 | `NoQueueStands` 5, `OverloadIsNamed` 4, `RefusalsArePrompt` 2, `CapacityIsUsed` 1 |
| The same after 0.4 s | 7 | `NoQueueStands` 4, `OverloadIsNamed` 3, and one each of `RefusalsArePrompt`, `ServiceReturns` and `HealthyTradesPass` |
| A client names the actions that it has stopped waiting for, in a new field, and the gateway skips them | 6 | `OverloadIsNamed` 3, `NoQueueStands` 2, `RefusalsArePrompt` 1 |

So the pile of doomed resends is about two thirds of the failures. All three changes rely on a client that gives up a refused action's heirs, as the simulator's does. A wallet waits for the answer to each of its actions, and would gain nothing.
Two of the last six were traced, and have other causes. In both it is the links between sequencers that are slow, with a queue of nearly 0.9 s.

- In 4678 the leader lost its lead every 4 s or so under the load, long after the other faults had ended. Trades were then refused with `NoQuorum`.
- In 4699 the gateways had some 600 actions at the leader when the other faults ended. The log took 10 s to carry them, and each gateway's line stood still meanwhile.

Refusing a resend by its id alone was weighed and not built. A final refusal needs a tombstone, and a log entry holds the whole action, so that changes a stored format. Nor can a gateway refuse the heir of a refused action by itself, as it cannot know that
no other action has made the same note.

**Since then.** The last change of the table [has been made](abandoned_resends_fill_link.md). Ten of those hundred seeds still fail, and up to four of them by `CapacityIsUsed`.
