# Keeping one client from taking all of what is shared

A model designed and built this.

## Problem

With the default settings, one address could occupy every prover, fill an exchange's share of the order table, take all the room for long timers, and fill the ledger's memory. Keys are free, so the log cannot tell one client from a crowd.
Only the node that a client calls knows its address.

## Why the default rate was not lowered

The old test asked for a default rate below what a cluster carries, which is 5,000 trades a second. That would refuse the one daemon that is meant to place 5,000 orders a second, and every program that 0.6.0 served at its default.
It would not be enough either, as a client has that rate at each gateway and exchange, and a small cluster carries far less. So the limits here bite only when the shared thing is nearly used up, and a lone client can still have most of it.

| What | Rule | Weighed and dropped |
|---|---|---|
| The provers' queue | A second, *early* gate closes with an eighth of the queue left. The leader then tells gateways and exchanges, which hold each client to 20 actions a second | Taking actions only at the provers' pace, so that a queue forms at the gateways. Their rules for overload then refuse by stream, of which one client has 256, and everyone waits |
| An exchange's rows | A client may rest four times as many orders as there is room left for. Each order in the book holds its client's quota, so the count falls however the order ends | A rate for the last rows. At 20 a second, one client would fill them in a few hours |
| Long timers | A node lets 4,096 of one client's through, by trader and name | Charging for a timer's length. A bot that renews an hour's timer every second would then lose it |
| The ledger's memory | A client may write a sixteenth of the machine's memory at once, and as much in a year | Charging only for refusals. Faucet accounts, revoked keys and transfers of one unit take memory too |
| An exchange's lead | The networks of one IPv6 /48 count as one in the crowd that can move it | |

A node's own address has none of these limits, as with connections. It stands for a local cluster, or for all behind a proxy.

## On real processes

In `one_client_fills_provers.py`, one address offers 400 trades a second to provers that carry 160, while another withdraws. Before, 30 of its 51 withdrawals were refused. Now all 56 passed, and the flood got 6,836 receipts in 40 s. That is one run of each, through a gateway.

Two earlier forms of the script failed with the quotas too. In both, the stand-in prover shared its cores and ran at under half of the pace that it had claimed, so admission closed for everyone. An eighth of the queue does not cover such an error.
The quotas at an exchange, on timers and at the ledger have only unit tests.

## What it costs

A heavy client is refused an eighth of the queue sooner than before, so a burst from a few addresses gets seven eighths of the receipts that the queue could hold. The steady rate is the same.
The early gate reopens as the usual one does, in stretches, because a heavy client's trades spend each other's proceeds.

## What is left

- Many addresses can still do all of this.
- Only an exchange's leader knows whose orders it took. After each change of leader, a client can take four fifths of the rows that are left.
- An order is charged for the fills that it gets as it arrives. Stops that rest already, and orders that wait in their market's line, cost one action however often they fill.
- A ledger replica forgets its budgets when it restarts.
- A pool that proves under about 100 trades a second can be filled at the quotas of a few nodes.
