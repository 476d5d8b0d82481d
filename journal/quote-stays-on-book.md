# A quote stays on the book while it is signed anew

## The problem

A quote's default limit is its price, so most moves need a new signature. The quote was off the book at three times during that: while its row did not allow the new price, while it was held after a fill had overtaken
the replacement, and from the opening of the new row until its `Set` came. With 500 ms each way between a maker and its exchange, a taker sold at 1,800 and a stop at 1,900 fired, although every bid of the maker was 1,990 or more (`far_maker_fires_stop.py`).

## What is built

| Gap | Now |
|---|---|
| The row does not allow the new price | The desk leaves the old price, which is better for the maker, with the smaller amount |
| A fill has overtaken the replacement | The order stays listed, and only takers wait |
| The new row has no `Set` yet | The book hands the old row's setting down to it |

No message or stored format changes.

## What was tried

The table gives the time for one move in `order-sim`, with a taker every 50 ms. A model measured it.

| One way | No takers | With the hold | With no hold of a quote |
|---|---|---|---|
| 1 ms | 0.01 s | 0.07 s | 0.07 s |
| 250 ms | 1.01 s | 1.56 s, then 5.43 s | The first move misses its deadline, and the quote ends |
| 500 ms | 2.01 s | 3.06 s, then 5.17 s | Not reached |

- **Deleting the hold** was the plan, and failed. A replacement stands on the old row's note, so that note must be left alone for one round trip of the maker. Without the hold it never is. The hold stays, but no longer takes the order off the book.
- **Making up for every fill at the old price** failed too. A row with no spare room was outgrown by the fills that it took before its `Set` came, so each move needed two signatures, and the second move missed its deadline. Those fills now count toward the new amount.
- **Sending the new row's `Set` behind its `Open`** was not built. The `Open` waits for its signature's check, so the `Set` can pass it.
- **Letting a replacement stand on another note** (rule M10) would need no hold. It needs a second note's worth of funds, a new format level, and a desk that counts fills of two rows at once. It is the way to lift the limit below.

## What is left

- Under steady takers a distant maker moves about once in five seconds, which is how often a market's takers wait long. Beyond a round trip of about a second its setting is refused. A `limit` avoids both. Before, a move beyond the limit went through sooner, because the quote left the book.
- `far_maker_fires_stop.py` plays a round trip of 1 s against a wait of 1.2 s. If a stall of 0.2 s makes the maker miss that wait, the next is 5 s later, which is past the order's deadline. A model traced this from each taker's price and time. With four copies on four cores of a busy machine, the script failed 2 of 6 runs at b1623117 and 3 of 6 on a later build, side by side. It now gets a larger share of the cores in CI.
- A setting that lowers `fills` still takes the quote off the book, since the old row would allow too many.

## Tests

`far_maker_fires_stop.py`, `a_quote_stays_on_the_book_while_it_is_signed_anew_however_far_its_maker_is`, `a_quote_that_waits_for_a_new_limit_offers_no_more_than_its_new_amount` and
`a_quotes_next_row_stands_by_the_old_rows_latest_setting_until_it_is_stated`.
