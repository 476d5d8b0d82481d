# The exchange

Its disk, least fills, late checks and the pause after a refusal have since been [replaced](replicated-exchange.md).
[Requotes](requotes.md) has its later speed.

Unless a row says otherwise, figures are from a 32-core machine at a load average of 70 to 120, where a thread waited for a
core two to ten times as long as it ran. A sync of 30 KB took 4 ms at the median and 10 ms at p99.
Options without a figure were ruled out on paper.

## One order, many fills in flight

A fill spends the note that the fill before it made. Waiting for each receipt would hold an order, and
so the best price of a market, to one fill a round trip: an estimated 50 to 100 a second. So matches
build on unanswered ones, and a refusal has to undo those too.

Undoing at once is unsafe. The same link, filled again for the same amount, makes the same successor,
and a doomed match that is still on its way could then land. So after a refusal the engine makes no
match until everything in flight is answered. Then it lets every order that crosses arrive again, in
its first order. The same step serves after a pause of the operator. It stops all markets, not one,
which is simpler and costs a round trip for each note that is spent under a matched order.

A unit test found the one mistake here. A maker that the refused match had used up was not put back
first, so it became the taker, and traded at the later order's price.

## Checking links late

Checking 32 links costs about 1.3 ms, so 10,000 placements a second would take 13 cores. Only the first
link is checked on arrival. Leaving the others to the gateway would let a free bad signature stall
matching for the second that the sequencer parks its descendants, so the engine checks each link before
it uses it. The engine's thread was a quarter busy at 1,000 fills a second, with 4,000 requests a second
beside them. That thread is the first limit, and moving this check off it is the next thing to try.

Each placement's note is looked up at a gateway, in batches. A cache would save that call for a maker
who requotes, but would let a spent note back onto the book for free.

## Least fills

With 32 links that each need a 32nd of the size, `buy 0.01` cannot trade with `sell 1`. With no least
fill, dust can use a chain up while its owner is away. So half of the links take any size, and the other
half can finish the order by themselves. The wallet signs up to 256.

## Rounding

Two orders at one price, whose total has a fraction of a unit, have no whole value that both exact
limits allow.

| Option | Why not |
|---|---|
| Ticks and lots for each market | Needs a list of markets, and refuses `1.2345678 ETH` at `2345.67` |
| Trade whole lots only | Two equal orders do not fill each other |
| Slack in the signed price for each fill | The exchange could take it on every fill |
| **Sign the size and the rounded total** | Chosen. It gives up less than one unit on the whole order |

## The disk

The log holds the engine's commands, not its state, so that a restart makes the very same actions. A
snapshot is made by a second engine that replays the files, so the live one never stops or is copied.
Receipts are passed on before they are synced, since the operator would give them again. That saves one
sync in a fill's path; the machine was too noisy to show it.

## The benchmark

| Run, asking for 20,000 requests and 1,000 fills a second | Requests a second | Order to receipt, p50 / p99 |
|---|---|---|
| 2,000 quoting notes, each used 5 times a second; 10 s | 14,435 | 281 / 1,252 ms |
| The same, with a stream's checks bounded only by its window, and receipts before the sync | 14,415 | 243 / 546 ms |
| 10,000 notes, each used once a second, on as many streams; 10 s, load 70 | 19,995 | 30 / 92 ms |
| The same for 30 s, load 78 to 113 | 13,206 | 5,394 ms / endless |
| The same for 30 s with all data in memory, load 94 to 109 | 18,538 | 351 / 3,084 ms |
| Signature checks on at most half the cores; 30 s, 16 to 44 runnable threads | 19,999 | 7.4 / 21.7 ms |
| The same on a default cluster, 91 to 158 runnable threads | 19,185 | 167 / 2,023 ms |

The first guess, that 64 checks in flight for each stream were the limit, was wrong. A quoting note waits
for its answer before its next request, so once answers took 100 ms the benchmark itself fell behind.
The runs differ in the machine's load as well, so they do not show how much the change gave.

Per-thread scheduler counters then showed the exchange with 545 threads, one for each waiting check,
and the engine's thread running 0.5 s and waiting 1.8 s in every 2.5 s. With the checks bounded it has
about 100 threads. The machine went quiet just then, so the good run owes an unknown part to that. It
includes two snapshots. The last row shows that an oversubscribed machine still starves the engine.

With the sequencer's leader killed in the middle of a 12-second run, at 4,000 requests and 1,000 fills a
second, no request failed and the longest wait for a receipt was 862 ms.
