# An order is `failed` only if no other run can place it

## The problem

A desk fails an order in an overload without asking the sequencers, which is what makes an overload cheap. But an earlier run of the same request may have a ticket on its way.
A file in the folder covered the rerun of an interrupted command. A daemon or another folder still said `failed`, and the order then opened.

A read of the log does not help. It shows only that the order has not opened yet, and a ticket lasts for a minute.

| Option | Verdict |
|---|---|
| Bar the id at the log, and say `refused` | It is true, but each excess order would cost the sequencers a request and a stored id, just when they are overloaded |
| A mark in the log that stops the id's earlier tickets | It has the same cost, and needs a new kind of mark |
| Wait until every earlier ticket has lapsed | The file did that. It takes a minute and a record for each id, and a third folder may have signed meanwhile |
| Take an id with a recent date for new | A repeat at a second daemon can come within milliseconds |
| **Say `unknown`, unless the id is known to be new** | Chosen. The file and its wait are gone |

Only whoever made an id knows that it is new. A command knows that of its own, and a daemon's caller says so with a header, which an older daemon ignores. The Python client and the page send it on a first attempt.
The desk did not change, as its failure is true of the one call.

**Cost.** A program with its own ids and no header gets 504 in an overload, where it got 503. The manual asks for a repeat after both, and neither reaches a node. An interrupted command stays `unknown` until a rerun gets through.

**Tests.** `repeat_elsewhere_says_failed.py`, `busy_rerun_orders_twice.py` and `wallet_keeps_spacing.py`.
