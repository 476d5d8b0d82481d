# Refusals on a cluster that looks healthy

Models saw three kinds. We traced them by reading, and changed none, as each is true or safe.

- **`no_quorum` from a starved leader.** A leader takes commands only while a majority has answered it within a lease, 400 ms. Starved of CPU, it misses that, and its gateways lose their streams.
  After 2 s with no stream, or 1.5 s of silence on one, a gateway says `no_quorum`. It cannot tell a starved leader from one that is cut off.
- **A new pool refuses a burst.** After its first proof, provers that have yet to deliver count for only half as much as those that have. That lasts for one round of proofs.
- **A chain whose parent is over a second late at another gateway** is refused as an unknown note. The sequencers cannot tell a late note from one that never was.
