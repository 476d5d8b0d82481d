# Receipts that always bind, and a bond that outages cannot empty

## The problem

The first rules judged a receipt by its batch number, and charged one penalty a batch. The operator chose that number and
the deadline, so it could sign receipts that no challenge reached. A victim was paid nothing. The same rules were too
hard on an honest operator: in a test, 500 batches that settled one block late lost half the bond, a stranger's
challenges took the rest, and nothing could add to it. Each tiny deposit also forced a batch of over 6 million gas.

## Judging a receipt

| Option | Result |
|---|---|
| Keep a root of each batch's promises | The first rules. They forget after 7,200 blocks, and a receipt can name a batch that is punished already |
| **Judge each leg by the note tree** | Chosen. The tree forgets nothing, and the receipt's format stays |

In a prototype, receipts with an old batch, a far or past deadline, a far position and a later batch all paid, 10,000
blocks on. True receipts, strangers and an unused leaf did not.

Half of a penalty goes to the leg's owner, and half is burned. Paying all of it would let the operator take its bond back
with receipts to itself. The first design had the leg's key sign the challenge, which would have stopped anyone else
from challenging. So the challenge sets the half aside, and the owner claims it later.

Two attacks remain. The operator can forge 1,000 receipts for its own keys and take half the bond ahead of its victims,
as no rule can tell those keys from a victim's. And paying after a freeze rewards whoever can keep the operator down for
the exit delay `D`. Amounts are private, so the payment cannot follow the harm.

The wallet refuses a receipt that is false on arrival. That takes a fresh final height only when the receipt is newer than
the wallet's view. If the ledger is down, the wallet accepts the height, since a false one can be challenged at any time.

## Lateness

Lateness makes no receipt false. It costs `bond / 2D` for each block, once, however many batches are late. So the longest
outage that need not freeze the rollup takes half the bond.

The first design refused any batch that was over `D` blocks late. That loses the receipts of an honest outage in which no
inbox entry waited. Now such a batch settles if its lateness is paid in full, and anyone can top the bond up.

A challenge of an overdue receipt takes the same price early. It must not advance the mark of what batches have paid for,
or the operator could skip old blocks by challenging a recent receipt of its own.

## Postage

A fixed price for an entry is either too low for one that forces a batch alone, or far too high for thousands that share
one. So a block's entries share the cost of one batch equally, and each also pays for the room that it takes. A
transaction advances the most that its share can be, and gets the difference back when the block ends.
