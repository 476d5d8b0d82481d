# The trading page

A model that tried release 0.4.0 as a retail trader found only a terminal, and ranked that as the gap that turns most users away.
The choices below were reasoned, and only the chosen options were built.

## Where the page runs

| Option | For | Against |
|---|---|---|
| The wallet's daemon serves it (chosen) | Keys stay in the one program. The page is one more client of the API | The trader must run `veil` |
| A gateway serves it, with a wallet in WebAssembly | Nothing to install | The operator would supply the code that holds the keys, and so could take funds |

It is plain modules, served as written, so a build of `veil` needs no Node.js. TypeScript checks them through their comments.
Both pages moved to `web`, where they share one set of tools, a theme and the code that builds elements from text.

The committed types are generated from the OpenAPI document. The browser test generates them again from a running wallet, and checks the page against those.
Comparing the two files was dropped, as every new field of the API would then fail a test that it cannot affect.

## The token

A cookie was dropped. Cookies ignore ports, so every other server on the machine would be sent it.
The token comes in the address's fragment, and stays in the tab's storage. A browser cannot set `Authorization` on a WebSocket, so the feed also takes the token as a protocol.
A parameter in the feed's address was dropped because addresses get logged. A code that works once was dropped because a second tab could not be opened.

## Sending once

Disabling a button while its call runs is not enough. A cancel takes about 10 ms, so it is done between the halves of a double click, and the next row's button is then under the pointer.
So the page ignores every second click on a button, and empties a form as it sends.

A call is saved with its request id before it is sent, under the wallet's account, as another wallet may be served at the same address later.
Repeating it for ever was dropped: a market order that never arrived would be carried out when the page is next opened, perhaps days later. After 30 s the owner decides.

## Staying live

The page does not work orders or balances out from the feed. A message only makes it read that part again, at most every 400 ms, so the wallet stays the one owner of those facts.
A browser does not show a page the pings of a WebSocket, so a hung daemon looks like a quiet market. The page therefore asks for the markets once a second, which it needs anyway to find new ones.

The chart has only what this browser has sampled. A record in the daemon would fill it at the first visit, and is the next step if traders miss that. A record at the exchange would be new public data.
