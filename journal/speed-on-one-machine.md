# Speed on one machine

**Problem.** Every earlier timing came from an overloaded machine, where one proof took anything from 11 to 23
CPU-seconds. We measured again on an idle one (32 vCPUs, AMD EPYC, Zen 3), and tried what the profile suggested.

## Proving

In a profile, Keccak was the largest function by a factor of three. Six builds proved one batch of 2,000 trades at
200 million nullifiers, side by side, nine times each. Then each proved it on all 32 vCPUs at once.

| Merkle hash, and build | CPU-s: median (range) | 32 at once: mean, slowest | Build time |
|---|---|---|---|
| Keccak (the baseline) | 12.5 (11.5 to 15.1) | 24.5, 27.7; 21.7, 24.0 | 51 s |
| Keccak, the proof crate as one codegen unit | 11.4 (11.1 to 13.8) | | 99 s |
| BLAKE3 | 10.8 (10.0 to 11.8) | 18.0, 20.1 | 52 s |
| **BLAKE3, one unit** | **9.9 (8.8 to 11.9)** | **17.3, 19.6; 15.2, 17.2** | **98 s** |
| That, and thin link-time optimization | 9.8 (8.7 to 10.9) | 17.1, 19.5 | 103 s |
| That for `x86-64-v3`, without link-time optimization | 10.0 (9.4 to 12.1) | 17.1, 18.9; 16.0, 18.1 | 97 s |
| BLAKE3, one unit, `MIMALLOC_PURGE_DELAY=60000` | 9.6 (9.2 to 10.8) | 14.5, 16.2; 14.2, 16.7 | |

Build times are of the proof crate and its dependencies, six builds at once.

- Plonky3's BLAKE3 hashes many rows in one pass too, and the digest keeps its 208 bits, so size and security are
  unchanged. The transcript still uses Keccak.
- One codegen unit gains 8 or 9% with either hash, though the ranges overlap. It adds about 45 s to a first build.
  [proof-parameters.md](proof-parameters.md) had turned it down for the whole workspace.
- We expected much from keeping freed memory, since the shared machine spent a fifth of a proof clearing pages. Here
  it gained 3%, and raised the peak from 1.84 to 2.27 GB. We left it off.
- This machine has no AVX-512. On the overloaded Zen 5, side by side, six proofs had a median of 11.2 s with it and
  10.7 s without, in ranges of 8.7 to 12.1 and 6.8 to 14.2. That shows no gain and no loss.

Then the baseline and the chosen build ran alternately, each alone:

| | Baseline | Now |
|---|---|---|
| One proof, CPU-s | 11.6, 13.0, 12.0 | 8.9, 8.9, 9.0 |
| Trades a CPU-second, whole cluster | 102, 106, 113 | 136, 135, 142 |
| Receipt p99, ms | 18.7, 16.4, 45.6 | 14.4, 15.0, 13.1 |
| Audit, CPU-s | 7.9, 7.8, 8.0 | 7.6, 7.6, 6.9 |

A later run of 32 at once, on another such machine, had a slowest proof of 24.3 s, so the margin under 30 s is less
than the first table suggests. Seven seconds alone is still a fifth away. The next largest costs are inside the
library: the transforms, and a horizontal sum for every row of every narrow matrix that it opens. We did not try to
avoid its copies of the traces.

## Proving, a second time

**Problem.** With no top-up, provers alone settled 134 trades a CPU-second on a full machine, which is the aim for the
whole cluster. They needed to be 25 to 30% cheaper, with no change to the proof or the verifier.

All figures are from a shared Zen 4 machine at a load of 20 to 60, on one batch of 2,000 trades at 200 million
nullifiers, with freed memory kept. It has no cycle counters, so we compared builds side by side, and each step by its
samples in a profile of three proofs. "AVX2" is a build for Zen 3, run on the same machine.

| Step | CPU-s a proof, before | After | What changed |
|---|---|---|---|
| Transforms, with their bit reversals | about 1.9 | about 1.4 | Our own: depth first, three layers a pass, ending in the committed order |
| Reading rows for the quotient | 0.9 | 0.35 | Each row is copied whole, and transposed in registers |
| BLAKE3 | 0.97 | 0.34 | `p3-blake3` 0.9.0-rc.2, which vectorizes a message's last, partial block too |
| Hashing the witness's paths | 0.19 | under 0.07 | A level at a time, in vector lanes |

Then two processes of each build ran at once. Each made 17 proofs, and we dropped its first. For the AVX2 rows, BLAKE3's
choice of AVX-512 at run time was turned off too.

| Build | CPU-s: mean (range) | Of which grinding | Peak |
|---|---|---|---|
| AVX-512, before | 7.80 (7.1 to 10.3) | 0.60 | 2.06 GB |
| **AVX-512, after** | **5.87 (5.3 to 7.4)** | 0.55 | 1.98 GB |
| AVX2, before | 7.74 (6.9 to 11.6) | 1.04 | 2.15 GB |
| **AVX2, after** | **6.67 (5.7 to 9.2)** | 1.09 | 2.06 GB |

That is 25% with AVX-512, and 14% with AVX2, which misses the aim. A shorter run at a higher load gave 22% and 14%. We did
not run a proof on every vCPU of this machine. The earlier build verified the new proofs.

With AVX-512, one run each of `veil bench proof` gave 6.99 s and 1.84 GB before, and 5.44 s and 1.82 GB after. The
largest batch, with exits, went from 15.3 to 11.4 user seconds, and still peaks at 2.6 GB.

- AVX-512 had gained nothing because of the row reads. Rows that are neighbours in the trace lie a large power of two
  apart. With 16 lanes the library fetches them a cell at a time, and we believe that they evict each other from one
  cache set. With 8 lanes that costs less, so there was less to gain.
- [proof-parameters.md](proof-parameters.md) deleted a transform of our own for a gain of 0.4 s. This one gains little
  more, but that is now a twelfth of a proof. It is no faster than the library's on matrices of up to 12 columns with
  AVX-512. A test compares it with the library's at every small shape.
- Our first two transforms gained little, because the compiler left the butterflies' loops rolled: 1.7 s of
  butterflies against 1.1 with AVX-512, and 2.4 against 1.6 with AVX2.
- The release candidate only builds the prover's trees. A fault in it could spoil a proof, but not get one accepted.
  It can go when Plonky3 0.9 is adopted as a whole.

Tried and dropped:

| Option | Result |
|---|---|
| `Radix2DitParallel`, AVX2 | Extending 2^16 rows of 173 columns took 272 ms against 243 for `Radix2DFTSmallBatch`, and 2^18 rows of 8 took 131 against 78 |
| Two layers a pass | 188 ms against 193 on the wide matrix with AVX2, and 148 against 139 with AVX-512. Three make fewer passes over memory |
| Slicing each part once, to save bounds checks | 200 ms against 193 |
| Touching every cache line of 16 rows before copying them | About 0.08 s a proof |
| Transposing straight from the rows, with no copy | Quotients took 1.14 s against 1.11 |
| Copying the narrow lookup matrices into natural order | Quotients and their extension took 2.05 s either way |
| Flat byte keys for counting bus messages | Under 0.1 s |
| `p3-keccak` 0.9.0-rc.2 for grinding | 76 ns a try against 78 with AVX-512, and its AVX2 permutation is the same code |
| Never returning freed memory, against after a minute | 5.8 s in the kernel over 24 proofs, against 3.7 |

Huge pages were in use already. A process's first proof still takes up to 5 s longer while the kernel clears them, and
`veil bench proof` measures only first proofs.

Two costs remain that the proof's format or the library fixes. Grinding is a sixth of a proof with AVX2. Opening is
about 0.9 s, because the library combines the columns on every extended row. Combining them on a quarter of the rows and
extending the result would save an estimated 0.6 s, but it means replacing the hiding scheme's own opening.

## The baseline against the final build

The baseline (`9a6f84d`) and `4a163fc` ran alternately on the idle Zen 3, with equal seeds in each pair. The wallet rows
are from `bb7ad18`, on a second such machine. [performance.md](earlier-figures.md#one-machine) has the commands.

| | Baseline | Final |
|---|---|---|
| One proof at 200 million, CPU-s | 14.2, 11.9, 11.3 | 7.5, 8.0, 8.7 |
| Its peak memory, GB | 1.83, 1.83, 1.84 | 1.81, 1.81, 1.81 |
| Verifying, ms | 92, 95, 86 | 85, 85, 80 |
| The small run: trades a CPU-second | 95, 102, 107 | 160, 162, 154 |
| Its provers, CPU-s | 408, 365, 349 | 199, 194, 212 |
| Its sequencers, CPU-s | 71, 75, 73 | 71, 72, 72 |
| Receipt p50, ms | 7.5, 5.9, 6.1 | 4.7, 4.5, 4.6 |
| Receipt p99, ms | 26.2, 15.7, 16.6 | 13.4, 12.9, 13.6 |
| Receipt to final p99, s | 30.5, 28.4, 27.8 | 21.6, 20.2, 22.3 |
| Posted bytes an action | 491, 491, 490 | 491, 492, 490 |
| Restoring a maker, s | 0.22, 0.22, 0.23 | 0.19, 0.19, 0.27 |
| Export, s | 0.19, 0.18, 0.20 | 0.18, 0.18, 0.22 |
| Audit, s | 2.0, 2.1, 2.0 | 1.7, 1.8, 1.9 |
| Audit, MB | 395, 450, 435 | **506, 459, 539** |
| Restart, s | 2.7, 2.9, 2.4 | **3.2, 2.9, 3.7** |
| One key offered 5,000/s: receipts a second | 1,982, 2,055, 2,019 | 4,994, 4,996, 4,997 |
| Its receipt p99, ms | 7,782, 7,336, 7,549 | 17, 15, 16 |

- Nearly all the gain for each core is the provers'. At this rate the sequencers cost what they did.
- Restarting is slower, and the audit takes more memory. We did not look into either.
- At 200 million nullifiers on a full machine, trades a CPU-second went from 104 after the first round of work on
  proving to 126, still short of 134. Those are single runs, of 2,500/s for 130 s and of 3,000/s for 330 s.
- Of the three pairs that compare receipts at 200 million nullifiers and at none, the first missed the ratio of 1.2 at
  p99. Its provers also used 572 CPU-s, against 466 and 458 for more trades. We suspect the host, but did not show it.
- The ledger's `throughput` example reached our limit of 190 s before it printed its scan rate.

## Small batches

One swap's proofs are over 200 KB, but the ledger's flat 6 million gas for checking a proof is more than their
bytes cost. No choice of parameters can bring a small batch near its fees, so we tried none. Fewer batches can.

| Sealing | Gas a trade at 1, 10 and 100 trades/s | Receipt to final p99, at 1 trade/s |
|---|---|---|
| After half a block | 1,665,458; 193,596; 29,540 | 53 s |
| After a whole block | Not run | |
| **After a whole block, or half of one with 1,000 actions** | **751,850; 104,431; 24,611** | **59 s** |

Each figure is one 2-minute run on the shared machine. The first two in a row also differ by how many trades were
drawn: 97 against 130 at the lowest rate. By arithmetic, the operator now breaks even near 85 actions a second, not 170.

The plain whole block failed the settlement simulation. At 177 trades/s it doubles each batch's proving time, and
after a 3-minute outage admission was still refusing two minutes later. Batches of that size already pay for
themselves, so only smaller ones wait.

## A hung ledger replica

A new process waited for the first replica's handshake to time out. Its first call now asks another replica every
300 ms. With the first replica paused, `wallet balance` went from 5.2, 5.3 and 5.4 s to 0.7, 0.7 and 0.8 s, on the
shared machine.

## Left as it is

- We did not find one key's ceiling on a cluster. At 10,000 and 20,000 trades/s, with 14 prover slots, a tenth and a
  third of the trades were refused, and we did not record why.
- One `veil load` still tops out near 30,000 trades/s, by the figure in [load-tool.md](load-tool.md).
- The slowest commands all build the 200-million set (first start, restart, audit), or wait for the inbox's limit on
  deposits.

## Vector instructions in release 0.1.0

| Build | Vector instructions | CPU seconds to prove 2,000 trades |
|---|---|---|
| `cargo install` without the flag | none | 17.7, 17.9 |
| The archive | AVX2 | 7.3, 8.5 |
| `RUSTFLAGS=-Ctarget-cpu=native` | AVX-512, on this CPU | 6.6, 7.6 |

Two runs each of `veil bench proof --proof-cost 0s` with release 0.1.0, on a busy 32-core machine (load average near 90).

A first build then took about 12 CPU-minutes. On two cores of a shared AMD EPYC machine that was 7 to 12 minutes, and the tests took 33 more, half of it to compile them.
