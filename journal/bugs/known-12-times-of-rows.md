# Rows of a history had wrong times

The outside checker in `tests/promises`, which a model wrote, found both kinds.

| How it showed | Cause | Fix | Test in `tests/repro` |
|---|---|---|---|
| The fills of resting orders were 15 s early | Only the daemon asked the exchange when a fill was made. A command used the time at which the batch opened | Every command asks, for the fills that it has no time for | `fill_dated_by_its_batch.py` |
| Fills of another device's ended orders had their batch's time, and no `order` | A wallet asked only about open orders | `history` asks the exchanges for ended ones when it has a new fill with no order | `copied_folder_trades_again.py` |
| Rows were an hour wrong | A block took its time from the leading replica's clock | It takes the median of the replicas' clocks. Of two, it takes the one nearer to the chain's pace | `ledger_clock_misdates_rows.py` |

The clocks ride on the replicas' existing calls about disk space. The ledger still says nothing of when a trade was made.

**Cost.** Two more questions to the exchange for each order with new fills.

**Open.** An exchange forgets old orders. Those rows keep their batch's time, as the manual says. `tests/repro/forgotten_fill_misdated.py` is expected to fail for a forgotten fill. It [has its `order`](unseen_order_unnamed.md) now.
A first link's salt has only a hash of the order's id, and the exchange alone knows when it matched.

**What would not do.** Only the taker knows when it took an offer, and its leg has no room to tell the maker. Its salt already holds that moment for its own devices, and which offer it took.
A mask that the maker's phrase could undo is one that the taker does not have, and a public one would date the trade for everyone. A time in the receipt would show in a challenge, and need the operator to keep it for ever.

**Fixed since: the row says so.** Such a row has `approximate_time`, and its time is a lower bound. A trade is dated no earlier than the wallet's previous signed action, which for an offer is the move that made its note. The folder
notes the time of an offer that needed no move. The offer's own salt could not carry it, as its lapse fills that. `tests/repro/taken_offer_dated_early.py` replaces the part of `wallet_cannot_know.py` that asked for the
time of the taking to within 2.5 s, which no maker can know.

**Since the order table.** The log decides each id for all exchanges. `tests/repro/wallet_cannot_know.py` needs a rebuild to lose the id, and its old case passes in `copied_folder_orders_again.py`.

**Fixed since: the taker tells the maker.** "What would not do" was wrong on one point. The taker lacks a mask that the maker's phrase can undo only until the offer brings one. It now brings a key that follows from the maker's leg, and the taker
masks 14 bits of its moment with that. They take the place of 14 of the 24 bits that said which offer it took, and still do that job, as the key differs between offers. Two offers with the very same order are told apart by the other ten.
A taker can lie, but only within the life of the batch. `tests/repro/taken_offer_dated_early.py` now asks for the time of the taking, also in a restored folder.

**Tried and dropped: the desk asks the log.** A first fill's salt names its order, and the log remembers when that first filled. With [this patch](forgotten_fill_misdated.patch), a desk that finds the first fill of an unknown order reads that id through a gateway.
`forgotten_fill_misdated.py` then passed. But `a_view_key_shows_the_same_balances_and_history_and_spends_nothing` failed in both of two runs, as a watching folder's history no longer matched a restored one's.
A view key cannot sign such a read. That agreement matters more than an exact time, so the bug stays open.

**It is a missing feature, and no wrong answer.** Such a row has `approximate_time`, and its time is a true lower bound. The script now checks both, beside the exact time that it still misses.
