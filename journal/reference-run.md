# Thirty minutes of the reference traffic before 0.4.0

One run, at commit 4594b78. No receipt was lost or late, every balance was exact and the audit passed. But the machine was starved, so the cluster
refused 30% of the trades, and the checker failed the run for that.

## Method

```sh
CACHE=/dev/shm/veil taskset -c 22-31 benches/reference-run.sh out 150 10000 1800
```

The chain began with 200 million nullifiers, and had 12-second blocks and proofs of 30 CPU-seconds a batch. There were three ledger replicas, three sequencers, two builders,
two gateways and three provers of three slots each, all on loopback. The data took 17 GB of disk, and the derived files 21 GB of memory.

The run had ten cores of a 32-core AMD EPYC, and shared them with compilers and other tests. The machine's load average was 280 on the mean, and over 400 for the first eight minutes.
Nine idle slots would prove 600 trades a second. The rate of 150 was a guess at what they would prove here.

A fault came every two minutes:

| Fault | Of |
|---|---|
| Killed for 15 to 30 s | The sequencers' leader twice, the ledger's leader twice, the posting builder, a gateway and a prover |
| Paused for 15 to 30 s | The sequencers' leader, the ledger's leader, the posting builder, a gateway and a prover |
| Reorganized by 1 to 3 blocks | The ledger, four times. The last two were followed at once by one of those kills |

## Result

| | |
|---|---|
| Trades offered; receipted; refused; unknown | 278,980; 196,388; 82,592; 0 |
| Final; late | All 196,388; none. The slowest took 36 of its 50 blocks |
| Wait for a receipt: p50, p99, longest | 5.8 ms, 868 ms, 5.5 s |
| Receipt to final: p50, p99 | 129 s, 426 s |
| Traders whose phrases gave their exact balances | 10,000 of 10,000 |
| `veil audit`, from genesis | Valid: 179 blocks, 111 batches, 202,271 actions, and no bond burned |
| A killed node was ready again | Within 8 s of its start |
| `veil-faults check` | 12 checks kept, 20 not observed, and `HealthyTradesPass` broken |

| Refused | Because | When |
|---|---|---|
| 79,032 | Too many batches were waiting for proofs | Nearly all in minutes 3 to 11 and 17 to 19. All trades were refused for 377 s on end |
| 3,555 | Too many actions were waiting | 58 in the first minute, and the rest in 46 s of minute 15, with no fault under way. The cause was not traced |
| 5 | The load's trader did not hold enough, after its earlier trades had been refused | |

Provers yield to other work, and one early batch was proven nearly three minutes after trading began, for 29 CPU-seconds. Admission then refused trades, which kept the receipts on time.
The checker counts a cluster as healthy between faults, and 48,315 refusals fell there. In the last ten minutes, under five faults, 4 of 93,000 trades were refused.

## What it does not show

- **The highest rate of one machine.** It settled 109 trades a second. Thirty-two idle cores should prove over ten times that.
- **That a healthy cluster takes every trade.** That needs a run on an idle machine.
- **The release itself.** The fixes after 4594b78 were not in it.
- **Exchanges, wallet commands and daemons.** The traffic is direct swaps. The 20 checks that saw nothing need those, or the fault harness.
- **A set that is larger than memory, or lost disks and cut links.** The derived files were in memory, and the faults were only those above.
