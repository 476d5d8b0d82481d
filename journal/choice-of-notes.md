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
