# The desk: 2,000 quotes a second beside a wallet that saves everything

## The problem

A maker that worked in Python had to port three Rust files and Poseidon2. It reached 86 quotes a second, and left live quotes
behind when it crashed. The aim was a local API through which one maker sustains 2,000 a second at a p99 of 10 ms.

A wallet command cannot do that. It asks the ledger, the operator and each exchange, and replaces the whole state file
several times. That is what makes it take effect once, and it costs tens of milliseconds.

## The options

Only the last was built.

| Option | Judgement |
|---|---|
| One task owns the wallet, and keeps it in memory with a log of changes | Catching up and long commands would hold up every quote, and each part of the state would need a record of its own in the log |
| Commands for everything, and only repricing goes straight to the exchange | The least code. But every new size or refilled quote would wait for a command, one at a time |
| **A desk that borrows one note for each quote** | The wallet already copes with a second device that it cannot see. The desk is one more, in the same process, so nothing is lost if it dies |

The desk tells the wallet three things that a real second device could not: which orders are its own, which notes to leave
alone, and its fills with their receipts. Each command runs on a fresh `Wallet` under the directory's lock, so the command
line works beside the daemon with no further code.

## Choices

- **Names, not order ids.** A bot says what should stand under a name, and the desk picks between repricing, replacing on the
  same note and borrowing another. The example bot has 72 lines and no state but its position.
- **A refused quote still ends the old one.** A maker requotes because the old price has become wrong. This also lets a quote
  that has outgrown its note hand it back before it borrows.
- **No limit beyond the price by default.** A wider signed limit makes requotes cheaper, but lets a dishonest exchange fill
  there. So the maker has to name it, and the signed path had to be fast too.
- **The disk is synced beside the round trip, not before it.** A call's orders take their ids from its request id, so the
  exchange knows a repeat even if the power fails before the sync. The answer waits for both.
- **Request ids of quotes are kept for 100,000 calls, not for ever.** A file for each, as commands have, would be 17 million
  files a day at this rate.
- **Quotes last at most 50 minutes.** Their signatures are too many to save, and an exit waits an hour for those that it
  does not know.

## What was measured

[The last section](#requotes-in-release-030) has the figures. Repricing meets the aim with and without a taker. Signing every
requote met it in two runs of three without a taker, and misses it with one, at a p99 of 15 to 16 ms. A replacement that
meets a fill under way has to wait for that fill's receipt and be signed again on the next note, which is three round trips
in place of one. We believe that this is the tail, but did not trace it. Signing costs the daemon about 0.23 ms of CPU time a
quote, at four links.

## Wrong guesses

- The first notes held at most four times their quote, each was made by a flight of its own, and one call could take half of
  the spare funds. Working that through for a maker that sets 40 quotes one at a time showed it running out of free funds
  halfway, with twice what it needed. Then a quarter more was tried for a first note. Nearly every quote that traded then
  needed a new note at once, and on a busy machine a taker raised the p99 from 37 to 332 ms. Now a first note takes a small
  part of what is spare and a refill a large one, up to 64 times the quote, and one flight makes them all.
- The taker in the benchmark managed only about four orders a second on an idle machine. Reading the client showed that a
  sign-in sat out a head start of 100 ms whenever the first member named did not lead, and a command signs in each time.

## A long history

A command used to read every history file to ask whether one trade was its own, or whether one receipt had been broken. Both
questions name a batch, so the wallet now reads files from the newest back to that batch. The aim was a maker with 2 million
trades. The one machine could not prove them as fast as they were offered, so the run ended with 1,260,291. No part of a
command's work grows with that number, other than listing a directory that has one file for each 4,096 entries.

What is not solved is a long *unsettled* past. Each command loads and replays every receipt that is not final, and saves them
all again. A maker with 200 fills a second has tens of thousands. They belong in a log, with the notes that they lead to saved
beside them.

## Requotes in release 0.3.0

```sh
pip install -r examples/python/requirements.txt
benches/one-machine.sh quotes 2000 10 20 --block-time 4s --proof-cost 0s
```

A Python client keeps 40 quotes and sends 2,000 a second in calls of 10, while a taker makes about 9 fills a second. Each call is timed
from when it was due until three members have saved it and the answer is back. The figures are the range of three runs of release 0.3.0
on an idle 32-core AMD EPYC machine, which also ran the cluster.

| Each requote changes | p50 | p99 |
|---|---|---|
| The price, within `limit` | 3.7 to 4.1 ms | 7.7 to 8.5 ms |
| The size too, so it is signed anew | 5.9 to 6.8 ms | 15.2 to 15.9 ms |
