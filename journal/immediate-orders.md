# Immediate orders without the wallet

**This was taken out again before any release**, with `/orders/batch` and the trimming of quotes. Testing found six ways in which they traded twice, undid a
cancel or lost a quote, among them [an interrupted order](bugs/immediate_trades_twice.md) and [a trim in a halt](bugs/trim_ends_quote.md). The daemon runs every
order as a command, and a quote's note keeps its proceeds until the quote ends.

## The problem

A hedger got 12 to 28 immediate orders a second through the daemon, and the aim was 1,000 at a p99 of 15 ms. Each was a command: it loaded the wallet, asked the ledger,
the operator and the exchange, and saved the whole state three times, one order after another. [An earlier design](replicated-exchange-speed.md#immediate-orders-through-the-daemon) stopped at three obstacles:
request ids that last for ever, notes that other commands want too, and a state file that grows with every unsettled fill.

The floor is one sync in the daemon, one commit at the exchange, and a receipt, which takes one commit of the sequencers.

## The options

These were reasoned, and only the last was built.

| Option | Judgement |
|---|---|
| Keep the wallet in memory, and batch the commands' saves | Every step of a command would need to run beside others, and a save would still grow with the wallet |
| An immediate order is a quote with a hidden name | It shares the most code. But a quote's id is forgotten after 100,000 calls, which is 100 s here, and it cannot be renewed |
| **The quoter takes the usual course, and a command takes every other** | The quoter already follows notes, records fills and obeys the switches. A command already knows how to finish a half-done order |

The quoter signs on a spare note, saves the order in a log, sends it, and answers at the last fill. A silence, a spent note, a sweep past 8 fills and every repeat go to a command
with the same id. That command *adopts* the log's entry as its own first attempt, and from there it is an ordinary rerun. So the fast path has no recovery code.

## Choices

- **The disk is synced before the order is sent.** Quotes sync beside the round trip, and rely on the exchange to know a repeat. It forgets in 100 s at peak, which is less than a reboot can take.
- **The log's files are kept, each with a list of 8-byte digests of its ids.** The daemon holds those in memory, and the command line reads them. An embedded database would bound that memory, but two
  processes have to share it, and the record of fills already grows faster.
- **No lock between the daemon and the command line.** Each writes its own record of an id and then looks for the other's, so at least one finds out.
- **The wallet takes all spare notes back for any command that moves money.** Setting them aside would have refused a withdrawal of funds that are free 5 ms later. Leaving them free would have let both spend one note.
- **Notes are split when orders queue**, eightfold and to at most 64. Giving each note a thirty-second of the funds from the start would have cost a small trader a merge for every large order.
- **Immediate orders do not use the quotes' [ladder](bounded-exits.md#quotes).** On a ladder two orders on one note have the same successor, so after a crash the wallet could not tell which had traded. An exit reads their signatures from the log.

## A wallet with 100,000 unsettled fills

- Saving a receipt searched all the others. Fills from the daemon's record now skip that.
- Loading made every spent note's key again, and catching up worked out every successor. Spent notes now stay encoded, and only the last trade of a run on one note is worked out.
- A catch-up went on until no note had a new spend, which never happens beside a busy daemon. It now ends once each line of notes has been seen unspent.
- `orders --all` fetched every page of ended orders, and read the history again for each order. It now fetches what it lists, and reads the history once.

## Funds that no quote needs

A quote's note holds its proceeds and some room. Freeing those takes a move, which ends the quote. Doing that after every fill would double a maker's fees, so it happens only when a plan falls short and
the quotes' surplus would be enough. Every quote with a surplus in a lacking asset is then cancelled and put back on a note that just fits. Picking the fewest quotes would spare some their place in the queue, but
two changes of one call would then count on the same surplus.

## A paused gateway or ledger replica

Only a command's first call asked a second node. A pause that began later held the next call until the connection timed out, after 5 s. Now every call of a wallet asks another node once its own has sent no
byte for 300 ms, and drops that question as soon as a byte comes, so a slow link fetches nothing twice. That replaced a loop in the wallet which did the same for one call.

## What was measured

```sh
benches/one-machine.sh orders 1000 10 30 --proof-cost 0s --provers 2 --prover-slots 5 --block-time 4s
```

One 32-core AMD EPYC machine ran the cluster, both daemons and the Python client. Each order met a quote and filled, and was timed from when it was due. Each row is one run, so the
differences between rows are within the noise. During the second, the machine's cores waited 65 s for their host, against 13 s in the first.

| Orders a second | Notes are split | Singly, p50 and p99 | In batches of 10 |
|---|---|---|---|
| 1,000 | To twice the queue, once that is longer than the notes | 15.5 and 287 ms | 19.1 and 29.9 ms |
| 1,000 | Eightfold, once an order waits behind four; the client's garbage collector is off | 20.3 and 117 ms | 18.6 and 76.9 ms |
| 50, for 6 s with 2 s blocks | The same | 9.1 and 12.0 ms | 15.1 and 17.7 ms |

**The rate is met, and the p99 of 15 ms is missed.** All 64,000 orders of a run filled, and the record had as many fills. The batches came second, on a wallet that had 32,000 fills already, and were no slower.
We did not trace where the time goes. A sync of the daemon's log took 0.2 ms on a like disk, so writing the log over zeros was not built. At 1,000 a second the machine was over half busy, mostly with proving we believe,
and ten orders that meet one quote take 6 ms longer than one.

| Call, in ms | A new wallet | After 64,000 fills, in the two runs |
|---|---|---|
| `/balance` | 12 | 131 and 666 |
| `/history?last=100` | 10 to 13 | 253 and 648 |
| `/orders` | 8 to 10 | 138 and 124 |
| `/orders?all=true` | 12 | 395 and 329 |
| `/fills` | Under 1 | 14 and 9 |
| `/quotes`, `/markets`, `/book` | Under 5 | Under 3 |

The calls that open the wallet still grow with its unsettled fills, since each reads and saves them all.

With `quotes 2000 10 10` in place of `orders 1000 10 30`, one run gave a p99 of 6.3 ms for prices alone and 9.7 ms when every quote was signed. Beside a taker they were 13.3 and 18.2 ms, which misses the aim of 10.
That taker now makes 40 fills a second, where [it made 9](desk.md#requotes-in-release-030).

A node was paused at a random moment of each of 14 immediate orders from the command line, on a machine with a load of about 70.

| Paused | Before | Asking each other node once |
|---|---|---|
| A gateway | Five failed after about 4 s, and the others took up to 1.5 s | None failed, and the longest took 0.9 s |
| The ledger's leader | Four took 7.2 to 7.5 s | Half took 1.2 s or less, and the longest 3.2 s |

A follower waits 2 s for a paused leader, so a question that reached it before the election was lost. The nodes are now asked twice round. The longest of 14 orders then took 2.0 s, at a load of 110
and against 0.6 s with no pause.

## The OpenAPI document

`openapi-python-client` generates a client with no warning. `schemathesis` sent 636 cases. One ambiguous order id got 504 in place of 400, two limits were wider than stated, and the document allowed zero amounts,
empty markets and empty lists. Those were mended, and a second run of 713 cases met no server error. It still lists 18 calls: a schema cannot say which tokens exist or which ids are used, a batch refuses an
unreadable part alone with status 200, and two limits may exceed 2^63.

## Wrong guesses

- A command that adopted an order first asked the exchange how it had ended. That question also bars a renewal, so a sweep stopped at 8 fills. The quoter now saves that ending itself.
- Signing on the task that had just left the queue held the next order up, as the runtime wakes it on the same thread. On a busy machine, that version managed about 680 a second.
- The benchmark's maker set two quotes of 2,048 links in one call, and found that the exchange refuses a request that long. The quoter now divides it.
