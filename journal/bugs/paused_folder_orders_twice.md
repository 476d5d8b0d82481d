# Two folders that ran one request at once made two orders, or refused one that stood

A model that tested [the fix for copied folders](copied_folder_orders_again.md) found both, before any release had it.

| How it showed | Cause | Fix | Test in `tests/repro` |
|---|---|---|---|
| A paused daemon and its standby each bought 1 ETH under one id | An exchange takes one order for each id, but an id ended in [a hash of the terms](replace_takes_other_orders_terms.md), and their expiries differed | The hash leaves out the expiry, and all terms of an immediate order. The second folder counts the first one's fills by their tag | `paused_folder_orders_twice.py` |
| The loser said `refused`, though the order stood | Its move lost a note to the winner's | It catches up and tries once more, which finds the order or sends the same id | `raced_order_called_refused.py` |

**Cost.** Nothing measurable.

**Open.** [A later fix](folders_disagree_on_order.md) covers two exchanges, and says what remains.
