# Intents: one way for every command to take effect once

## The problem

Release 0.2.0 had a guard for withdrawals, another for orders, a lookup for `accept`, and nothing for deposits. Trying it
as users would showed what that left. A `buy` that was killed and run again traded twice in 5 to 11% of random kills,
because its guard was dropped before the output. A killed deposit was always made twice. A refused deposit stayed queued,
and ran later from a plain `balance`. An `exit` that had failed was sent by the next command.

These were one fault. Each guard remembered a message, and forgot it when the message was answered. What has to be
remembered is the request, until a person or a script has been told how it ended.

## The options

| Option | Why not, or why |
|---|---|
| Mend each guard | Eleven commands, each with its own rule for when to forget. The withdrawal's guard had been mended once already, and the order's still had the same hole |
| Require `--request-id` | It is the only exact answer, but people do not type one, and the manual had told them to rerun |
| Let any later command finish an interrupted one | A `balance` would then place an order. That is how the refused deposit and the failed exit came to run |
| **Save the request with a record of its steps, and let only the same request go on** | A first run and a rerun are the same code, which reads the record and takes the next step |

Only the last was built. Other commands still collect the answers to what was sent, since the wallet cannot sign on notes
whose fate is unknown, and they add those answers to the record.

Printing and forgetting were two steps at first, and [later became one](bugs/killed_as_it_prints.md). Where they cannot be, the wallet prints first, so a kill between the two
makes the next equal command a repeat, which says so. Doing too little is the mistake that can be mended. The thing to forget is a file, and a live
command holds a lock on it. So forgetting needs no key and no second write of the state, and two equal commands that run
at once are two commands.

The verdict is worked out from the record and not from the error. If anything that was sent lacks a lasting answer, or the
thing asked for may have happened, the verdict is `unknown` whatever went wrong. So a new kind of error cannot be misfiled.

## What made "never" true

- **The ledger forgets a refusal.** A refused transaction can still be included until another takes its nonce. The wallet
  sends a blank in its place, and says `refused` only when that nonce is final. A transaction whose nonce another device
  took is signed again, with new locks for a deposit.
- **An exchange's "no such order" was not final.** The order could still be on its way, or on a disk that had been lost.
  `Resolve` now bars the id. A second try is also signed on the first one's note, so even an exchange that lied can fill
  only one of them. Fills are counted from the owner's own legs.

## Marks in salts

A restored wallet has to know which notes back offers and orders, both to leave them alone and to keep them away from
withdrawals. Asking the exchange fails when it is down or lies, and nobody can be asked about an offer. Legs keep their
format, and their only free bytes are the 8 of the salt. So the leg that makes such a note ends its salt with a keyed hash.

The first layout had 3 random bytes and 5 of hash. Two orders on one key with the same salt share their successor, so the
links of a cancelled order would be valid again after a fill of its replacement. With 24 bits, a maker that requotes on one
note reaches even odds of some such pair after about 4,800 quotes. Orders now have 5 random bytes and 3 of hash. A false mark,
one leg in about 5 million, only makes a wallet careful with that note. An acceptance keeps 3 random bytes, because it
needs the room to say which of two equal offers on one note was taken.

## Wrong guesses

- A rerun of `cancel --all` or `revoke --all` was at first only a report, like any other. But after a kill just past the
  output, the next `revoke --all` would have said that nothing can trade while a newer offer was open. Such commands now
  also cover what has come since. With a request id they do not, as the id names one moment.
- An immediate order at first used any note but a deposit's or a withdrawal's change. One that traded nothing left no trace
  on the ledger, so a second device would have withdrawn from a note that the exchange knew. Splitting a note off for each
  would have tripled a taker's fees. The whole note is now marked once, by one move, and later orders reuse it.
- The wait between hiding a note and withdrawing was capped at two block times, on the belief that a batch is sealed within
  one. Quiet batches have since been kept open for up to 12 blocks, and the test in which a counterparty reads the ledger
  found both actions in one batch. Waiting that out would take 144 s with the usual blocks, and would hide nothing on a
  chain with no other traffic. The cap is now 20 s.
- A second device at first credited any trade on an order's note to that order. The fault harness found an `orders ID` that
  showed no fill although a taker had one. Notes are reused, and the device had given the fill to an earlier order that it
  still believed open. A first link's salt is random and a later link's follows from the seed, so only a later link is now
  credited without the exchange's word.

## The test

`crates/cli/tests/cluster/kills.rs` stops each command before and after each of its saves, with an id and without. Every send
lies between two saves, so that covers the sends too. The ledger reorganizes before one block in ten, and between a kill and
its rerun the same directory or a second device gives another command. The sums on the ledger must match the number of
requests. The fault harness's `kill-wallets` does the same to real processes, at random moments and under other faults.
