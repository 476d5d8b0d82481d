# Recovery by following keys

An owner must rebuild their notes from the phrase and the ledger alone. At peak the ledger gains 10,000
legs a second, 864 million a day, so the cost of a leg that is *not* the owner's decides whether that is
practical. The target was a million legs a second on one core, in memory that does not grow with the
chain. The load tool also has to recover 400,000 traders after every run.

Times are from `crates/wallet/examples/wallet_costs.rs`: the best of nine runs on one core of a shared
32-core machine, at a load average of 56. They leave out the network.

## Finding one's own legs

| Option | A stranger's leg | With 400,000 seeds |
|---|---|---|
| Derive the pad and try to decrypt every leg | 0.287 µs a seed | 115 ms (multiplied out, not run) |
| **Look the posted key up among the unspent notes** | 0.071 µs, decoding included | 0.167 µs |

For one seed, trial decryption would also have met the target, because the pad is symmetric. It fails
for many seeds, and it says nothing about which note a leg spent. The table gives both. It is keyed by
the posted key and not the nullifier, which saves a hash a leg. The standard hasher was fast enough, so
no other was tried.

A split's new note hangs off a leg whose key the scan has never seen. So when one leg of an action is
known and the other is not, the other is trial-decrypted under the same seed. That made a second choice
free: empty notes are forgotten, since spending one looks exactly like a split.

An own leg costs 36 µs, most of it making the successor's Ed25519 key. That dominates when every trader
is recovered at once: 18 million legs would take 11 minutes on one core (estimate). So `recover_all`
deals the seeds out to one scanner a core, and all of them read the same batches. Each probes every leg,
which is cheap, and none needs a lock. The busiest single owner bounds the speed-up.

## The rate by the clock

A restore of 689,000 legs took 0.80 to 0.92 s, which looked like a miss of the target. But that chain also had 400,000
deposits. Restores on one core of a local cluster, five runs each at a load average of 30, set the parts apart:

| Chain | Restore | The same again, with nothing to scan |
|---|---|---|
| 182,000 legs, 27,000 traders' deposits | 0.19 to 0.27 s | 0.14 s |
| 150,000 more traders' deposits | 0.30 to 0.39 s | 0.10 s |

So unlocking and connecting take 0.1 s, a deposit about 1 µs, and legs go by at about 1.8 million a second or more.
By those rates the deposits were about half of the slow restore (an estimate). The clock runs ahead of the CPU time
probably because a client has one page on request at a time, and the ledger builds it from the posted pieces. Asking
for several was not tried. These chains are short, so the rate is a difference of small numbers.

## Paths for exits

| Option | Cost |
|---|---|
| Keep each note's Merkle path fresh during the scan | 1.04 µs a leg, on every scan: just under the target by itself |
| **Store positions, and read the chain again at exit** | The same hashing, once, and only for an owner who exits |

A small path finder was written for this and then dropped, because the store's pruned note tree does the
same job. A claim after a freeze also needs the whole nullifier set. The wallet builds it with the
store's code in temporary files. At 200 million nullifiers that takes a sequencer's memory and disk, which
is too much for a small device. A streaming absence proof would fix it, and was not built.

## Only final data

The scan reads final batches and final inbox entries, so it never has to undo a reorg. What is newer is
laid over a copy of the scanner each time a command runs. A wallet whose ledger account has never been
used starts at the tip, because every note descends from a deposit by that account.

## Catching up with the operator

Unsettled actions of an absent maker or a second device are found by asking a gateway what spent each
note. The first version applied only the earliest answer of each round, because a later one might merge
a known note with one that is still to be found. That is one round trip an action, however many notes
are moving. It was changed, on that reasoning and before being timed, to apply every answer unless its
other leg decrypts under the seed and spends an unknown note.

On a loopback cluster under 600 trades/s, at a load average of 87, a maker's `restore` took 0.25 s and
the `balance` that then followed its unsettled trades took 1.1 s.
