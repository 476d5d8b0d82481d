# A history for taxes, fresh accounts and a first trade

## The problem

Used as a trader would, the history had no time, market, side, price or order. It left out the ledger account: a deposit's fee was 0 though it had cost as much as 955 fills, and a payee's history was empty.
A withdrawal paid the account that had deposited, so depositing ETH and withdrawing USDC showed any watcher who traded what. A first trade took nine commands, two waits and 97 s.

## Times

| Option | Verdict |
|---|---|
| The wallet's clock, or the exchange's | Lost in a restore, and different on each device |
| Genesis plus height times the block time | Wrong by every stall and outage since |
| A time in each header | Changes every block hash. Asking for the headers of its own batches would also show a replica which they are |
| **A list of the blocks that broke the pace** | Chosen |

The leader puts its time in the logged call for a block. A replica keeps a mark only if that is 2 s or more off the pace, so the list is a few entries long, and every wallet fetches all of it. A trade's time is that
of the ledger's head when its batch opened, which both its receipt and its settled batch give. So it is the same from the first second, and after a restore. The block that included the batch needed no new field, but
comes one to three minutes late, and is not known at first. The price is precision: a time is early by up to a block and the time that its batch stayed open.

Each directory then kept the moment of what it saw happen. That was precise, but two devices disagreed on one withdrawal, and two tests stopped comparing times.
The moment of signing is now in the first three bytes of the leg's salt, masked under the seed, so the ledger keeps it for every device. A tick is 250 µs, and the count wraps after
70 minutes, which the batch's height resolves. Whole seconds in two bytes were the first design. They left an acceptance one random byte, so one retry in 256 would have had the first
try's successor, and revived whatever was signed on that. An offer or an order is signed long before it fills, so a fill's time still depends on who saw it.

## The ledger account

Working the account's side out in the wallet fails for payments from others and after a restore. Working it out in the replica's index would have covered old blocks, but postage, the inbox's price and compensation depend on
the state, so it would have been a second copy of the rules. Execution now lists its movements, and the archive keeps them. They start with the first timed block, because replicas replay older blocks from different snapshots,
and must all write the same bytes.

The same index of owners lets a wallet ask for its own waiting deposits. It had downloaded everyone's with each command: 12 to 47 MB while 400,000 waited.

## Fresh accounts

A numbered series of accounts needs a gap limit in recovery, and two devices pick the same number. The key now follows from the seed and the nullifier of the note that pays. The withdrawal posts that note's key, so a scan
recognizes the account with no search.

To spend from one, the easy way was to sweep it into the first account. That publishes the very link that the account is there to hide. So the wallet's transactions now have any sender, and a scan follows deposits from
these accounts too. Gas comes from the faucet, as it does for an exit. A real ledger would need a paymaster there.

Asking a replica for these balances would show it whose each withdrawal was. Counting them locally is wrong once another device spends from one, or someone pays it. The wallet does both in turn. It counts locally, and reads 4 bytes
for each of everyone's movements to learn when an account has been touched. Only then does it name it. Its first read starts at a multiple of 7,200 blocks.

An exit at first still paid the first account. Its transaction was signed by that account, so another payee would have hidden nothing. Now one *exit account* sends it and is paid.
One for each note was the other choice. A wallet's notes leave in one block anyway, and claims and revocations are in no batch, so a restore would have had no way to find those accounts.

The ledger lets a valid exit past a flood only if its sender can pay, and the exit account is empty until the faucet's call is in. So the wallet tries that call first, and if the pool is
full, the first account sends the exit as before. Getting out matters more than the name.

`exit` also withdraws first. Demanding the rest at once, as it does after any receipt, would have revoked the withdrawn notes' keys in public, and so tied the payouts to each other and to
old offers. So it waits for the receipts' deadline. That and a minute of patience are all that a dishonest operator gains, on an exit delay of three days.

## One wait

A maker's deposit takes as long as anyone's, so `cluster up --maker` could have been a second wait of 48 s. Returning at once lets the newcomer's deposit share the maker's block, and the first order then races the first quote. It returns
when the maker's deposit is in a block, so the newcomer's is at least one block later. With blocks of up to 4 s, it simply waits for the quotes.

## A withdrawal while the wallet trades

A withdrawal moved its funds off a note that an exchange had seen, and waited for a later batch. Meanwhile the next order took that note, and it began again: 117 s and 12 moves. It now splits off just what it needs, and other commands leave
that note alone for up to 40 s. Reserving the whole note would have stopped the bot for as long.

## Figures that left the manual

At release 0.3.0, for a maker with 1,260,000 trades in a folder of 91 MB, `balance` took 0.23 to 0.28 s, `sell` 0.28 to 0.29 s and `restore` 26 s on one core (`benches/one-machine.sh maker 4500 100000 450 --block-time 4s --proof-cost 0s`,
on an idle 32-core AMD EPYC). `cargo run --release -p veil-wallet --example wallet_costs` gave, as the best of nine runs with Ed25519 keys: 344 bytes for an idle purse, 29 µs to accept an offer, 65 µs to make one, 22 µs to check a receipt or 7.5 µs among 24,
14 µs to follow an own leg, and 13 million of others' legs scanned a second, or 9 million for 400,000 seeds.
