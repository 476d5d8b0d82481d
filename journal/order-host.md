# Running the desk inside the wallet

## The problem

The [desk](order-desk.md) has no I/O. Something must carry its messages and keep its records, for a daemon that runs for months and for a command that
runs for a second, on one folder at the same time. The manual and the scripts of earlier bugs ask four things of that *host*.

1. A cancel waits for no disk, no lock, no ledger and no other process.
2. Neither a start nor the memory grows with the wallet's past. A daemon of 0.4.0 read its whole log of calls first, which took 10 s and 1.9 GiB.
3. Request ids of orders and of other commands are one namespace, and a killed command reruns to its first outcome.
4. Nothing may rule out 5,000 immediate orders a second. Commands of 0.4.0 saved the whole wallet for each, and made 26.

A language model wrote the host and this entry. The options below were judged by reasoning, and only the chosen ones were built. **The host's speed has
not been measured.** The code is in `crates/wallet/src/trader`.

## Decisions

### Orders do not go through `Wallet::run`

| Option | Judgement |
|---|---|
| An intent for each order, as for a withdrawal | It needs the folder's lock and two syncs, which breaks the first and the fourth demand. The desk would also keep each outcome a second time |
| **A handle of their own, `Trader`** | Chosen. The desk alone owns an order's outcome |

A command without a request id takes the name of its *claim* as one. That is the empty file which already marked an outcome as unprinted. So a rerun has
the same id, and nothing else is saved before the order is sent.

For one namespace, the first idea was that each side looks at the other's ids. That leaves a window in which both see nothing, and costs each order a
look at the disk. Instead any other command first *reserves* its id at the desk, as a call that does nothing.

### Whoever needs the desk first runs it

A daemon holds the desk's lock for life, and a command only until it waits or prints. Every other process asks the holder. All questions are safe to
repeat, so a visitor whose host has finished takes the lock and asks again.

| Way to the host | Judgement |
|---|---|
| The daemon's HTTP API | It needs the token, and a command that hosts has none |
| A Unix socket in the folder | Its path can have about 100 bytes. Python's `copytree` and other ways to back a folder up fail on it |
| An abstract socket | Only Linux has those |
| **A loopback port, with messages sealed under the folder's key** | Chosen. It does not reach another network namespace |

The design has a cancel go to a gateway by itself when the daemon is silent. Written out, that is a second small engine, which must sign, route, retry and
check answers. The host runs a *copy* of the desk instead, from the same files, and saves nothing. The desk already copes with other devices, and the copy is
one. It also serves when the disk is full or hangs. It may cancel and read, and never place, lend or take in the wallet's news.

A running desk reports nothing before a sync. The outcome of a cancel rests only on the log's signed answer, so after half a second the host passes that on
unsynced, with a warning.

### The past is in a B-tree, which is written only at checkpoints

| Option | Judgement |
|---|---|
| A file for each key, as `request-X-ID` | Each order would make a file, and the folder's listing would grow |
| Sorted runs of our own | They suit readers in other processes, but are a new format with its own merging and checks |
| SQLite | It is C to build. Its write-ahead mode must make a file even to read, which a full disk forbids |
| **redb** | Chosen. It is Rust, readers never wait for a commit, and other processes can read beside the writer |

Each sync writes only the vault's log. What the log has gained since its last checkpoint is in memory too. At a checkpoint the writer syncs the log, commits
that layer to the tree, appends the checkpoint and starts a new file. So the tree never has what a crash can take from the log.

The checkpoint *ends* a file. Putting it at the start of the next was the first plan. But a crash between the two steps would leave a file without one, and a
second such crash would then lose the only checkpoint.

Two kinds of fact are forgotten beyond the latest 100,000: the outcomes of calls that set quotes, and after a day what would take an action back.

### A copied folder is not the same folder

A start cancels the quotes that carry its folder's number. Had that number been stored, `balance` on a backup copy would have cancelled the live daemon's
quotes. It is a hash that includes the directory's inode, and commands have another number than daemons. So a folder that moves to another disk after a
crash leaves its quotes to expire.

## What the wiring changed in the desk

Reading the manual and the old scripts beside the desk showed promises that it lacked.

| Promise | Before | Now |
|---|---|---|
| Too few funds are `refused`, with status 409 | `Failed`, which tells a bot to repeat the call | The desk reads the id and then bars it, so the refusal binds other folders |
| `--fills N` limits a resting order, and its replacement on any device | It only limited fees | The order signs so many steps, and a bit of its ticket says that the owner asked for that |
| A setting leaves `amount` open | A fill that overtook the `Set` used some up | `Stated` says how much had been matched, and the desk adds what its checked fills confirm |
| A switch stops the calls that came before it | A call was as of the last moment heard | It is as of its arrival |
| No receipt from a far-off height is recorded | The operator's height was believed | The host bounds it by the ledger's last block and the time since |

The first fix for the overtaken `Set` took the exchange's number as it was, and left out takers that the log had not confirmed. Its test failed, as
that is just the usual case. Counting those unchecked would have let false takers enlarge a quote.

## What real processes found

The first trade on a real cluster worked at once. The scripts of `tests/repro` then found these faults, none of which the simulation had shown.

| Script | Cause | Fix |
|---|---|---|
| `repeated_quote_not_refilled`, `setting_taken_for_old_quote` | A call whose changes were unknown at its deadline was remembered as unknown for ever | The desk keeps the order that each change is about, and a repeat waits for those again |
| `unsaved_move_sells_twice` | A `Set` went out before anything was saved, so a repeat after a crash was a new call | A `Set` or a quote's `Open` waits until its call is written, though not synced |
| `resent_move_sells_twice` | The fix for an overtaken `Set` also made up for what a resent one had sold itself | Only the result of a call's first `Set` counts |
| `refill_signs_old_limit` | A replacement that the desk made by itself kept its row's limit | It signs the tighter of that and the latest setting's |
| `slow_move_shortens_quote` | Half of the lifetime was counted from the call's arrival | It is counted until the setting stands |
| `woken_daemon_says_up_to_date` | A quote that had sold its amount was listed, as its row has room left | It is shown as filled |
| The cluster test `no_quote_outlives_a_dead_bot_a_silent_bot_or_a_dead_daemon` | A guard covered only later orders, so an earlier quote outlived its daemon | Earlier orders are signed anew under the guard before the feed opens |
| `shift_meets_own_quote` | It failed once in two runs. By reading, a bid that other news had already stirred sent its `Set` before the ask that made room | In each poll, the `Set`s that back away go first |
| The cluster test `quotes_go_when_the_bot_hangs_the_daemon_hangs_or_the_exchange_is_lost` | A guarded quote came back after any outage of its exchange, as a new leader waits for guards afresh | The desk cancels an exchange's guarded orders once it has had no leader for four seconds |
| `hard_cancel_takes_a_minute` | It had spent 1,281 of 4,096 notes at its deadline of 10 s, in an unoptimized build on busy cores | Once its orders have ended, it has a minute. Its speed is unchanged |
| `old_calls_delay_crash_cancel` | A call of 64 quotes counted as one change towards a checkpoint, so a start read 28 MiB | Facts are weighed by size, and it reads 4.7 MiB |
| `cancel_all_omits_filled_orders` | The desk read the tree before its first commit had made the table, and the daemon stopped | The table is made first |

So "nothing is saved before it is sent" was wrong for quotes. An order's id follows from its request id, and the log remembers it. A quote's id is random, and
a `Set` never reaches the log, so only the folder can know of it.

## Limits

- A loss of power can take a written call for quotes, whose repeat then counts as new. That has [since been fixed](bugs/power_loss_repeats_quotes.md).
- After a crash, the repeat of a setting is `done` if its quote ever opened, even if that `Set` was lost. The restart has ended the quote in any case.
- The desk's thread reads the tree. A disk whose *reads* hang can hold up a daemon's cancel, though not a command's copy once that has started.
- redb checks no page as it reads. Each value is authenticated, but damage to a key would look like an id that was never used.
- Two folders that run one request id at the same moment can end its order, if one of them lacks the funds and bars the id just after the other has opened it. That has [since been fixed](bugs/undecided_order_cancels_standbys.md).
- The moves of a run that was killed are missing from its rerun's outcome. They are in `history --all`.
