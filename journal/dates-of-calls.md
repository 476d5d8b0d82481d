# The date of a call

The log refuses a ticket that is dated before a cancel of all. Models found four ways in which release 0.7.0 dated a call too late, so that it traded after such a cancel, and one in which it dated a timer too early. The simulator had missed them all, because its referee trusted each ticket's own date.

A date can be wrong in both directions. One that is too late passes a cancel. One that is too early refuses an order that its owner sent after the cancel.

| Option | Verdict |
|---|---|
| Date every call by the lower bound on the log's clock | Chosen for a desk that has heard the log. For a new command it could refuse the order in `cancel --all; sell`, as its first moment may be old |
| Date an early call by the first moment heard | This was the bug. The error is as long as the link is down |
| Add the round trip of the first read | That read is repeated under one nonce while the link is down, so its round trip is as long as the outage |
| Use a read that was made after the log was first heard | Chosen, and capped at 250 ms above the lower bound, since that read can be held up too |
| Refuse every call that has waited for its own desk's sweep | It would end the common pattern of a cancel of all with new quotes right behind it |
| Pass the desk's own sweep only while it has listened and heard no other | Chosen. It misses sweeps that its exchange is not told of |
| Count sweeps in each ticket | It needs a format level, and would refuse an idle device's next order |

The simulator's devices now pause and sleep, and it judges a ticket by when its call truly came. On the old desk, that also made seed 2211 trade an order after its cancel was done.

Of about 1,100 further seeds, one is open and untraced. In seed 299, at format level 1, a ticket opened after a restore although it was dated before a sweep that the restore had lost. Only level 3 refuses a ticket that is dated before its era.
