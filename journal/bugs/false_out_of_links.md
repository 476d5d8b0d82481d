# An exchange made a sale of 1 ETH sell 1.9

Found by a model that tested the real programs.

**How it showed.** It said that the order's links had run out, and the wallet signed the rest again on another note.

**Cause.** A renewal went by the reported ending.

**Fix.** The wallet renews only once its own trades have spent every link.

**Tests.** `tests/repro/false_out_of_links.py`.

**Cost.** An order whose chain a full book has shortened is not renewed.

**Since the order table.** Only the log's signed answers decide an order. `tests/repro/false_out_of_links.py` hides the fill, and forges such an answer.
