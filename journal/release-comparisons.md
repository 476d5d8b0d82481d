# Release 0.7.0 against earlier builds

A model made these runs. [Performance](../docs/performance.md) has their ranges, and this entry has each run.

## Method

Each comparison had a fresh virtual machine of 32 AMD EPYC cores with AVX2 and 128 GiB, which ran nothing else. Its host had other tenants. The two builds took turns, the older first, and each pair had its own seed.
`benches/compare.sh` made a new cluster for each run, with that build's default nodes, blocks of 4 s, real proofs with no top-up and data on ext4. Each build ran its own load tool, as that holds the wallet's code. Both tools drew the same number of trades from each seed.

CPU time is that of all nodes, from the first trade until the load has checked the last balance, for each final trade. So it includes what idle nodes use while the last batches settle, and leaves out the load tool.

## Direct swaps: 9a6f84d and b1623117

```sh
benches/compare.sh --rate 1000 --traders 20000 --seconds 60 --seed SEED
benches/compare.sh --rate 5000 --traders 20000 --seconds 25 --seed SEED
```

In all twelve runs every trade was final, none was refused or late, and all 20,000 traders' balances were exact. Each cell has seeds 1, 2 and 3.

| | 9a6f84d at 1,000 | b1623117 at 1,000 | 9a6f84d at 5,000 | b1623117 at 5,000 |
|---|---|---|---|---|
| Trades | 61,904; 61,850; 62,483 | The same | 125,271; 125,210; 125,419 | The same |
| Wait p50, ms | 4.5; 4.1; 4.3 | 4.7; 4.9; 4.7 | 24.0; 21.6; 25.1 | 31.6; 28.8; 29.8 |
| Wait p99, ms | 12.2; 10.7; 11.3 | 9.2; 10.1; 9.7 | 152; 212; 197 | 102; 98; 99 |
| Longest wait, ms | 38; 36; 27 | 56; 63; 64 | 344; 537; 501 | 228; 187; 171 |
| `settled_per_s` | 1,032; 1,031; 1,041 | 645; 644; 710 | 3,927; 3,490; 3,941 | 3,132; 3,915; 2,629 |
| Receipt to final p99, s | 33; 29; 30 | 67; 67; 56 | 45; 41; 39 | 52; 45; 47 |
| Posted bytes a trade | 511; 512; 510 | 214; 217; 214 | 509; 510; 512 | 212; 200; 209 |
| Gas a trade | 17,658; 17,682; 17,608 | 6,637; 6,701; 6,620 | 17,490; 17,506; 17,578 | 6,524; 6,339; 6,524 |
| CPU a trade, ms | 10.5; 9.3; 9.8 | 12.5; 13.0; 12.2 | 10.4; 9.2; 9.1 | 11.2; 9.8; 10.5 |
| The provers' | 6.9; 5.9; 6.3 | 7.2; 7.6; 7.1 | 9.0; 7.8; 7.8 | 9.4; 8.1; 8.7 |
| The sequencers', with building | 2.48; 2.36; 2.39 | 3.72; 3.76; 3.61 | 0.70; 0.68; 0.65 | 1.09; 1.03; 1.08 |
| The gateways' | 0.78; 0.73; 0.75 | 0.69; 0.70; 0.67 | 0.44; 0.42; 0.42 | 0.28; 0.27; 0.28 |
| The ledger's | 0.33; 0.32; 0.33 | 0.67; 0.69; 0.63 | 0.29; 0.28; 0.28 | 0.40; 0.30; 0.35 |
| The idle exchange's | None | 0.24; 0.25; 0.22 | None | 0.08; 0.07; 0.09 |

**On one machine, direct swaps are no cheaper in CPU time than in the first version, and they become final later.** They post three fifths less, and their p99 is lower.

- The provers' time is about equal, although a proof now checks the signatures and has 100 proven bits in place of 60.
- The sequencers take half as much again. On a default local cluster each of the three now runs a builder. That was not timed apart, so it is only a likely cause.
- Finality at 1,000 a second takes twice as long. Batches now wait to share a proof, which is the likely cause. `settled_per_s` divides by the time until the last batch is final, so in such short runs it mostly shows that wait.
- At 5,000 the provers take the whole machine and fall behind, so neither build could hold that rate. These runs do not find either build's highest steady rate.
