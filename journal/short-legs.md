# Short legs

## The problem

With building fixed, the ledger's bytes capped the chain at 35,400 trades a second. Keys, nonces and digests were 168 of a trade's
317 bytes, posted mostly so that the ledger could check two Ed25519 signatures, for another 6,000 gas. Over half of each proof's
30 CPU-seconds was padding. So signatures moved into the proof. [signatures.md](../docs/spec/signatures.md) is the result.

## Options

A throwaway prototype took the chosen design through the real group proof first. Figures are calculated unless marked.

| Option | Bytes a trade | Why not |
|---|---|---|
| Ed25519 outside, with tags and the short ciphertext | 274, measured | Still 13,400 gas |
| That, with `R` as the salt | 250 | Nonces could not depend on the message |
| BLS outside | About 240 | A 48-byte key, and a pairing for each leg on the ledger |
| Ed25519 inside | About 150 | SHA-512 and a foreign field: over 200 million cells, and 14 more CPU-seconds |
| Winternitz signatures | 146 | 13 more CPU-seconds. Worse, a requote signs again on one note, which allows forgery |
| A curve of degree 8 | 146 | 124 bits against rho, but subfields help index calculus |
| Only roots | 115 | An owner needs siblings that only the operator has, so exits fail |
| A name of four elements | 8 fewer | A second preimage steals the note: 94 bits for 2^30 known names |
| No salt | 16 fewer | A cancelled order's links would revive |
| Schnorr inside, and tags | 146, measured | See below |
| **Schnorr inside, with whole commitments** | 175 | Chosen |

**Tags were left out.** The prototype posted four elements of a hash of each commitment, under a value that the batch chose later.
That saved 29 bytes and 8% more of the gas. But minting would have rested on a new argument about second preimages, a receipt would
no longer have followed from posted data, and the store would have had to keep a value for each live note. After short legs, 56%
of a trade's gas is the fixed price of its batch's proof.

## What changed from the prototype

**A leg's kind follows from its key, and an Ed25519 leg is exactly what it was.** The prototype gave old notes the short ciphertext
too. That saved 6 bytes on legs that soon disappear, and would have made every open order be signed again at the upgrade.
Now no order or offer ends.

**The link left the batch.** With no tags, nothing outside the proof needs the value that ties its two STARKs together. It travels
in the head, and the builder hashes nothing new.

**Each encoding says its own kind.** Signed orders sit inside the sequencer's log, witnesses, the exchange's book, wallets and the
ledger's transactions, whose hashes are fixed. A new version of each would have meant about ten migrations. In their place, a name ends
with 12 fixed bytes, and a Schnorr signature has 8 fixed bytes where an Ed25519 one cannot. That costs 20 bytes a leg on the way to the sequencer, and nothing on the ledger.

**The upgrade is a decree.** The last upgrade was a call in the ledger's configuration, because no governor existed yet. A decree
needs no new mechanism, and new nodes run the second rules until it comes.

**Keys are the sum of a spending key and a share from a view key,** so that a view-only wallet needs no new format. The price is that
whoever has the view key and one note's secret key has them all. A wallet stores both beside its phrase anyway.

## A wrong guess: any pad decrypts

Two places in the wallet asked whether a leg was the owner's by decrypting it, since a wrong pad almost never gave a valid change.
The short ciphertext has no spare bits, so every pad gives one. Catching up would have fallen back to reading the ledger each time.

- Sixteen more bits of ciphertext would cost 4 bytes a trade, and still misjudge one leg in 65,000.
- The marks in a salt have 16 to 24 bits, and other clients need not write them.
- An unknown leg matters only when both legs are one owner's. Their changes then mirror each other, which tests 128 bits for nothing. We chose this.

## What running it found

- An exchange took requests of 320 KiB, and the longest chain of orders grew to 392.
- The exchange also refused any key that was not a strong Ed25519 one, just after a check that already covered that.
- A gateway's refusal is final, because every copy of an action breaks the same rule. A new fee has 50 blocks of notice, and the decree has
  none, so a gateway that had not heard of it could have refused a resend that had a receipt. It now leaves any short leg to the leader.
- A review found the worst. Filling a leg gained two ways to fail, a wide pad and a signature of the other kind. The exchange took it
  that a matched deal always fills, so one such resting order would have made every leader panic. We had checked each call that the
  new types broke, and not each that a new error could reach.

## Checking signatures natively

`cargo run --release -p veil-protocol --example signatures` gives microseconds a leg, as the best of 60 rounds. These are from a
shared Zen 5 machine at a load average of 20 to 30, with an incremental build. Its AVX-512 IFMA favours Ed25519.

| Swaps at once | 1 | 2 | 4 | 8 | 128 |
|---|---|---|---|---|---|
| Ed25519 | 22 to 25 | 17 to 21 | 16 to 18 | 14 to 17 | 13 to 15 |
| A signature in each lane | 71 | 34 | 17 | 9.3 | 9.1 |
| A cell in each lane | 28 | 25 | 23 | | |

The prototype ran the prover's affine ladder, which shares inversions and so gives one verdict for all. Jacobian coordinates need a
third more multiplications and no inversions, and give each lane its own verdict. So there is no falling back to single checks, and a bad signature
makes no other cost more.

A signature in each lane costs as much for one swap as for eight, and a quiet gateway sees one at a time. So up to three swaps are checked with
a cell in each lane. We expected 10 ns a product from its 90 instructions, and got 23, as the compiler emits about twice the shuffles that it needs.

Making a key first took 32 µs against Ed25519's 9. The compiler had turned the masked read of the table into gathers. Multiplying each entry by zero
or one, in the field's own vector code, brought a key to 14.5 µs and a signed order to 25, against 14.

Putting each reused value second in its products, so that its shuffles are shared, took a lone swap from 1.27 to 1.21 times Ed25519's cost.
Built for AVX2 alone, in one run, a leg took 38 µs in a lone swap against Ed25519's 48, and 22 against 19 to 24 in bulk.

## In a cluster

These are CPU microseconds a trade, over 5 s of `veil load --rate 1200 --traders 2000`, on one machine at a load average of 90 to 180. At
that rate most swaps are checked alone, which is the worst case. Runs alternated. The new build also has other changes to the receipt
path, and a builder of its own, which took 65 to 153 more.

| | 0.3.0 | Third rules |
|---|---|---|
| Gateways | 318, 320, 288 | 302, 285, 297 |
| Three sequencers | 1,115, 1,102, 1,075 | 865, 765, 853 |
| The load tool | 333, 325, 288 | 357, 290, 293 |

An earlier build ran both rules at 1,500 a second, which shows the keys' cost alone. The third took its gateways from 285 to 291 and
from 287 to 324, and its sequencers from 949 to 988 and from 883 to 1,069. The second pair ran at a load average of 240. At 5,000 a
second the machine refused most trades under both builds, so those runs say nothing.

**The fee.** A lone batch costs about 8.2 million gas, and each action 2,576 more, so at 8,000 gas it breaks even at 1,510 actions. A quiet
batch stays open for at least 105 s, which is 1,575 at 15 a second. In a run at that rate, the first three batches had 4,573 actions, earned
36.6 million gas and cost 36.1. The machine then starved its provers, and the run was stopped. The margin is thin. In the simulation of settlement, batches
at that rate gather about 1,700 actions, and earn 6% more than they cost with a proof each. A test holds that above zero.

## On an idle machine

Release builds of 0.3.0 and of 659925f ran alternately on an otherwise idle 32-core machine (AMD EPYC, Zen 3, AVX2 only). Each cell lists
the runs in order.

**A trade costs more CPU than in 0.3.0, so that target is missed.** In the three pairs, gateways took 12, 5 and 7% more. Sequencers took 12, 1
and 4% more, or 15, 4 and 8% with the builder. The busy machine above had suggested a gain. We have not profiled the difference, and the builds differ
in more than their signatures.

```sh
veil cluster up --dir c --detach --proof-cost 0s --block-time 4s --provers 2 --prover-slots 8 --builders 1
veil load --cluster c --out o --rate 3000 --traders 20000 --seconds 15 --seed 73411
```

Each run had a new cluster, and the later pairs had seeds 73412 and 73413. 0.3.0 has no `--builders`, and builds inside each sequencer. CPU time is
the user and system time in `/proc/PID/stat`, over the 15.5 s from `o/started`, divided by the receipts. In every run, all of about 45,000 trades
were final in time, and no promise was broken.

| | 0.3.0 | Third rules |
|---|---|---|
| Two gateways, µs a trade | 479, 516, 512 | 537, 544, 546 |
| Three sequencers | 1,464, 1,673, 1,637 | 1,632, 1,695, 1,710 |
| The builder | | 51, 50, 51 |
| Sequencers and builder | 1,464, 1,673, 1,637 | 1,683, 1,745, 1,761 |
| Receipt p50, ms | 6.5, 4.9, 5.1 | 6.0, 5.6, 5.5 |
| Receipt p99, ms | 26.2, 14.0, 14.0 | 13.7, 11.6, 11.5 |

**Real proving stays under 30 CPU-seconds with every core proving.** The command was
`veil bench proof --aged 200000000 --proof-cost 0s --batches 5 --at-once 32`, which reports the slowest core. The median is that of the 31 threads
that it starts, from `/proc/PID/task`. Both are a mean of five batches, with the group's share and the first touch of memory. 0.3.0 ran only twice.

| | 0.3.0 | Third rules |
|---|---|---|
| The median, CPU-s a batch | 20.6, 18.6 | 25.8, 25.0, 25.4 |
| The slowest | 21.8, 20.4 | 27.3, 26.3, 26.8 |
| Its share of the group | 0.7, 0.7 | 1.1, 1.1, 1.6 |
| The process's peak memory over 32, GB | 1.83, 1.71 | 2.17, 2.21, 2.14 |

The last row understates one proof's peak, since the 32 need not peak together. A proof alone was not measured here.
