# The exchange's speed

## Runs before release 0.3.0


Three exchanges of three members, each member on its own virtual machine, carried the reference traffic through
[`veil load --through exchange`](../docs/load.md#through-an-exchange). Each had a load of its own:

```sh
veil load --cluster cluster --out out --through exchange --exchange NAME --rate 3334 --traders 133334 --seconds 605 --seed 7
```

The machines were AMD EPYC, at least 2 ms apart, and their traffic went through tunnels that use their own cores. The leaders
had 8 cores, and four of the followers 3. Behind them were two gateways of 6 cores, three sequencers of 8, three ledger
replicas and 72 prover cores at `--proof-cost 0s`. A range is over the three loads, and each column is one run.

| | 10 minutes, with every new note looked up | 100 seconds, with lookups saved | Target |
|---|---|---|---|
| Traders | 400,002 | 90,000 | |
| Fills a second; refused | 10,342; none | 10,204; none | 10,000 |
| Requotes a second; the share that were signed | 103,000; 7% | | Ten a fill |
| Order to receipt, p50 | 39 to 44 ms | 28 to 31 ms | |
| p99 | **115 to 161 ms** | **95, 112 and 639 ms** | 50 ms |
| Within 50 ms | 64 to 78% | 89 to 93% | 99% |
| Splits and merges a fill | 0.047 | | 0.1 |
| A leader is killed after five minutes | Its exchange's longest pause in the whole run was 146 ms | Not tried | 1 s |
| Fills final in time; traders recovered exactly | All 6,256,878; all | The run was stopped with 99.8% final | All |

**The rate is met, and the p99 is missed by a factor of two or more.** A fill takes two commits of the exchange, of 4 to 7 ms
each, and 15 ms at a gateway, which leaves little of the 50. The tail comes from the busy seconds, and from stalls of 100 to
250 ms whose cause is not known. In the first run one load started 15 s late, so its busy seconds missed the others'. The
second began with empty books, and shared its load machines with the first run's last checks.

At this rate a leader uses about 3.4 cores, tunnels included, and 5 in a busy second. A follower uses 1.1. Each has about 3 GB of
memory. The thread that matches is 30% busy, which by calculation limits one exchange to about 10,000 fills a second.

`veil bench exchange --cluster DIR --rate 20000 --fills 1000` tries the hardest case instead: every quote is newly signed,
and every taker meets one resting order.

## Immediate orders through the daemon

A hedger got 5 to 10 orders a second. A profile of the daemon showed about two fifths of its time in signing: every immediate order was signed
for 256 fills, and the 257 nullifiers of each then stayed in the state file. An immediate order now starts with 16 links. The renewal that
already existed for an order that runs out on arrival covers the rest, so a deep sweep costs one more round.

One caller sent 100 orders from a new wallet, with `fills` at 256 and at the default in turn. The machine's load was 94 to 123 on 32 cores, so
only the CPU time means much.

| Links | Daemon's CPU an order | Orders a second |
|---|---|---|
| 256 | 30.0, 27.1 and 29.1 ms | 10.1, 15.4 and 17.8 |
| 16 | 20.3, 17.8 and 16.9 ms | 11.7, 27.8 and 22.6 |

The aim of 1,000 a second needs a path that does not open the wallet, as quotes have. It was designed and not built, for three reasons:

- A request id is a file, kept for ever and shared with the command line. At that rate it must be a log with an index, which both can read.
- A quote's note is safe from other commands because the exchange lists its order. An immediate order is listed for milliseconds, so a withdrawal
  from the command line would keep picking a note that the daemon is about to spend.
- The wallet keeps every unsettled receipt in its state file, and searches that list for each new one. That would be 100,000 receipts.

## At the exchange

Two changes were made by reasoning, and neither was measured by itself. The first signatures of a message's orders are checked together, which
matters for Schnorr keys. A new order that has stood in one queue for a second is rejected, where a starved leader once kept orders for 81 s.
Cancels and repricings are never rejected in that way, since that would leave old prices standing.

Answering before the second commit would save one commit, or 7 to 10 ms by calculation. It was not built. The leader would have to work out the
order's report ahead of the engine, and after a failover a trader could hold a report of a fill that the new leader does not list yet.

## Release 0.3.0

One exchange carried 3,333 fills a second of the reference traffic, with ten requotes a fill. From order to receipt took 45 ms at p50 and 185 ms at p99.
The method is `veil load --through exchange`, as above.

[A later entry](exchange-path.md) shortens this path, and measures each change.
