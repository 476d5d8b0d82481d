# With no builder, the web page said that no receipt was overdue

Found by a model, testing the released code on real processes.

**How it showed.** With both builders stopped for 50 blocks, the page gave an all-clear while its own look-up said "Overdue". Five smaller faults showed with it. The reason was the raw code `no_builder`. Hung builders were blamed on the sequencers. A stopped prover was no longer named once the builders restarted. The sixth latest late batch read as on time. And the page did not say which member a leaderless exchange waited for.

**Cause.** A sequencer answered with an empty overview when no builder did, and the page took that for fact. The page also dropped a sequencer's status when its overview was slow, knew provers only from the present builder, and took a batch for on time unless it was among five named ones.

**Fix.** A missing overview is an error, and the page shows it as unknown. The status no longer waits for it. The gateway remembers the provers that its page has shown for an hour. A batch older than those named is not called on time, and the exchange's warning names the members to start.

**Tests.** `the_page_has_words_for_every_cause_of_unavailability`, `a_prover_that_a_new_builder_never_met_is_down_for_an_hour`, and "what no builder has told" in `crates/explorer/browser/page.test.js`.

**Cost.** `/api/state` leaves out `batches`, `provers` and the other fields of a builder while none answers. A prover that stopped before anyone opened the page is still unknown to it after the builders restart.
