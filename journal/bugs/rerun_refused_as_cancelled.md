# A rerun was refused as cancelled, although nobody had cancelled it

**How it showed.** `an_order_rests_once_and_fills_once` failed in one run of CI. On one core of a busy machine it failed in both of two runs, in the same way.

**Cause.** While the operator refuses trades, an order is refused with a time to wait, and the desk has the log bar its id. The log gave every barred id the outcome `Cancelled`, so only the folder knew the true reason.
A kill before the save loses that reason, and so does the test's last step, which puts an older copy of the folder back. The rerun then said `cancelled`, with no `retry_after_ms`. A script would drop an order that it should have tried again.
The test passed whenever the operator happened to accept trades during that step.

**Wrong guesses.** The failure came just after the desk's repeats slowed from 250 ms to a second, and after it began to wait for a search after a break. The scripted tests need neither a repeat nor a break.

**Fix.** A desk that gives an order up for a cause that passes sends `Abandon`, and the log remembers that id as `Unavailable`. A folder with no record then answers `refused_earlier` with a time to wait.

A start also said `cancelled` of an order that an earlier start had been placing. That is an order under a permit, or one that was killed between a row without fees and the row that was to pay them. Both now get the same refusal.
An order that opens and is then turned away because the operator refuses trades now has a `retry_after_ms` too.

The test of that kill found one more wrong answer. A rerun said that an order rested because the killed run had saved its row, although the exchange had turned it away at once. Such a rerun now waits for the log's word.

**Dropped.**

| Option | Why not |
|---|---|
| Sync the reason before sending the bar | It does not help a copy or another device, and a slow disk would delay the bar of a late order |
| Bar nothing, and call the outcome `failed` | The manual promises that such an order is `refused`, and that no folder can place it later |
| Put the whole reason in the log | The operator would learn when a trader lacks funds |
| Give every `Bar` the new outcome | A call that a cancel of all orders stopped is barred too, and must not invite another try |

**A lasting refusal.** One whose record was lost also read as `cancelled`. From format level 2, a `Bar` has the outcome `Unfillable`, and such a folder answers `refused_earlier` with no time to wait.
That cause was chosen because wallets of 0.5.0 can decode it, and treat it as before. The log learns nothing new, as it always saw whether a request was a bar or a cancel.
A call that a cancel of all has stopped is barred too, so another folder also says `refused_earlier` of it.

The same mistake made `orders ID` show any refused order with the cause `cancelled`. It now has the cause `refused`, at either level.

**Tests.** Those in `order-sim`'s `giving_up.rs`, and `m24_a_bar_has_an_outcome_of_its_own_only_from_the_second_level`.
