# What the fixes to 0.5.0 cost

Each [bug's entry](bugs/README.md) has its own cost. This is the sum of those up to 4736aa97, against 9ce30b5d. Later fixes have not been timed in this way.

The load was 300 trades a second through an exchange for 20 s, with 4 s blocks and no top-up. Each commit ran three times, alternately, on a machine that ran nothing else. The ranges include the worst runs.

| Measure | 9ce30b5d | 4736aa97 |
|---|---|---|
| A receipt, at the median | 17.1 to 18.0 ms | 17.0 to 20.4 ms |
| A receipt, at the 99th percentile | 37.5 to 51.5 ms | 35.6 to 42.8 ms |
| Finality, at the 99th percentile | 58 to 62 s | 62 s |
| CPU time | 285 to 347 s | 301 to 338 s |

No trade was refused or late. The differences are within the noise, and capacity was not measured.
