# Where the operator gets a wallet's final actions

## The problem

To prove a wallet's action, a gateway fetched its batch from the ledger by number. A sequencer did the same to sign an old receipt again. The wallet names its account to the
ledger just before, so a replica could match the two by time. A review's test saw exactly the two batches of six that were hers.

It was also slow. Each own action cost 3.9 ms of a gateway, 1.4 ms of a replica and 400 KB between them, so one gateway gave 430 to 700 a second, and 600 trades restored in 8 s.

## The options

These are calculated, for 50,000 trades a second, and for a run of 45 million trades on machines with 24 GB of disk.

| Option | A replica learns | An own action costs | Disk |
|---|---|---|---|
| The wallets' fetch from two replicas | Its window of 256 batches, which is 10 s | 48 ms of the ledger if cached, and 800 KB | None |
| Ask only one replica, which the operator runs | Everything, unless it really is the operator's | As before, 1.4 ms | None |
| A copy on each gateway | Nothing | A few reads | 10 GB each, and 10 MB/s from the ledger for each gateway |
| A copy on each sequencer | Nothing | The same | 10 GB, beside the log's syncs |
| A copy that leaves out what the builder's trees hold | Nothing | The same, and a read of each tree | 6.5 GB |
| **A copy on each builder, which gives way to the trees** | Nothing, or a window once the disk is short | The same | 10 GB, or what is free |

The first is 120 times too slow for 20,000 actions a second on 8 cores. The second only renames the leak. Gateways have idle disks, but a sequencer needs these actions too, and
calls no gateway. The smaller copy cannot drop the keys, because the empty note of a split has a random one that recovery needs. It would save a third, and tie the copy to the trees' files.

A builder's disk is already its limit, so the copy is deleted, oldest first, before it can cost a trade. A missing batch is fetched with its whole window, by the code that follows the chain.

## Details

- A file keeps its items in groups of 32, and the groups' roots. So a proof reads 10 KB and makes about 130 hashes, where the whole batch took 400 KB and 4,000. Keeping every node would have added 30% to the disk.
- The sequencer signs a receipt for what a builder returns, and a builder is not trusted with the bond. So the sequencer checks the proof against the ledger's root. It asks for the root of all
  final batches each time that there are more. Asking only when an older root would not do was my first plan, and would have shown roughly where the batch was.
- I expected public data to need no encryption. But the test for leaks forbids accounts on any disk but the ledger's, and withdrawals name them. Sealing each group also replaced a check for damage.
- A scan lacks a long leg's order digest, so a retry is now recognized by its keys and salts alone, as one with short legs already was.
- Fairness is one semaphore for each address at the gateway, counted in nullifiers. Counted in calls, a client with full ones would have had 32 times the share.

## Measured

These are from `benches/one-machine.sh maker 3000 100000 200 --block-time 4s --proof-cost 0s --builders 2 --provers 2 --prover-slots 12` at 80dcc07, on an idle 32-core AMD EPYC.
The provers fell behind, so the chain has 437,404 trades, and a taker about 437. Its files were in the page cache. No chain of 10 million was made. A proof there is five hashes longer.

| Three runs each | Before, on a busy machine | Now | Aim |
|---|---|---|---|
| A taker's restore, on one core | 6.2 s for 637 events | 0.96 to 1.04 s for about 437 | 1 s for 600 |
| Actions a second, one a call | 430 to 700 | 8,780 to 9,352 | 20,000 for one node |
| CPU-µs for each: gateway, sequencer, builder | 3,900, and 1,400 of the ledger | 191, 265, 241 | 400 |
| Actions a second, 32 a call | | 11,214 to 12,427 | |
| CPU-µs for each | | 27, 45, 96 | |

The gateways, sequencers and builders shared 8 cores, and one address asked. By its CPU time, each of them could answer 30,000 a second on 8 cores of its own, which was not run. With 32 a call they
were three quarters idle, because 64 turns let only two calls in, so an address now has 128, which was not measured again. Following the ledger costs a builder 3.2 µs and 218 bytes a trade, measured over 24,000 trades. That is a sixth of a core at 50,000 a second.

**A restore still takes a round trip for each direct swap,** of 1.8 ms here, so 600 take about 1.3 s. Over a real network they take 600 round trips.

| Way to do without | Why not |
|---|---|
| Give the gateway the view key, so that it follows the notes | Whoever posed as a gateway once could read that owner's trades for ever |
| Put every successor on the ladder of keys, as quotes' are | An exchange learns the next keys from any order, and would know the note that later pays a withdrawal |
| The same for direct swaps alone | An offer's salt is full with its time, and an acceptance's with its marks |
| Have builders record which action spent each position | It links notes on their disks, takes 100,000 random writes a second, and cannot be had again from the ledger |

A wallet used to give up on the operator at two actions for each batch that they spanned. So 600 trades in one busy minute meant reading the whole chain. It now gives up once asking has cost about as much as the scan would.

## Every command

The same run timed each command twice, for the maker of all those trades (35 MB on disk) and for a taker. About 0.13 s of each is the passphrase's hash.

| Command | Maker, s | Taker, s |
|---|---|---|
| `balance`, `orders`, `book`, `buy`, `sell`, `cancel`, `offer`, `accept`, `revoke`, `challenge`, `faucet` | 0.16 to 0.22 | 0.15 to 0.24 |
| `history --last 100` | 0.39 to 0.43 | 0.19 to 0.21 |
| `history --csv`: the first, which fetches 8,000 receipts, and the next | 3.4, 1.1 | 0.28, 0.19 |
| `restore`, once | 15 | 1.0 |
| `deposit`, `transfer` and `fund`, which wait for blocks of 4 s | 1.4 to 15 | 0.7 to 16 |
| `withdraw` and `exit`, which wait for a later batch | 11 to 22 | 10 to 21 |

The worst had been `history --last 100`. It spent its whole patience of 3 s, on every call, fetching receipts that it did not list, 16 at a time. It now fetches only those that it lists, in eight look-ups at once.
