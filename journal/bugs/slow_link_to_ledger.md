# Admission did not count the link to the ledger

A model found it by reading. The time to post came from the size of a block alone, so a burst could be admitted that a slow link would take hours to carry.

**Fix.** The poster times its rounds, and admission goes by the slower of the link and the blocks. With nothing to post, it asks the ledger about 2,048 pieces every 5 s. So a slow link is known
before a burst, and a mended one reopens trading. The best of three timings counts, since a ledger's failover also makes a round slow.

The link from the sequencers had a like gap. A batch's own download and building were left out of its time, and take 38 s at 0.5 Mbit/s. They now count.

**Tests.** `what_is_admitted_fits_through_the_link_to_the_ledger` in `veil-settlement`, and `tests/repro/slow_link_to_ledger.py`.

**Cost.** 13 KB a second from an idle poster. The round trip counts as time on the link, so a distant ledger admits a smaller first burst, until large rounds have been timed.

**What remains.** Only the builder that posts measures its link, and a slow one gives way only once a round takes three blocks. A link from the sequencers is known only once batches have crossed it.
Receipts that are already given can be late if the link then slows: `no_receipt_is_late_when_the_link_to_the_ledger_slows_to_a_third` is expected to fail.

## A link that lets short bursts through

A shaper that lets a burst of 64 KiB through at full speed passed every probe. The quickest of the last three rounds counted, so while the poster had time to probe, slow posts were not believed either.

**Fix.** Rounds of 256 KiB or more also have timings of their own. Those count if the best of three is under 2 MB a second, and four times slower than the best of the last three rounds of any size.
An idle poster then probes with 1 MiB, so a link that has recovered reopens.

**Cost.** While a link counts as shaped, a new post can wait behind one such probe.

**What remains.** A shaper is known only after three long rounds, so the first burst can still be late. One that lets 1 MiB through passes the long probe too.

**Test.** `a_link_that_lets_only_short_bursts_through_quickly_counts_as_slow`.
