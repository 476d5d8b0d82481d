# `/cancel-after` was done for a timer that had already fired

Found by a model, with the check of the promises.

**How it showed.** A bot set a timer of 4 s while the sequencers had no majority for longer than that. The call was then done, the bot set a quote and died, and the quote went on filling.

**Cause.** The deadline counts from the call's arrival, so the log fired the timer as soon as it had set it.

**Fix.** If the timer has run out by the log's reply and its call still waits, the desk sets it again before it answers. The first timer still ends the earlier orders.

**Dropped.** The desk could also renew a timer that has little time left. A dead bot's orders would then outlast the time that it asked for. So the manual tells a bot to call again after a slow answer.

**Test.** `a_timer_that_runs_out_while_its_call_waits_fires_and_then_covers_the_next_order`.
