# One account of each client's bytes

## The problem

Release 0.3.0 bounded unread answers in three places, each in its own unit, and requests nowhere. On one connection with no
certificate, 990 calls that each stopped one byte short of a 2 MB message grew a ledger replica and a gateway by 2.0 GB each.
HTTP/2's window did not help, because it opens again as the decoder takes the bytes. An exchange bounded its queued answers only
for each stream, so 6 MB of requests on 48 streams held 344 MB.

## Options

Only the last was built. The choice was made by reasoning.

| Option | Why not, or why |
|---|---|
| Fewer calls on a connection | An address may hold 1,024 connections, and honest wallets make many small calls at once |
| A deadline for each message | A slow link needs 32 s for 2 MB, and 32 s is long enough to fill a node |
| Count the bytes as they arrive, until the message is whole | The decoder makes room for the whole message at its first five bytes, and keeps that room until the call ends |
| One count for requests and answers together | A client over its share has its answers paused. Its open requests would then wait for answers that wait for them |
| Count each call for the longest message that it has announced, apart from the answers | It matches what the decoder holds, and refuses before any of the message is read |

The rule for shares is the one that answers already had: an eighth of what is left of 512 MiB, and never under 256 KiB. A service
that queues answers counts them in the same account, so the gateway's own count, with its five constants, is gone.

## What is left

Callers from some sixty addresses can together bring every share down to 256 KiB. Small calls still work then, and larger messages
are refused until the hoarders leave. The rule [has changed since](bugs/known-27-shrunken-shares.md).
