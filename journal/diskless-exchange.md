# An exchange's node with no disk

The order table moved every order into the sequencers' log, and `crates/book` does the matching. This entry is about the node between them, which
replaced 9,400 lines of Raft, snapshots, marks and saved rules. A language model designed and wrote it. The options were weighed by reasoning, and only
the figures that are called measured were measured. Nothing has been tuned.

## Two streams of entries

A standby follows any replica, so that images and standbys cost the sequencers' leader nothing. A leader needs the same entries with receipts and
signed answers, which only that leader can give. The book must get each entry once, whichever stream is ahead.

| Option | Why not |
|---|---|
| A new image on the leader's stream at each grant | A million rows are about 400 MB, and a failover has one second |
| Apply each entry from whichever stream brings it first | The book would lead, and make parcels, before it knew that the stream for them was still open. `Rested` could overtake its order's answer |
| **Switch at the entry that grants the claim** | Chosen. The followed stream proves that nothing before it is missing |

The first sketch gave each start of a member one id. A grant on a stream that has since broken then looks like the grant of the present claim, and the
member waits for a signed copy that never comes. Now each claim has its own id.

A member first timed the sequencers' silence with one sleep. So it took its own pause for theirs, gave up a good term, and lost 64 of a script's 10,000 cancels. It now counts short sleeps.

The design let a member keep its quotes' prices into its own next term. The node forgets them, as it takes no `Set` between terms, so they may be stale.
That costs quotes their places in the queue, and takers 100 ms, at each change of the sequencers' leader.

Failover was measured from the signal to a daemon's next fill, three times each. That was on loopback, with one resting order, four shared cores and a build
with little optimization. Nobody has measured it with a large book or under load.

| The leader | Next fill after |
|---|---|
| Is killed | 14, 15 and 17 ms |
| Is paused | 277, 286 and 288 ms |

## Prices

The old node kept a set of watched markets for each stream, with a limit of 1,024 that closed feeds used up. The desk wants every market's prices
anyway. So the leader keeps one *bulletin* of the latest prices, ordered by their last change, and a stream keeps one number. That has no limit to use
up, no queue for a slow reader, and no work on the book's thread for each stream.

It sends each watching stream up to 200 messages a second. With 40,000 such streams and busy markets that would be too much. A stream can decline
prices, and a longer pause or a filter fits in `bulletin::Reader` once a measurement asks for one.

## Overload

The design says to shed after 50 ms, the largest senders first. One queue with a count for each sender would do that. Instead each stream has its own
line, and takes its turn at a fair semaphore for credit and at its client's turns for cores. A large sender's line is then the one that grows, and nothing needs counting.
Credit is taken before a signature is checked, so no check is wasted for lack of it.

A flat 50 ms would shed a part of any burst of a few thousand orders on an idle exchange, as when a maker starts. So the old node's rule stays: a line may wait
for a second, and for 50 ms once it has not cleared for two.

The design also lets a newer `Set` overwrite a waiting one. That was dropped. A maker moves its ask and then its bid, and the load tool sends a `Set`, an order
and another `Set`. Both depend on the order sent. So a `Set` waits behind its own stream's orders, for no longer than those do, and behind no other stream's.

The old node slowed a flood of cancels by not reading, and h2 closed the connection at about 4,500 unread ones. The new one always reads. Past a limit it
rejects a cancel unless that ends an open order, which each order allows once.

One gap is left. A sweep, a new guard and a timer that is about to fire each make the book visit all of that trader's orders, and the client is charged a flat rate.
So a trader with very many orders can take more than its share of the book's thread.

## A leader that traders cannot reach

Its stream to the sequencers is fine, so it would lead for ever. Raft's heartbeats used to carry the evidence.

| Option | Why not |
|---|---|
| Standbys tell the sequencers how many traders they have | It puts a policy about traders into the sequencers' core |
| A trader tells a standby that it cannot reach the leader | Anyone could move the lead at any time |
| **Members compare when they last saw callers** | Chosen. Every client dials every member, so they should all see the same |

The old rule never moved the lead while one trader was still connected, which let one insider keep everyone else out. Now the leader sees that new streams reach only
the others. A stranger can fake that by dialling only standbys, so a leader that still serves streams holds out for a minute, and any new stream of its own clears the count.

## Who is at an address

The old greeting named the exchange and its members, on the node's own word, and the client had a vote among URLs for when two exchanges answered. The signed
listing now has the members' names and addresses, and a certificate has its node's name. So the client checks the handshake, and signs in with its first message,
over the connection's binding. That saves a round trip, and no answer can fall between the greeting and the sign-in. The price is that a wallet learns of a moved member only from a gateway.
