# Moving a replica

## Problem

The documented way to give a replica a new address was to edit every member's list. Gateways and provers kept the old address, so
all trading stopped as soon as the moved member led.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Use host names, and change the DNS | It already works, but needs a DNS that the operator controls, and does nothing about the old machine |
| A change of membership in Raft's log | Rejoining happens before Raft starts and needs every member's address, so addresses cannot live in the log. The rule for rejoining also relies on a fixed set of members |
| An admin call to every node | It must reach all of them, and gateways and provers store nothing |
| The moved member brings the news in its survey | Chosen. It must ask the others before it takes part anyway. They store the news, and tell whoever listens |

## The old machine

A machine that is thought dead may come back. Two processes would then vote as one member, and each could make a majority with a
different partner. So a member's number of moves goes with each of its calls, and the others refuse a smaller one and stop calling the old
address. They store that before they answer.

An entry from the old machine could still be in a queue when a member reports its log to the new one, and so be acknowledged without
being in any report. The members therefore give no report for a second after they learn of a move.

## Trust

The news is not signed. It comes from a member over TLS, and a redirected connection still checks the certificate. A dishonest ledger
replica could use it to draw all of a wallet's calls to itself, so a client with no certificate follows it only for an address that has
stopped answering.

A caller knows members by address, in any order. If one member could take another's old address, a caller with an old list would
take the one for the other. The command refuses that.
