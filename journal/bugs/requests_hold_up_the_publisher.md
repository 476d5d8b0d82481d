# A flood of requests holds up every exchange's verdicts

On separate machines, a cold start at 10,000 trades a second fell to about 5,000 fills a second, and stayed there. At first the leader's host took 2 to 4 of its cores, but the rate did not recover when that ended.
Exchanges' commands waited a mean of 250 to 600 ms for the leader. Plain swaps went through the same workers, core and log in about 45 ms, so the queue was in a part that only orders use.

**The cause** was found by a model that read the code beside those metrics, and was not reproduced on one machine. The publisher began 64 posts at a time, and could finish none while a worker wrote the first entry among them.
Each request through a gateway brings two posts, for its start and its end. A worker's turn took 5 to 8 ms, so the publisher passed about 10,000 posts a second however many cores were idle.
Desks repeat a request that is slow, which kept its queue long.

**The fix.** Only entries that are with the workers count towards the 64. The test `calls_that_come_and_go_keep_no_entry_from_the_workers` checks that count, and not the whole overload.

The exchanges' windows did not keep that queue short. An exchange takes a listing's time for the log's round trip, and a listing waits in the publisher too. So a queue there still widens the windows.
