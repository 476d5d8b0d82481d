# A stop ends partly filled, with fees to spare

A model found it on real processes, in 0.5.0.

**How it showed.** A stop for 1 ETH met ten small bids. It sold 0.2 ETH and ended, while its running daemon had 22 fees left.

**Cause, inferred.** A stop gets at most an eighth of the wallet's FEE. The desk signs an order again only while its placing call waits.

**Fix.** The daemon that placed a stop signs its rest again. The new ticket is as of the old row's end, so any sweep since then stops it.

**What is left.** A stop whose program has stopped since has only the fees on its note, since a signature can spend no other. Any share short of the whole leaves this bug,
and the whole would leave no FEE for any other order, hard cancel or withdrawal while the stop waits. An owner who wants more can say so with `--fills`, which `a_stop_holds_the_fees_for_all_the_fills_that_it_names` shows.
`a_stop_whose_program_has_stopped_fills_while_its_wallet_has_fees` is expected to fail.

**Decision.** The stop does what it was signed for and reports why it ended, so this is no wrong answer. The manual now states the rule, and the issue is listed with the needless stops.
It is no limit either, as other circuits could let orders share a note of fees.

**After 0.7.0.** A model found that only the start which had placed a stop went on with it. Now any running desk of the phrase does, a second after the row's end, and so does a start within ten seconds of a crash between two rows. With no program running, the bug stays.
A default of 2,048 fills would narrow it, but each stop would then hold an eighth of a common wallet's FEE, and 30 stops would leave 2% of it. The simulator has `any_running_desk_of_the_phrase_signs_for_the_rest` and `a_crash_at_any_time_leaves_the_rest_to_the_next_start`.

**Test.** `tests/repro/stop_runs_out_of_fees.py`. The simulator has `a_stop_that_runs_out_of_fees_goes_on_unless_a_sweep_has_come_between_its_rows`.
