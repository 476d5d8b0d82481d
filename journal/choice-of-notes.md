# How a busy wallet chooses its notes

## The problem

With a few very busy traders, 2,500 trades a second had a p99 of 8 s and took 1.2 moves each. At 20,000 a second the busiest trader fell minutes behind beside idle cores.
A model counted the moves by cause, and found three rules that fed each other.

- Even the smallest order took the fullest note.
- A large order then found no note, and stopped the whole queue for its merges.
- The desk took that queue for a crowd, and halved the fullest notes, including the merged ones.

The floor is one round trip for each order, and no move once there is a note for each order in flight.

## The method

The example `busy` of `crates/order-sim` plays one trader with limited funds against a rich one, on the real desk, book and table. A round trip takes 20 ms of simulated time, and most shapes have 5,000 orders a second, so 100 are in flight.
Sizes span three orders of magnitude unless the shape says otherwise. An order that the available funds do not cover is turned around or left out, so a desk that falls behind makes fewer than 8,000 trades.

## Takers

[The policy](../docs/internals/desk.md#many-immediate-orders) replaced the three rules. Waits are p99s in round trips, and an order fails at 76. Moves are for each trade of the run's second half. Each figure is one run of seed 1.

| Shape | Wait before | Moves before | Wait after | Moves after |
|---|---|---|---|---|
| One market, with 60 largest trades of each asset | 76 | 0.11 | 1.1 | 0.000 |
| The same with 20 | 45 | 0.28 | 4.1 | 0.27 |
| The same with 5, at 1,000 a second | 71 | 0.42 | 2.8 | 0.056 |
| Uniform sizes | 76 | 0.17 | 1.3 | 0.004 |
| Rare giants | 75 | 0.50 | 2.1 | 0.078 |
| Growing sizes | 43 | 0.013 | 1.1 | 0.000 |
| Long runs on one side | 7.4 | 0.003 | 1.3 | 0.007 |
| Batches of 100 | 76 | 0.029 | 2.7 | 0.016 |
| Equal sizes | 1.1 | 0.000 | 2.1 | 0.025 |
| 10 markets | 76 | 0.40 | 3.3 | 0.000 |
| 100 markets | 76 | 0.084 | 1.7 | 0.000 |
| 100 markets, with 2 largest trades of each token | 76 | 0.26 | 2.3 | 0.15 |

That version counted a crowd over two round trips, and left out the halvings under way, so it made too many notes. Both were mended afterwards.

## Makers

A maker with 30 largest trades of each asset kept three on each side, and set a side again whenever it had traded. A model traced its waits to two causes.

- **Nearly every setting was signed anew.** A top-up took an eighth of the idle funds, and signed for none of the stock that it added. So the next fill outgrew the row again. A top-up now signs for that stock, and takes up to half if there are few quotes.
- **A fill overtakes most replacements, and the desk then cooled for 50 ms** while the book held its takers. It now signs again at once if it has seen the fill.

Each figure is one run of `busy maker 1 6000`, with 3,000 trades. Waits are those of settings, in round trips. The two changes were not measured apart.

| Shape | Not filled in full, before and after | Median and p99 wait before | After | Moves a trade, before and after |
|---|---|---|---|---|
| One hot market | 522 and 72 | 5.5 and 24.5 | 2.0 and 5.2 | 0.057 and 0.039 |
| The same, with a hundred times the funds | 46 and 8 | 1.9 and 6.4 | 1.9 and 3.9 | 0.003 and 0.003 |
| 100 markets | 188 and 48 | 1.0 and 26.0 | 1.0 and 13.4 | 0.033 and 0.038 |
| 100 markets, with 12 largest trades of each token | 760 and 718 | 2.0 and 152 | 2.0 and 136 | 0.138 and 0.139 |

Signing for any size that the note holds, and not only for multiples of the amount, left 28 unfilled in the first row and 499 in the last. It was dropped, since a desk that has not heard of a new lot would sign a size that is off it.

### Brief quotes

Standing quotes cannot serve the load `busy-maker`. Its shared asset covers 30 of the largest trades, and would lie in the notes of 20 bids and, as proceeds, of 20 asks. Each quote would last about ten trades (by calculation).
Funds go furthest if every note is free between trades. So a quote for one fill that expires within 10 s follows the takers' policy, and the load tool's makers use such quotes while they hold less than 64 of their largest trades.
That changes how the tool trades this load: each trade takes two passes, and its maker has few quotes to move.

These are runs of `busy dealer 1 6000`, at 2,500 trades a second.

| Shape | Median and p99 wait | Moves a trade, in all and in the second half |
|---|---|---|
| One market, with 60 largest trades of each asset | 1.1 and 7.0 | 0.040 and 0.000 |
| 100 markets, with 300 of the shared asset | 1.1 and 6.1 | 0.044 and 0.000 |
| 20 markets, with 60 | 2.9 and 23.4 | 0.18 and 0.21 |
| 20 markets, with 30 | 2.2 and 29.7 | 0.13 and 0.15 |

The last two rows miss the bound, for a cause that was not traced. Counting a crowd over one round trip, and not over the two for which a brief quote keeps its note, made too few notes: the first row's median was 14.

On real processes, `busy-maker` at 500 a second made 558 moves for 7,363 trades, of which 11 came in its last third. Before, at 1,000 a second, its maker alone made 0.09 a trade and had a median wait of 1.7 s.
Both runs were on four shared cores and with different builds, so their waits cannot be compared.

### A remainder that could not be signed

An order's size must have a whole value unless it is worth 10,000 base units. Fills can leave a remainder that has neither, and the replacement that frees its proceeds then failed for as long as it stood.
The order that waited for those proceeds missed its deadline, which the load tool reports as `Undone`. That fits the single such refusal in most runs of `one-exchange`, but no such run was traced.
