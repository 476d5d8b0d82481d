# Slow is not dead

## Problem

With 0.2.0, receipts stopped for good on a link of 1.4 Mbit/s between sequencers once a backlog had formed, and `restore` and
`audit` failed at 0.5 to 1 Mbit/s. HTTP/2's ping waited behind the data, the connection was closed for want of a reply, and the next one
sent the same data from its start. The fault tests passed only because their throttle ended early, and because the checks on
bursts skipped any burst that met a second fault.

## The transport

| Option | Verdict |
|---|---|
| Smaller frames and a longer ping timeout | hyper times out on the missing reply whatever data arrives, so some backlog always beats it, and a dead node is noticed later. Not built |
| Smaller pages that halve after a failure | It helps one call, and only after failing. Not built |
| Count any byte as life, and have an idle end send an empty frame each second | Chosen. A receiver is heard from even while the sender's ping is queued |

A call to a node also had a limit of 60 s, which alone ruled out a page of 4 MiB below 0.56 Mbit/s. It now lasts while the
connection moves data, up to ten minutes.

Between replicas, heartbeats share the link with the log. So the leader sends only what the link delivered in the last 100 ms.

## What the simulator then found

With the transport fixed, a burst alone passed. With a second fault it still collapsed, for reasons above the transport. The
figures are schedules that passed, at 0.5 Mbit/s and five times the link's capacity.

| Step | `burst,power-cut-all` | `burst,reset-connections` |
|---|---|---|
| At first: no receipt for up to 30 s. A new stream's credit of 1,024 actions was 20 to 40 s of the link, and the gateway gave each up after 5 s | Not counted | |
| A first credit of 32 | 2 of 24 | |
| A client stops sending to a silent gateway, and holds new actions while its resends are being answered | 16 of 24 | |
| It holds them whenever it has 8 resends waiting, and a gateway refuses its whole line when it loses the leader | 40 of 40 | |
| Resends go in rounds of 64 that do not overlap | | 26 of 30 |
| A gateway sends only what its link has carried, in place of the small first credit. Its door judges growth over 200 ms too. Appends shrink with the link | 24 of 24 | 38 of 40 |

Last, an answer that takes over a second resets the credit, because a stream that began behind a queue took the queue for the time of a commit.

The root is that a first copy can be refused at the gateway, and a resend cannot: only the leader can rule out the earlier copy. So
whatever turns first copies into resends makes work that the link must carry. And since a new action arrived at the gateway more
often than a round of resends, new ones won the credit, waited at the leader for parents that never got through, and were refused
with "the note does not exist".

Wrong guesses:
- That holding new actions only while the backlog moves would be safer. A backlog that loses every race does not move.
- That a small first credit was enough. It slowed the start at a 100 ms commit to several seconds, which a unit test caught, and it
  did nothing for a link that turns slow later.

Not built: a resend that carries only a header, which would make a backlog cheap. A broken connection still leaves up to about a
second of offered trades to be resent, and at five times the capacity those take 5 to 20 s to cross.

## Clients that do not read

1,200 unread pages of history took a ledger replica to 5 GB. A limit on calls in progress would have to assume the largest answer
for each, so bytes are counted instead, from when an answer is encoded until it reaches the socket, for every server alike.

At first each client had 64 MiB until all held 512 MiB, and 256 KiB after that. Eight hoarders could then deny every page to everyone
else. Now a client's share is an eighth of what is left, so something is always left. A hoarder was also cut off only when it was over
its share, which one that asks for pages of 4 MiB never quite is. It is now cut off at half.

With 1,200 unread pages of 4.3 MB on four connections, a replica's peak went from 310 to 802 MiB, and a reader at the same address was
then given its page. That is far more than the 64 MiB that was held. I take the rest to be pages that were made and dropped, which the
allocator kept, but did not confirm it. Requests that are sent slowly and never finished are not counted at all.

## With real processes

Through a proxy of 0.5 Mbit/s with an endless queue, `restore` read 4.6 MB in 96 s and `audit` 8.0 MB in 131 s, once each on a crowded
machine. The link alone needs 74 and 128 s.

Under the stricter harness, one run of `slow-log,drop-replies` collapsed with the link full: 12.7 MB of log for 2,867 receipts. My reading is
that resends whose parents were missing were parked by the thousand, which takes no credit, and were then all refused through the log, again for
each copy. So at most 128 refusals are now on their way through the log, and no stream has credit while the log is a second behind. Three
further runs kept their service, but that build also counted woken actions against credit, so I cannot say which change did it.

**Still wrong:** that scenario takes the leader to between 963 and 1,456 MiB, against a limit of 1,024. In the one run that I sampled, nearly all
was huge pages, and it rose as 56 threads started. I guessed at too many workers, but confined to 16 cores it still reached 1,252 MiB. Look next at
the retries that are looked up after a broken stream.

Also, when broken connections leave every client on one gateway whose link carries 25 trades a second, it gives as few as 12 receipts a second.
That is just under what `CapacityIsUsed` asks, and failed 1 of 12 seeds of `burst,reset-connections`.

## Wallets and auditors

At 0.5 Mbit/s, a `restore` that read 4.6 MB took 96 s, and an `audit` of 8.0 MB took 131 s.
