# Seeds of the order path's simulation that failed

Seeds 0 to 10,023 were played at commit acb50243, with `cargo run --release -p veil-order-sim --example seeds FIRST COUNT`, and 32 failed.
They were 443, 806, 1191, 1407, 1863, 1987, 2270, 2295, 2835, 2918, 3026, 3055, 3123, 3587, 3687, 3731, 4259, 4467, 4807, 5234, 5983, 7003, 7435, 8038, 8051, 8218, 8247, 8286, 8398, 9139, 9162 and 9515.
Any change to the desk changes what a seed plays, so each cause has a scripted test in `order-sim`'s `switches.rs`. Each of those failed with its fix taken out.

| Seeds | Failure | Cause | Fix | Test |
|---|---|---|---|---|
| 19 | A swept ticket opened | A call waited to be signed. Another device swept, and a restore lost the sweep. The ticket was as of its call, but had the era of its signing | A call keeps the era that the desk took for current when it arrived | `a_call_that_waited_through_a_restore_does_not_outlive_the_sweep_that_was_lost` |
| 9 | The desk panicked | The rerun of a sweep listed an order that had ended | The sweep passes over it | `the_rerun_of_a_killed_sweep_lists_the_order_that_has_ended_meanwhile` |
| 2 | An order that fits failed | A desk died while it put an order under a guard. The next start signed that order under the dead guard every 55 ms, for ever, and so could not use its note | A record has the guard of the row, and not the wanted one | `an_order_that_was_about_to_be_guarded_at_a_crash_is_left_in_peace` |

Seed 8286, in which an id opened twice after a restore, passed with the first fix and was not traced further.

In seed 4259 an order traded after its cancel was done. A restore had lost its row before any fill, and a third device, which had been offline with the same call, then placed it.
That is [a known issue](copied_folder_orders_again.md). The check already excused it for an id that had never opened, and now also for one whose rows a restore has lost with no fill.

## Weighed and dropped

Failing every call that arrived before the desk heard of a break would also cover a desk that had heard no clock for five seconds. It would fail the first call after each
restart of the sequencers, though. What remains needs a sweep and then a whole restore while one call waits, and that call has not been answered, so it may count as the later one.

## A second run

The same seeds were played at commit a8730965, and nine failed.

Eight divided by zero when the desk looked for a note for a resting order that needed no funds, probably a quote that had sold out. That is fixed, and `an_order_that_needs_no_funds_does_not_make_the_desk_panic` plays one of them.

In seed 5395 an order has one fill, and an unnoticed restore then loses its id. Another device gets the same call 77 ms later, and opens the id again. Seed 8286 above may have been the same. A model found two causes.

1. The desk placed an order before it had searched after the break. Now an order waits for a whole round, as it does after a start. Quotes have random ids, and do not wait.
2. A round could end before it had followed every note. It asked about a note, and something else told of that note's move first, such as an older look-up or the wallet's scan. The round's own answer then made no new note, so the round never asked about the successors.
   Now a move passes the round's check on to the notes that it makes, whoever tells of it. This fault was in every round, also the first after a start.

The first fix had been tried alone, and dropped because the seed still failed. That was a wrong conclusion. A trace with it showed a finished round that had not found the fill, which led to the second cause.

With both fixes the seed plays other calls, so its passing shows nothing. `no_other_device_opens_a_traded_id_again_after_a_restore` is now a script, in which the scan tells of a move at each step of the search in turn. It fails with either fix taken out.
Its first forms passed without the fixes, because the phone signed on a note that was spent, was declined, and caught up meanwhile. It now has a larger, fresh note.

**Weighed and dropped.** Checking the successors of every move during a round is simpler, but a wallet that keeps making moves would never end a round.

**What remains.** A round takes a gateway's word that a note is unspent. After a restore, an order could therefore still repeat one that has traded. `no_other_device_opens_a_traded_id_again_even_if_its_gateway_hides_the_fill` plays that, and is expected to fail.
The cure is a signed answer that a note is unspent. That is a new message, and a gateway of 0.5.0 cannot give one, so a wallet could not insist on it while it still works with those. It has not been built.

A round also counted if the desk could not believe a receipt that the gateway showed. Now orders wait for a round with no such receipt, after a start or a break, and are `unknown` meanwhile.
`an_order_waits_after_a_restore_while_a_spend_is_shown_with_a_receipt_that_does_not_hold` shows that.

## A third run

All of the same 10,024 seeds passed on one build, at commit 15be04d3.

## A fourth run

Seeds 100,000 to 109,999 were played on one build, which had the second format level in three of four. Only 109442 failed.

A quote's row filled, and its setting went on with a new row on another note. A second device swept, and listed the order without its earlier fills, as the new row's note did not lead to them.
A desk that sees another start go on like that now searches all of its notes before it reports the order's end. That costs one round.

`a_sweep_on_another_device_counts_the_fills_of_a_quotes_earlier_row` plays that seed. A script with a deep purchase passed without the fix, and was dropped.

A model then saw by reading that the fix missed an order which was renewed after it had gone on, as its last row replaces another. A scripted run showed it.
A desk now also searches if it has seen neither of the two rows before the one that it is shown, which costs the same round. The test is `a_cancel_on_another_device_counts_the_fills_of_a_row_before_the_last_two`.

A gateway can no longer hide the fill, as the sequencers [sign each look-up](../eras.md#look-ups).
