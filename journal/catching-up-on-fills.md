# Catching up on many fills of one order

A language model made this decision.

## The problem

A standing order can fill a million times while its owner is away. The desk asked a gateway about 256 steps of the line, and about the next
256 once those had come. So 100,000 fills took 391 round trips, or 39 s at 100 ms each (calculated).

## Options

| Option | Round trips for 100,000 fills | Against |
|---|---|---|
| The gateway gives the line's last note, from its key and trail | 1, for the balance alone | It needs a new call and its proof, and the trail lets the gateway follow the line for good. The fills and their receipts must still be fetched |
| One look-up of every missing step | 1 | It has about 35 MB. A slow link never finishes it in time, and the desk serves no cancel while it checks that much |
| **Pages that grow from 256 to 2,048 and 16,384** | 8 | The desk still checks up to 16,384 fills at once |

These counts are calculated. The last option was chosen, as it needs nothing new from the operator. The client cuts a long page into calls of 512
nullifiers, and sends those together.

A long page that has no answer after about 3 s gives way to a short one, and the pages of that round then stay shorter.
`a_long_gap_takes_pages_that_grow_as_far_as_the_link_carries_them`, in `crates/order-sim`, tests both with 5,000 fills. A gap of 100,000 was not run.
