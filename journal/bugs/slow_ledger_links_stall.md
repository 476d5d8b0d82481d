# With slow links on every ledger replica, receipts settle late

A model that did not write the code found it on real processes. Each of three replicas could send 0.5 Mbit/s in all. Two batches of 840 KB need about 30 s of that, but after 300 s none or only one was final.

**Cause.** It is from logs and reading, and was not isolated. The leader's lease lapses while it sends a post, and the write is answered as unknown though it stays in the log. The builder sent it again, and then through the followers, which filled their own links with it.
Each copy was logged whole, and cost the lease again.

**Partly fixed.** Before it sends a large write again, a client asks whether the ledger has it. It goes through followers only if some replica could not be reached.

**Test.** `a_write_that_a_replica_fails_takes_no_detour_and_a_large_one_is_not_sent_again_blindly` in `veil-api`.

**Cost.** One more small call for each retry of a write of over 2 KiB.

**Open.** We ran the finder's case once with each of two buffers, on a very busy machine.

| Each link's buffer | Before | After |
|---|---|---|
| 7.5 KB | 1,995 of 3,586 receipts final after 300 s | All in time, but only after 194 s |
| 30 KB | None | 1,995, and a leader still began 33 times |

**What failed.** Having the ledger answer a post that it already holds, without logging it, did not help by itself.

A buffer of 30 KB holds 480 ms, which is more than a lease. Only the log is paced, so any large answer to a reader fills it. The next step is to pace those too. The case takes five minutes and depends on chance, so CI does not have it.

`tests/repro/slow_ledger_links_stall.py` shows the readers' part alone, and is expected to fail. With three auditors at each replica and nothing to post, the ledger made 11 to 13 of 30 blocks. With none it kept up.
