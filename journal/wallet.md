# The wallet: a purse that runs ahead, and a directory that never undoes

Two very different users share one library. A market maker signs 2,000 trades a second on one note
while receipts take 5 to 25 ms, or a second during a failover, and the load tool keeps 400,000 wallets
in one process. A person runs one command at a time, and may kill it at any moment.

Times are from `crates/wallet/examples/wallet_costs.rs`: the best of nine runs on one core of a shared
32-core machine, at a load average of 56.

## The purse

Waiting for each receipt would cap one note at 40 to 200 trades a second. So the purse applies an action
when it signs it, and keeps the spent note beside a ticket. A refusal walks the later tickets once, finds
those that build on it and puts the old notes back. Undoing a chain of 2,000 takes 0.5 ms. A failed plan
is undone the same way, which spared a dry run before every trade.

| What a note keeps | Idle purse | Accepting an offer |
|---|---|---|
| 32 bytes of key material, expanded for each leg | about 300 bytes (estimate) | 78 µs (the two times below, added) |
| **The expanded key** | 592 bytes | 50 µs; one expansion alone is 29 µs |

The second costs 237 MB for 400,000 traders, which is cheap beside a third of the signing time. The aim
was 40 µs a leg, and it is missed: a leg needs a new key and a signature, two curve multiplications.
Sealing the maker's leg brings an offer to 139 µs. That is more than the rest of the trade, and was kept
because without it every taker reads the maker's whole note. One core still made 7,200 offers a second.
[Later work](cheap-trades.md) halved these times.

Every order is exact. Its floor, ceiling, price and least fill allow one pair of amounts, and the two
legs' fee limits add up to the flat fee, so the operator cannot make a successor differ from the one that
the purse is already spending.

## The directory

The purse is not saved. Saving it would mean reconciling tickets with a ledger that other devices and
takers also change. The directory holds facts instead: the notes at the last final batch, the receipts
that have not settled, and the exact bytes in flight. Each command lays those over one another with the
recovery scanner, so everyday use runs the code that a restore depends on. It then signs with a throwaway
purse. A broken receipt needs no undo either: it stops being laid on top.

One encrypted file, replaced atomically, holds all of that, and old history spills into files of 4,096
entries. An embedded database was not tried: a maker with 1,200 entries has a 320 KB file, and a whole
command takes 0.15 to 0.5 s, Argon2 included.

Sixty `accept` commands were sent SIGKILL at a random moment within 40 ms of their first save, and then
run again. Twelve had not saved the action, 11 had it in flight, 15 had its receipt and 22 had finished.
Both wallets ended with exactly one trade an offer.

A withdrawal has no counterparty to make it unique, so the flight records what was asked for, and the
same request finishes it instead of repeating it. At first that ended with the flight, so a command that was
killed after its receipt, at any time during `--wait` for example, paid again when it was rerun. So did one
whose flight a `balance` had finished.

A withdrawal now keeps a file from its receipt until its result is printed. A field in the state file would have
changed a frozen format, and `--wait` lets go of the directory, so it could not have cleared one without unlocking it
again. A live command holds a lock on its file, which keeps a second, deliberate withdrawal from being taken for a
repeat. The price is that after a kill, the next equal request is answered as a repeat however late it comes. It says
so, and paying too little is the mistake that can be mended. [Intents](intents.md) later did the same for every command.

## Offers

An open offer dies when its note is spent, so a second offer or a withdrawal would silently kill the first.
Splitting only when that happens is impossible, for the same reason. Each offer therefore gets its own
note at once, for one more action. When the wallet cannot pay for that, the offer takes a whole note.

The taker's order names the maker's nullifier. This, and no record in the wallet, is what makes a second
`accept` harmless, from any note or device.

## A wrong guess

One 3-second limit on the first question to the operator seemed enough to keep `balance` prompt. With the
first of two gateways paused, every command then reported the operator as down, because each new process
started at that gateway and gave up before the connection did. The wallet now repeats the question and
takes the first answer, and commands that cannot work without the operator wait for 12 seconds.
