# View keys and mandates

**The problem.** An accountant needed the phrase, and so did a bot on another machine.

## View keys

Rule V10 already derived every note from a view key and one point. A `Seed` can now hold those in place of the phrase, so the scan, the desk and the history are the same code for a viewer. Its keys sign with only their public offset, which nobody accepts.
A second kind of scanner was weighed and dropped, as the two would drift apart.

Three things in a history came from the seed itself.

| What | Options | Chosen |
|---|---|---|
| The moment in a salt | Give viewers only the batch's time, up to 12 blocks early. Or mask it under a seed that follows from the view key | The second, from the fifth rules on, so that a leg's height says which mask it has |
| The fresh account of a withdrawal | Derive Ed25519 keys by addition, which needs signing with raw scalars. Or mark the salt, which is full. Or use the slot that a withdrawal names and does not need | The slot. Accounts from before the fifth rules are listed in the key |
| Notes with Ed25519 keys, and all that came of them | Show the rest with a warning. Or refuse | Refuse, as the rest would look like the whole |

A viewer sees no open orders. The sequencers list them only for the trader's key, which can also cancel them.

## Mandates

A key that may sign any price can pay, by selling to an accomplice. So the bot gets no note's key. The owner opens a quote at its worst price, and the bot only states it.

| Option | Why not, or why |
|---|---|
| A delegate's key in the ticket | It adds 32 bytes to every row and every logged order, for a thing that only the exchange checks |
| The owner's daemon over TLS, with a limited token | The phrase must stay online, and the limit is only the daemon's word |
| **A certificate that the delegate shows when it signs in** | The log and the book do not change. The circuit enforces the limit |

The design also let a delegate cancel. The log takes cancels only from the trader's key, and a size of zero does as much for the bot, so that was left out.
The owner's desk treats the order as another device's quote, and never signs it anew. That keeps its id, and so the mandate, but locks what it has received until it ends.
