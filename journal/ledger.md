# The base ledger

The ledger has to take 5 batches of about 1 MB a second, verify each on three replicas, undo blocks, and
let 400,000 traders deposit within a few minutes. One design was built and measured. The alternatives
below were reasoned about and not built, so they have no figures.

## Measurements

`crates/ledger/examples/throughput.rs`: three replicas in one process, 12 s blocks, TLS, fsync and real proofs. The
machine was a 32-core AMD EPYC shared with compilers and other benchmarks, at a load average of 60 to 100.
Each column is one run, and a quiet machine has not been measured.

| | 110 full batches, system allocator | 30 full batches, mimalloc |
|---|---|---|
| Pieces replicated | 116 MB in 7.5 s | 29 MB in 1.9 s |
| Longest wait for a read while one block took them all | 1.75 s | 0.37 s |
| A reorg that rebuilds that block, with every verdict cached | 1.40 s | 0.36 s |
| Recovery scan, one client | 1.5 million legs/s | 2.3 million legs/s |
| 400,000 faucets and 400,000 deposits, until final | 110 s | not run |

So a block of 110 batches, nearly twice the 60 that 10,000 trades/s need, fits in its 12 s. Blocks were
not filled back to back. Between the two runs the scan's decoding also moved out of the task that fetches
pages, so that the two overlap. Three things changed at once, and the gain cannot be put down to one.

A block with no proof left to check still costs about 12 ms a batch on the apply thread: assembling,
hashing, `advance` and the archive write. That is the next thing to move if blocks get in the way.

## Full blocks

A burst leaves a backlog, so we read the path from the settler to the archive for what would stop a block
from filling, and ran the benchmark with 140 batches. The three replicas shared 4 cores of a machine at a
load of 40. By `perf`, each spent 9.8 s verifying, and 5.3 s on its apply thread for taking the pieces,
making the block and making it again in a reorg. A block's work fits its 12 s on 4 cores, so we left the
ledger alone. Blocks were again not filled back to back.

The limits were in the settler, and were found by reading. It posted a block's worth by an estimate of
1.22 MB a batch, where these took 0.99 MB, so no block could hold more than 111 batches: 18,500 trades/s.
It also sent one at a time, which leaves about 90 ms for each to be replicated and synced. It now runs
half a block ahead, four at a time. No run has yet had a real settler fill a block.

## Transactions in the log, blocks as one small entry

A leader that built blocks from a pool of its own would replicate up to 128 MiB in a burst every 12 s,
and followers could verify nothing until then. Here each transaction enters the log when it arrives, and
every replica builds the block from the same pool. Traffic is even, and proofs are checked before their
block is due. The cost is that refused transactions pass through the log, and that a snapshot holds the
pool: by estimate up to 60 MB at peak.

Replicas that build blocks separately can drift apart unnoticed. The first version compared only the chain
id. The call for a block now carries the leader's head, and a replica that disagrees stops.

## Verifying a chain of batches in parallel

A batch is verified against the state that the one before it leaves. That state follows from posted data
without the proof, so a lookahead runs down the pool assuming that every proof is good, and starts each
check on a thread pool. The block itself still decides in order, and only reads verdicts, keyed by all
their inputs. A wrong guess wastes work and can change no result. The auditor uses the same code.

## Only the next batch's pieces are in the chain's state

Accepting pieces of any batch would need a bounded buffer in consensus state, and a batch would be
rejected some time after its last piece was included. Instead the pool holds later batches back, and the
piece that completes a bad batch is refused. Blocks then hold only what took effect, and an audit fails
at exactly the bad link.

## A reorg replaces blocks, and does not shorten the chain

Deadlines are counted in blocks. If a reorg only removed blocks, a rate of 0.5 at a mean depth of 2 would
stop the height from growing, and stacked reorgs would need a separate mark to protect final blocks.
Replacing N blocks with N others is what real chains do, and needs neither. Waiting transactions stay out
of the replacements, where they would become final early.

## No waiting for a missing nonce

A transaction whose predecessor is in neither the chain nor the pool is refused at once, and the client
sends both again. The pool then needs no expiry, and nothing parked can fire long after its sender was
told that it had failed.

## Challenges bring their own evidence

Telling a contradicted receipt from a kept one needs what settled in its place. Keeping every commitment
would be 640 KB a second at peak. The ledger keeps 48 bytes a batch instead, with a root over its
promises, and the challenger brings an 11-hash path.

A late batch is one that misses its receipts' deadline of 50 blocks. Admission uses 25 of those, a
3-minute outage 15 and a reorg 3, so the outages that the system promises to survive cost no bond.

## The inbox's price

Deposits and exits have separate room and separate prices. One shared price would let a flood of deposits
price exits out. The price is linear in the queue, because the limit of 73,728 entries a block is what
protects the operator: it is 18 batches, under a third of what it posts at peak. The surcharge is burned,
since an operator that received it could flood for free.

## A full pool lets in the exits that work

A refusal costs nothing, so 16,384 invalid exits a block kept a real one out. Only the last option was built.

| Option | Why not |
|---|---|
| Check an exit's path and signature on arrival | One valid exit, sent from 16,384 accounts, passes and is still refused for free |
| Also allow one waiting exit a nullifier | An account that cannot pay takes the place of the owner's own exit |
| Charge for refusals | Blocks would hold failed transactions, and the free faucet would pay for them |
| Reserve room for exits that work, and keep the order of arrival | An earlier call can break a sender's first exit, and all its later ones then fail for their nonces |
| **When the pool is full, execute the exit on the head and put it first** | |

What runs first meets exactly the state that it was tried on. A pool with room behaves as before, so it
does no extra work, and older logs build the same blocks unless their pool of exits was full.

## Wrong guesses

- A test that a proof from another chain is rejected used a batch of deposits alone. Such a batch later
  stopped carrying a proof at all, and the test failed. It now uses an exit.
- A loopback test challenged a kept receipt straight after posting its batch, and passed twice by luck.
  Users' transactions come before pieces in a block, so the right answer there is "not due yet".
