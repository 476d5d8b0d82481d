# A daemon that wakes from a pause fires its timer early

A model found it on real processes, in 0.7.0.

**How it showed.** `/cancel-after` with 8 s cancelled all orders after 2 to 3 s, and orders with right dates failed as `clock_ahead`.

**Cause.** The desk dated each signed moment by when it read it, so a backlog set its estimate of the log's clock back.

**Fix.** The estimate is the best lower bound so far, less the log's 1% of slew. A reply to the desk's own request caps it, and the desk asks for one whenever a moment is over a second older than expected.

**What failed at first.** The better clock made `a_quote_stays_on_the_book_while_it_is_signed_anew_however_far_its_maker_is` fail. At a round trip of just over a second, the desk sent a ticket again 3 ms before its refusal came, and that copy then contested the next ticket's id, again and again. The old clock had hidden this by making the copy late. The next ticket now waits until the copy is 50 ms old.

**Test.** `tests/repro/woken_daemon_dates_calls_early.py`. The simulator has `a_desk_that_reads_old_news_sets_no_timer_early`.
