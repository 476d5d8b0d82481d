# Making a trade cheap for wallets

A receipt's wait counts from when the trade was due, so it includes the wallets' work. One `veil load` on an 8-core
machine spent about 400 µs a trade, and fell behind in the reference traffic's seconds at 15,000 trades/s. One key
could not go much past 2,100 trades/s. The aims were 30,000 for the process and 10,000 for a key.

Every figure below is from a shared 32-core Zen 5 machine. Load averages are given, because they change a lot.

## The curve library

Curve arithmetic led the profile. Microseconds for one operation, best of 15, at a load average of 9:

| | `ed25519-zebra` 5, `curve25519-dalek` 5 | **AWS-LC** (`aws-lc-rs` 1.20) | `graviola` 0.4 |
|---|---|---|---|
| Make a key | 17.1 | 7.5 | 7.4 |
| Sign | 19.8 | 8.8 | 8.3 |
| X25519 with any point | 49.1 | 24.0 | 23.8 |
| Check a signature | 22.1; 36.8 with only AVX2 | Not timed | 33.2 |
| The same, one of 16 under one key | 8.1; 10.9 with only AVX2 | | |

Dalek's vector backend was already in use, but fixed-base multiplication and the X25519 ladder do not go through it.
Compiling it as one unit made signing no faster. The other two are equally fast, and `graviola` calls itself very new
and panics on a CPU without ADX, so AWS-LC makes keys and signatures and does X25519. It costs a C library in the
build. `ed25519-zebra` still checks every signature, so the rules of acceptance are the same.

The `hpke` crate also derived each ephemeral key twice, and the gateway's public key again for every leg. We kept its
key schedule and cipher, and gave it a KEM on AWS-LC. That uses items which the crate hides from its documentation,
so an upgrade may break the build. Tests compare it with the crate's own KEM, on bad points too.

Timed and not built:

| | Gain | Why not |
|---|---|---|
| A table for the sealing key | 16.8 µs in place of 24 | 7% of a trade, for curve conversions of our own beside a secret |
| A table for the receipt key | 12 µs and a decompression, in place of 22 | Batches cost less, when it matters |

Receipts that arrive together are checked as one batch of up to 24. Nothing waits for a batch to fill.

| `wallet_costs`, µs | Before | After |
|---|---|---|
| Make and seal an offer | 142 | 65 |
| Accept it | 52 | 29 |
| Check the receipt | 22 | 7.5 in a batch |
| Of either leg, with the purse locked | 52 | 14 |
| Follow an own leg in recovery | 24 | 14 |

A whole `veil load`, at 8,000 trades/s on a local cluster and a load average of 33, went from 374 µs a trade to 245 and
201, by `perf`. That is twice the sum above. Cores were shared, and about 50 µs is the kernel, much of it waking threads.
Poseidon2, at about 20 µs, is the largest part left after the curve. The gate's lock and the recorder were suspects,
and no function of either took more than about 0.3% of the profile.

## One key

Signing under the purse's lock explained only half of the old limit. So a purse now drafts a leg, and the draft is signed
and sealed without it. The steps were compared with a throwaway operator in the same process, on 8 cores, with more
offered than the key could take, at load averages of 35 to 44:

| | Trades a second, each run |
|---|---|
| Both legs drafted under both locks | 10,700, 10,800, 11,000, 10,200 |
| The same, and waiting threads stay awake | 11,700, 11,800 |
| The quieter trader drafts first | 13,600, 14,000 |
| **Both** | 23,800, 15,100 |

Staying awake helps because a free purse otherwise stands idle until a sleeping thread has woken. That is probably
the other half of the old limit; we did not measure it apart. For the taker to go first, its order learns the maker's
nullifier only when it is signed. The successor note does not depend on that.

On a local cluster, offered 10,000 trades in a second at a load average of 30, one key went from 4,200 to 9,000
receipts a second, counting the time to drain.

Deriving keys ahead of need was not tried. It would shorten the lock further, but saves no work.
