# Cancel on disconnect as a lease

## The problem

In 0.3.0 it was one flag for each trader, which messages turned on and off. Scripts that used it as a maker would showed five ways for it
to be off while the bot thought it on:

1. A second daemon on the phrase sent `false` as it connected. The first one's bot then died, and its orders sold 2 ETH.
2. A feed that reconnected within 1 ms raced its predecessor's `false`, and lost in 5 of 6 tries.
3. An order that was waiting for the wallet when the bot died rested afterwards.
4. After 15 s with the exchange down, the daemon came back within the new leader's grace, and the old price filled.
5. A frozen daemon kept its quote for 61 s, as its connection stayed open.

All five have one cause. The safe state needed a message to arrive, and silence kept the unsafe one.

## The options

These were reasoned, and only the last was built.

| Option | Judgement |
|---|---|
| Count feeds under one lock, and keep the flag for each stream | Fixes 1 and 2 only |
| Give every order a short lifetime, and requote | Costs a signature every few seconds for each order, and loses its place |
| Use the dead man's timer | It is for the whole trader, and an order that arrives after it has fired rests |
| **A lease that each order names** | Silence ends it, and the exchange rejects whatever names it afterwards |

## Choices

- **The exchange picks the id.** With the client's own id, a delayed copy of `Open` could bring a lapsed lease back for its delayed orders.
- **A renewal names a deadline on the exchange's clock.** My first design added four seconds on arrival. A renewal that sat in a queue for
  three would then have kept a dead bot for seven. Counting from the opening fails too, as clocks drift by seconds a day. So the client counts
  from the clock in the last answer.
- **Four seconds**, renewed twice a second. The promise is five, and a failover takes under one. Any less gives up margin on a busy machine.
- **Time is the engine's**, which passes through an outage. A new leader whose clock is behind hides the outage, so a step back of over
  250 ms ends every lease. One that is behind by less than the outage still shortens it by that much. The daemon then stops renewing, as
  it keeps its own deadline, which leaves at most four more seconds.
- **The lease goes in the request's envelope**, beside its tag. In `Conditions` it would have changed the log's format and every client's.
- **The daemon's deadline is the bot's last pong.** A hung bot's socket takes data for minutes, so writes prove nothing.

## Calls that the daemon has not sent yet

The exchange cannot reject what the daemon sends later with no lease. So each call keeps the time at which it arrived, and asks the
switches just before it is sent, under the lock that a switch takes. That replaced the counter of "cancel all"s.

The hard case is a call that a bot wrote as it died, and that the daemon reads after the feed's end. Refusing all calls until the next feed
is simplest, but breaks a program that closes such a feed and goes on without one. Instead a connection that was open at the lapse is
refused, and any other call in the next second waits 100 ms, in which a dead caller's connection closes and drops it. After the daemon
itself was frozen, the calls of its first 250 ms count as the old session's.

## Cancels

A cancel waited for the directory's lock, the ledger and up to 64 commands. It now has a first step that needs none of them. The key to
sign in with depends on the chain, so the exchange names that in its greeting. Its word is enough, since a sign-in now covers the TLS
connection's exporter value and is useless elsewhere. A false exchange can still learn the trader's public key at another one.

Signing the server's certificate was the other way to bind it. That fails for connections that opened before a renewal. Putting the
exchange's id in its certificate needs new certificates on every old cluster.

At the exchange a request can be marked `ahead`. A second stream for cancels would have needed no change on the wire, but gets every
event twice and still waits in the leader's queue. `CancelAll` can overtake an order on its way, so the daemon also cancels each id that it
has sent, which bars it.

The daemon's answer to a cancel now takes the fills from the exchange's report, unchecked. Waiting for the wallet took 1.9 s behind 50 orders.

## A repeat that cancelled a newer quote

The repeat of a timed-out call looked at the book as it was by then. Now whoever takes a name next first finds out what became of its
unanswered change, and saves that. The repeat only reads the result.
