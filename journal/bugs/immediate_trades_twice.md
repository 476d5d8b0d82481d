# An interrupted immediate order traded twice

Found by a model, testing unreleased code on real processes.

**How it showed.** A daemon was killed after its immediate orders had filled, another device merged their notes, and the exchange forgot them. Four repeated ids for 1 ETH each then bought 6. With the exchange only down, orders that had traded were called `failed`.

**Cause.** The daemon kept such orders in a log of its own, and a rerun guessed their fills from the history, which lacks one of a merge's two notes.

**Fix.** That path was [taken out](../immediate-orders.md). Every order is a command again, whose links the wallet saves first and matches against each trade that it finds.

**Tests.** `tests/repro/immediate_trades_twice.py`. A relay keeps the answer from the daemon, and the repeat must report exactly one fill.

**Cost.** A daemon sends 12 to 28 immediate orders a second, where that path sent 1,000.

**Since the order table.** The log decides each id for all exchanges. `tests/repro/immediate_trades_twice.py` kills the daemon while a relay holds its order.
