# What the fixes to 0.5.0 cost

Each [bug's entry](bugs/README.md) has its own cost. This is the sum of those up to 37d9dffc, against 9ce30b5d. Later fixes have not been timed in this way. They include a [second sync for each commit](bugs/torn_tail_hides_damage.md), and 316 bytes on each sequencer's disk for each ended order.

Three runs of each commit show no clear cost. The median receipt may be about 1 ms slower, but the ranges overlap for every measure.

## How it was measured

The load was 1,000 traders through an exchange for 20 s, with 4 s blocks and no top-up. The cluster and the load shared a virtual machine with 32 AMD EPYC cores, no AVX-512 and 128 GiB of memory. It ran nothing else, but its host had other tenants.

Each commit ran three times at each rate, alternately and with no warm-up. Each run had a new cluster. The ranges include the worst runs. CPU time is that of the whole machine, from the cluster's start to its stop.

```sh
cargo build --release --locked -p veil
export VEIL_PASSPHRASE=benchmark; v=target/release/veil; w=$(mktemp -d)
$v cluster up --dir $w/cluster --detach --block-time 4s --proof-cost 0s
$v load --cluster $w/cluster --out $w/out --through exchange --rate 300 --traders 1000 --seconds 20 --seed 1
$v cluster down --dir $w/cluster
jq '.receipt_ms.p50, .receipt_ms.p99, .final_s.p99, .refused, .late' $w/out/summary.json
```

The second comparison had `--rate 1500`, and a new machine of the same size.

## At 300 trades a second

| Measure | 9ce30b5d | 37d9dffc |
|---|---|---|
| A receipt, at the median | 14.9 to 16.4 ms | 16.2 to 16.6 ms |
| A receipt, at the 99th percentile | 34.2 to 45.6 ms | 36.3 to 38.9 ms |
| Finality, at the 99th percentile | 56.5 to 60.5 s | 56.5 s |
| CPU time | 281 to 310 s | 293 to 295 s |

Each run had 5,930 trades. None was refused or late, and every trader's balances were recovered exactly.

The median receipt was slower with the fixes in each of the three pairs of runs, by 0.1 to 1.7 ms. Three pairs are too few to tell that from noise.

## At 1,500 trades a second

| Measure | 9ce30b5d | 37d9dffc |
|---|---|---|
| A receipt, at the median | 16.6 to 20.8 ms | 18.0 to 28.8 ms |
| A receipt, at the 99th percentile | 47.9 to 178.8 ms | 48.7 to 86.1 ms |
| Finality, at the 99th percentile | 56.3 to 64.2 s | 60.1 to 64.1 s |
| CPU time | 586 to 729 s | 590 to 646 s |

Each run had 30,121 trades. None was refused or late, and every trader's balances were recovered exactly.

These runs were noisier. In the run of 37d9dffc with the slowest receipts, the cores waited 66 s in all for the host, against at most 15 s in any other run. The slowest receipts of 9ce30b5d came in its first run, for a reason that is not known.

## What these runs do not show

Capacity was not measured. The higher rate was an estimate of what this machine's provers could nearly sustain. Both commits carried it for 20 s, so a cost that appears only at the limit would have been missed.

`veil load` is exempt from the new rule that signs a quote anew when it is set to a smaller amount. These figures therefore leave out what that rule costs a maker.

Each commit ran its own `veil load`, which also has fixes. A receipt's time includes the work of the load's wallets.

## The earlier measurement

This was the sum of the fixes up to 4736aa97, against 9ce30b5d. The load was 300 trades a second through an exchange for 20 s, with 4 s blocks and no top-up. Each commit ran three times, alternately, on a machine that ran nothing else. The ranges include the worst runs.

| Measure | 9ce30b5d | 4736aa97 |
|---|---|---|
| A receipt, at the median | 17.1 to 18.0 ms | 17.0 to 20.4 ms |
| A receipt, at the 99th percentile | 37.5 to 51.5 ms | 35.6 to 42.8 ms |
| Finality, at the 99th percentile | 58 to 62 s | 62 s |
| CPU time | 285 to 347 s | 301 to 338 s |

No trade was refused or late. The differences are within the noise, and capacity was not measured.

That record gives neither the number of traders nor the seed, so the later runs took the defaults. Compare figures only within one table.
