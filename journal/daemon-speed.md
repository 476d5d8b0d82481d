# 5,000 immediate orders a second through the daemon

The aims were 5,000 immediate orders a second through HTTP at a p99 of 25 ms, reads under 10 ms meanwhile, a start within a second, and under 500 MB after ten million calls.
**The rate is met. The p99 and the memory are not, reads meet theirs only at the median, and the longest run had half a million calls.**

## The problem

Offered 1,000 orders a second on four busy cores, the daemon of commit 9860f79a took about 1,000 CPU-µs for each, and `/balance` took 120 ms. A model read the path, and then profiled it.

| Change | What was wrong |
|---|---|
| *Filer.* The past is filed on its own thread, and a checkpoint is left out while that is busy | Every 200 orders, all syncs waited for a commit of the B-tree |
| *Backlog.* Past 2,048 unsettled fills, the wallet leaves them with the desk, and its scan takes each as it settles | Each went into a state that is saved whole at every block, and was checked and followed again |
| *Fills.* An ended order's fills come from memory | Each answer took a second thread and a search of the tree |
| *Reads.* A busy daemon goes by what exchanges push, and by an overview from the last block | Each read had the sequencers list every order, and some waited for the folder |
| *Pages.* An order's keys are neighbours, and one read of the tree lasts until the next filing | Each order took the file's locks four times, to read four places |
| *Checks.* Receipts are checked together, on a network thread | Ed25519 was a sixth of the desk's thread |
| *Workers.* A wallet has four network threads | It had one for each core |

## What each change gains

`daemon-speed-switches.patch`, on commit 83afe993, turns each off by itself. `benches/daemon.py` offered 5,000 orders a second, all of which filled, with a stand-in for proofs.

The first table has three runs of 4 s on an idle 32-core EPYC with a real disk. Every run carried over 4,800 a second. A time limit cut the later rows off.

| Turned off | p50, ms | p99, ms | CPU-µs an order |
|---|---|---|---|
| Nothing | 21, 22, 18 | 49, 50, 46 | 501, 499, 498 |
| Filer | 85, 86, 49 | 149, 159, 95 | 484, 432, 483 |
| Fills | 23, 19, 18 | 49, 36, 37 | 614, 561, 587 |
| Pages | 28, 25, 27 | 61, 52, 55 | 504, 540, 480 |
| Checks, one run | 88 | 135 | 487 |

Backlog and reads made no difference there, because a fault described below kept the folder locked. The second table has one run of 14 s each after its fix, on 18 shared cores with the folders in memory.
Its times are noisy: the first row ran beside a compiler.

| Turned off | p99, ms | CPU-µs an order | Peak MB | p50 of `/balance`; `/orders`, ms |
|---|---|---|---|---|
| Nothing | 90 | 388 | 514 | 4.5; 8.6 |
| Backlog | 66 | 472 | 743 | 4.8; 7.3 |
| Reads | 49 | 517 | 933 | 600; 36 |
| Checks | 61 | 399 | 338 | 4.4; 7.5 |
| Workers | 41 | 416 | 514 | 3.2; 4.7 |
| All, which carried 4,113 a second | 2,710 | 675 | 1,231 | 566; 55 |

Batches of 16 took 267 µs an order where single calls took 359, in one run each of an earlier build.

## A longer run

On those 18 cores, five rounds of 20 s carried 499,510 orders with no failure and an exact balance. The next start took 0.78 s.

| Round | p50, ms | p99, ms | CPU-µs an order | Peak MB |
|---|---|---|---|---|
| 1 | 11 | 36 | 398 | 496 |
| 3 | 15 | 34 | 448 | 618 |
| 5 | 21 | 55 | 492 | 674 |

In the last round, reads from memory had a p50 of 3.6 to 5.2 ms and a p99 of 12 to 20. `/book` asks a gateway for the rules, and had 10 and 23.

## What failed

- **A read that began just before a burst never ended.** It asked the ledger about each receipt that was newer than its view, so the desk outran it, and it held the folder for the whole run.
  Bursts of 10 s had not shown that. It now stops at the spend that was the last when it began.
- **That fix was not enough.** The read then followed the desk's notes by look-ups, one fill a round trip, until it gave up after 20 s. It now stops once its own desk is 64 actions ahead. Neither fix has a test, as both need a desk that is faster than a look-up.
- **Fewer network threads were expected to save memory, and saved none.** Their gain in CPU time is within the noise.
- **Checkpoints half a second apart** made a start read 10 MB after a run of quotes, which `old_calls_delay_crash_cancel` caught. They now go by bytes too.

## A large wallet

These are single timings with 10,000 open orders, and 20,000 to 55,000 fills that were not final. They are from before the two fixes above, on a busy machine.

| Call or command | Time |
|---|---|
| `/balance`, `/history`, `/fills`, `/quotes`, `/orders/ID`, `/book` | 1 to 4 ms |
| `POST /orders`, `/replace`, `/cancel` | 4 to 8 ms, and once 256 |
| `GET /orders`, which lists them all | 91 ms |
| `POST /withdraw` | 7 to 8 s |
| The daemon's next start | 2.2 and 3.2 s |
| `book` | 1.0 to 1.2 s |
| `balance`, `history`, `orders`, `buy`, `sell`, `withdraw`, `cancel --all` | 1.5 to 3.2 s |

A command's profile is flat. It loads the desk, makes each note's key again, and has every order listed. Commands were not made faster, and no wallet with a million fills was timed.

## What to try next

- **The desk's thread is the bottleneck.** It takes 35% of the CPU time, or 125 to 175 µs an order, so at 5,000 a second orders and reads queue for it. The archive's encoding and hashing could move to the writer's thread, and orders could be hashed in lanes.
- **An order costs more as the tree grows,** probably because each still dirties two random pages. One holds what would undo its fill, which is kept for a day though it is useless once the fill is final.
- **What fills the memory was not traced.** One guess is that a wallet locks its pages, so the allocator can give none back, while each catching up and each filing has a new thread.
  Another, from reading the code, is that a scan holds all of the desk's actions that have settled since the last one, in `Backlog`. Neither was measured.
