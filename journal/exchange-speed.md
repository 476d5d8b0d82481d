# The first throughput runs of the exchange that only matches

A model made these runs. The new exchange had never been offered more than a test's traffic. The aims were 200,000 changes a second over 1,500 markets, a million resting
orders, 40,000 clients that reconnect at once, and 90% of its capacity at four times that.

## Method

Desks cost more than the exchange, so `veil load` cannot find its limits. `benches/exchange.sh` drives one real member and three real sequencers with orders that are signed ahead.
They are immediate and meet nothing, so each is opened and closed in the log with no proof. **So these are orders, not fills.** Every stream watches all prices.

Unless a table says otherwise, each figure is one run of 3 to 8 s, on 18 threads of a Zen 5 machine that was compiling meanwhile. Trust CPU times more than waits.

## What each change gave

| Change | Test | Before | After |
|---|---|---|---|
| A listing says whether its order is confirmed, a crossing is ruled out by price, and a market at rest is not matched | The matcher's µs a `Set`, at 200,000 a second | 3.4, 3.2 | 2.2, 2.3, with the next row |
| One buffer for a message's encodings, and one lock for an outbox | The network threads' µs a `Set`, ten to a message | 6.9, 6.7 | 6.2, 6.0 |
| A set of the orders that a new leader must visit | Taking over a million rows, in the book's `timing` example | 36 ms | 7.5 ms |
| Lone orders of many streams share the vector lanes | Workers' µs an order, at 15,000 a second from 1,000 streams | 105 | 36 |
| One patience for all streams, which also counts what waits | p50 of a decline in the first second, at about four times the capacity | 1,048 ms | 104 ms |
| X25519, handshakes in turn, and a ration of news | p50 of a `Set` while 10,000 clients connect, or 14,000 after | 5,700 ms, and most never answered | 32 to 246 ms, and all answered |
| A member resumes at another sequencer | Not timed | An image of every row, and a new book | The entries that it missed |

## Where it ended

The sequencers had by then stopped bunching their entries, which raised the capacity from about 50,000 orders a second to 70,000.

| Offered a second | Carried | Declined, with the log's signature | Rejected, without | A cancel's p50 |
|---|---|---|---|---|
| 150,000 orders | 60,000 to 64,000 | 80,000 to 85,000, p50 78 ms, p99 192 to 256 | 600 to 9,800 | 34 ms |
| 280,000 orders, when a flood waited 50 ms | 48,000 to 52,000 | 97,000 to 112,000, p99 112 to 143 ms | 116,000 to 135,000 | 41 to 48 ms |
| 280,000 orders, now that it waits 20 ms | 53,000 to 61,000 | 111,000 to 124,000, p99 97 to 105 ms | 95,000 to 116,000 | 37 to 43 ms |

So it carries 76 to 87% at four times its capacity, and not 90%. The next second's p50 was back at 5 ms. It also carried 600,000 `Set`s a second, with a p99 under 19 ms.
A crowd of 6,000 had signed in after 3.4 s, at p99, and a `Set`'s p99 was up to 463 ms meanwhile.

## What we had wrong

- **We expected the book to limit changes to quotes.** It carried 200,000 a second in the first run. Two thirds of the time is in the network threads, spread over system calls,
  wake-ups and the prices that each stream watches. No function there has over 5%.
- **Half of a reconnecting crowd's time was P-384.** No certificate has such a key. The TLS library's provider lists that group first, so every client offered it.
  Each end paid over a millisecond for every connection to any node.
- **Each stream had its own patience.** A thousand traders with one order each never made a line stand, so all of them would have waited a second for as long as the overload lasted.
- A first run showed 70 ms at 20,000 orders a second. The provers were still proving the run's deposits, and the sequencers' workers give way to those.

## What failed

**Less credit, to make cancels quicker.** In an overload a cancel waits about 50 ms behind the 2,048 orders in flight. But declines fill whatever room the orders leave:

| Orders in flight | Carried a second, of 180,000 | Declined | A cancel's p50 |
|---|---|---|---|
| 2,048 | 39,000 to 44,000 | 73,000 to 89,000 | 47 to 58 ms |
| 1,024 | 25,000 to 31,000 | 104,000 to 113,000 | 37 to 43 ms |
| 512 | 12,000 to 15,000 | 93,000 to 123,000 | 35 to 49 ms |

The rest got a rejection that the log has not signed, after which a wallet tries again until its deadline. So a decline costs the sequencers' leader about 40% of an order.

## Rooflines

| Work | Floor, µs | Measured, µs |
|---|---|---|
| An order, in a full turn of 64 | 25: its signature, as the workers check it in an overload | 69 at 30,000 a second from 20 streams, and 160 from 1,000 |
| A `Set` | About 2: a tenth of two system calls with TLS, and a move in a tree | 8.4 |

Neither is within twice its floor. The gap is the cost of each message, so it shrinks as the load rises and messages fill.

## Left open

- A stream cannot name the markets that it watches. The ration keeps a crowd from stopping trading, but makes its prices old. So a stream is told of it, and a market order then asks for its price.
  Asking always would have cost every such order a round trip.
- A rejection cannot fail a call. Only the log can say that an order will never open, and an exchange could lie.
- The machine allowed a process 20,000 descriptors, and one address has the memory for about 6,700 streams. So 40,000 clients were not tried. Each took about 130 KB.
- Timers need no funds and can use up the room for marks, and nothing limits the rate of a dishonest exchange's useless commands.
