# An exchange that went back to a snapshot revived cancelled orders

Found by a model that tried to break [the fix for restored exchanges](known-6-restored-exchange.md).

**Cause.** That fix notices a copy by its inode. A snapshot of the whole file system keeps inodes, and a backup from commit beddc04 has no mark. Nothing on the exchange's own disks can tell either from a power cut.

**Fix.** The leader tells every gateway twice a second how far the log's clock has come. A member that leads before it has applied another's entry asks them, and ends every order if one knows a later time than its log does.
The mark is encrypted under the exchange's data key and sent at a steady pace, so a gateway can neither read it, make one up, nor see when orders come. No cancel waits for a gateway.

**Test.** `tests/repro/rolled_back_exchange_revives_order.py`.

**Cost.** One small call twice a second to each gateway. After a start of the whole exchange, a gateway that hangs delays the first leader by 3 s.

**What remains.** This fix had four gaps, which [a later one](rollback_with_gateway_away.md) closed.

| Not chosen | Why |
|---|---|
| The sequencers' log keeps the mark | Every exchange would add entries for ever, and a rollback of all machines takes that log back too |
| The ledger keeps it | An exchange has no account, and each mark would cost gas |
| A cancel waits for a gateway | A cancel must work while the operator is down |

**Since the order table.** An exchange keeps nothing on disk, and the sequencers' log holds every order and cancel. `tests/repro/rolled_back_exchange_revives_order.py` also checks that an order which was not cancelled still trades.
