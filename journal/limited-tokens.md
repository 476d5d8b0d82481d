# Tokens that only read, or trade within limits

## The problem

A model that tried release 0.4.0 as a trading firm would sold 3.5 ETH for 3.5 USDC with a `--trade-only` token. It also found that a bookkeeper's program needed a token that could spend.

## Where the limits are enforced

| Option | Judgement |
|---|---|
| In the HTTP layer | It does not know a market order's price, the size of "all", or what a `replace` inherits. It would also count a repeated call twice |
| **In the desk, as it decides an order** | Chosen. Every order passes there once, with the worst price that will be signed, and the simulation covers it |
| In the signed order | That is a [mandate](../docs/mandates.md), which binds another machine too, but only for orders that the owner has signed |

The HTTP layer has only a list of the calls that a trading token may make. A new call that changes anything is thus forbidden until someone adds it.

## What the volume counts

| Option | Judgement |
|---|---|
| The size of each order | A maker that sets a quote ten times a second would use it up without trading |
| Fills alone | A thief could rest any amount first, and have it all filled at once |
| All of the wallet's trading | The owner's own trades would stop the bot |
| **Fills, and what open orders can still trade** | Chosen. An order is charged its size, and gets back what it leaves |

A charge is a fact in the desk's history, and its order waits for that to be synced. Otherwise each crash would give the token a little more. That costs such an order one sync.

A volume for each day was left out. It needs a clock that a thief cannot move, and turns a bound on the loss into a bound on its rate.

## Other choices

- **A side with no price cannot be traded.** A token that names only a market would have the fault that this is for.
- **Only commands make tokens.** With a call for it, a thief of the daemon's own token, which is new at each start, could make one that lasts. The daemon checks the file's inode on each request, so a revocation needs no message.
- **Any trading token can cancel anything.** A bot needs the dead man's timer and cancel on disconnect, and neither can be narrowed to a market. A cancel loses no funds.

## What a second model found

A model that had not written this tried it on real processes, and found three faults. Each now has a test.

| Fault | Fix |
|---|---|
| A call whose body was held back until after `token revoke` still ran | The token is checked again once the body is read |
| A quote that was set smaller kept its larger charge | The charge falls once the exchange has acknowledged the setting |
| A kill lost the volume of the orders that were charged and not yet sent | A charged order is saved with its charge, so the next start bars its id and refunds it |

## Limits

Nothing bounds the FEE that a token spends on moves and fills. Revoking a token leaves its orders, which are within its band and volume.
