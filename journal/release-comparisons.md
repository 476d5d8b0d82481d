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

## Through exchanges: ed252d6f (0.6.0) and 92b3c87f

Commit 92b3c87f is 0.7.0 without its last few fixes, of which three touch the desk. Release 0.6.0 has no `veil-unproven`, so both builds had real proofs. Each had one exchange of three members, and the script raised the limits on one client for both.

```sh
benches/compare.sh --through exchange --rate 1000 --traders 20000 --seconds 60 --seed SEED
PYTHONPATH=benches/targets python3 -c "import pathlib, traces, types
traces.write_busy_trace(types.SimpleNamespace(seed=SEED, rate=1000, seconds=20), 'taker', pathlib.Path('trace'))"
benches/compare.sh --through exchange --trace trace
```

In all twelve runs every trade was final, none was refused or late, and every trader's balances were exact. Each cell has seeds 1, 2 and 3.

| | 0.6.0, reference | 92b3c87f, reference | 0.6.0, busy taker | 92b3c87f, busy taker |
|---|---|---|---|---|
| Trades | 61,904; 61,850; 62,483 | The same | 19,781; 19,903; 20,121 | The same |
| Wait p50, ms | 22.5; 21.8; 23.9 | 16.2; 16.5; 17.8 | 509; 668; 1,267 | 9.4; 8.7; 9.1 |
| Wait p99, ms | 63; 52; 59 | 37; 38; 41 | 3,990; 3,625; 5,100 | 45; 39; 38 |
| Wait p99.9, ms | 158; 83; 106 | 51; 50; 52 | 4,600; 3,691; 5,468 | 636; 130; 114 |
| Longest wait, ms | 288; 724; 359 | 103; **2,687**; 79 | 4,682; 3,746; 5,513 | 1,068; 180; 177 |
| Moves | 36,904; 37,589; 37,878 | 22,436; 23,157; 23,248 | 14,005; 14,818; 15,760 | 769; 400; 152 |
| Receipt to final p99, s | 48; 56; 38 | 38; 59; 56 | 57; 65; 56 | 60; 56; 56 |
| Posted bytes a trade | 328; 317; 317 | 278; 276; 279 | 346; 351; 369 | 221; 216; 218 |
| CPU a trade, ms | 20.8; 17.7; 18.7 | 16.5; 16.7; 16.8 | 20.9; 21.5; 21.9 | 15.8; 14.9; 15.0 |
| The provers' | 14.0; 11.3; 11.7 | 10.2; 10.2; 10.3 | 13.0; 13.3; 13.7 | 9.4; 9.0; 9.0 |
| The sequencers', with building | 4.10; 3.98; 4.31 | 3.95; 4.10; 4.13 | 4.99; 5.17; 5.18 | 3.87; 3.62; 3.67 |
| The exchange's | 1.32; 1.32; 1.41 | 1.15; 1.19; 1.20 | 1.20; 1.22; 1.22 | 1.21; 1.14; 1.16 |
| The gateways' | 0.42; 0.40; 0.45 | 0.47; 0.48; 0.50 | 0.50; 0.54; 0.53 | 0.24; 0.21; 0.20 |
| The ledger's | 0.88; 0.69; 0.81 | 0.72; 0.77; 0.76 | 1.19; 1.31; 1.21 | 1.12; 0.99; 0.99 |

- Most of the gain in CPU time is the provers', as there are fewer moves to prove. At this rate the sequencers cost what they did, and the gateways cost more under the reference traffic.
- The longest wait of all the reference runs was the new build's, at 2.7 s. It was not traced.
- The two load tools differ in more than their wallets. In the new one, a maker opens a quote for a single trade while its standing quote is being signed again. So a part of the gain may be the tool's.
- All traders are new and the runs are short, so moves and bytes are higher than in a long run.

### A trial on a busy host

One run of each load chose the loads above. It set 0.6.0 against b1623117, and the host kept the machine's cores waiting for 47 to 215 s in each run, against 3 to 14 s for each pair of loads above. Nothing was refused, and every balance was exact.

| p50 and p99, ms | 0.6.0 | b1623117 |
|---|---|---|
| The reference traffic for 30 s | 33 and 141 | 26 and **168** |
| The busy taker | 3,791 and 18,776 | 11 and 73 |
| The reference traffic, with `KILL=sequencer@10` | 59 and 656, with a pause of 250 | 41 and 335, with a pause of 71 |
