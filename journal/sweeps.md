# A cancel of all orders is a fence

`CancelAll` and a dead man's timer used to end only what rested at that moment. An order that was waiting for its look-up, a request that
was sent again after a change of leader, and the rest of a quote that the daemon was putting back all came to rest afterwards.

The engine now numbers each such *sweep*, for each trader and market, and the leader tells the trader's streams the number. A placement or
renewal carries the number that its sender knew when it decided on it, and is rejected if its market has had a later sweep. The daemon takes
the number when a call arrives, and keeps it for every refill of that call's quotes. A command takes it when it signs in.

| Option | Why not |
|---|---|
| The exchange stamps each request as it arrives | It misses delays on the network, resends and refills. It would also reject an order that one stream sent straight after its own cancel |
| Send orders under the timer, as under a lease | It covers one directory's timer, and no other device's cancel |
| Make a refill a renewal, and have a cancel bar renewals | It covers refills only, and old logs would replay differently |
| One counter for all traders | It tells each trader how often others cancel. A number comes from the engine's clock instead |

A client of the raw stream has to ask for the fence, because only it knows when it decided on an order. The price is that an order which is sent
within a round trip of another device's cancel is refused, though it came just after.
