# A key for each exchange

**This is a design, and none of it is built.** `false_exchange_learns_key.py` still fails.

## The problem

Every ticket, request and sign-in has the trader's one key, so two exchanges that compare their traders can link them. [Sealed orders](sealed-orders.md) took away the links through notes, and this one is left.

## Why separate keys are not enough

A desk could simply derive a key for each exchange, and be several traders to the log. But the table keeps three promises for a key, and each would then hold only within one exchange.

| Promise | What would break it |
|---|---|
| At most one order trades under an id | A rerun after the market's home has moved goes to another exchange, whose key has never seen the id. It trades again |
| A cancel of all, and a timer, cover every exchange | They become one request for each key, and miss an exchange that the folder's directory does not list yet |
| A restored folder finds every order | It must know every exchange that there has ever been, and read each id under each key |

The first is a double trade, and no desk can prevent it without a claim on the id under a common key. That costs every order a second pass through the log.

## The design

The table goes on knowing the trader by one key, and each exchange knows it by an *alias*: a key that follows from the seed, the chain and the exchange.

1. The ticket has the alias. The seal adds the trader's key, and that key's signature on the alias and the exchange. The sequencers check it once, and keep the result beside the agreed key.
2. A row has both. The table indexes ids, sweeps, timers, bars and allowances by the trader's key, as today. An exchange names a row by its alias and id, so the rows need a second index.
3. Events for an exchange have the alias, and those for a gateway have the key. A row that ends through a gateway then needs two leaves in the entry's tree, one for each.
4. A request through an exchange is signed by the alias, and carries the same sealed proof. A cancel that is repeated through every exchange shows each the same ids, so its ids must be masked for each exchange too. So must a ticket's id, guard and request tag.
5. The leader shows an exchange the cancels and sweeps that come through gateways. Those have the trader's key and signature, so it must show them in the alias's name under its own signature. The event `Timer` goes to each exchange where the trader has a row, under that alias.
6. Rule M16 compares the keys, and a book compares aliases, which agree within one exchange.

The desk's reads, lists, cancels of all, timers and restores go through gateways under the one key, so they stay as complete as they are.

## Why it was not built with the seals

It changes the snapshot's rows, the stored ids, every answer and the way of requests through exchanges. The second index also costs the core thread, which is the sequencers' hard limit.

It would not be enough either. Two exchanges also see the wallet's address, the moment at which it signs in to both, and the same sweep at the same time. A wallet would have to connect only to the exchanges that it trades on, each through its own proxy.
Until then, a trader who fears such a link needs a wallet for each exchange.
