# A candidate confirms its votes

A model designed this by reading. Its test drives the rule alone, and no real machine was paused.

## The problem

A member that loses its disk may rejoin through a majority that has kept running, and takes their greatest vote as its own. In a group of five, it can so forget a vote that none of them has seen:

1. C stands, and gets the vote of V. C's machine is then paused.
2. V loses its disk, and rejoins through the leader A and the members B and W.
3. C goes on, gets the vote of W, and counts three.
4. A commits entries with B and V, and C overwrites them.

Release 0.6.0 ruled that out by time. A candidate dropped votes after 2 s, and a member waited that long before it rejoined. But a hypervisor can stop all clocks of a paused machine.

## Options

| Option | Verdict |
|---|---|
| Another clock | None is sure to run while its machine is paused |
| Each vote names the incarnations that its voter knows | It costs no round trip. But it is a new format, so level 2 keeps the fault, and what W knows of V must outlast the loss of W's disk too |
| Ask each voter for its vote again | V could have forgotten its vote and given it anew, while W forgets its own in between |
| Confirm all votes but the last to arrive | The last to arrive can be the oldest, as it may have waited in the paused machine's socket |
| **Once there is a majority, ask those voters for their incarnations** | Chosen. It uses the survey, which 0.6.0 answers too |

A voter that still has the incarnation that it had before it was asked has forgotten nothing. So a majority held the vote at the moment when the second round began.
Any later loss of a disk is followed by a survey of a majority, which includes one of them.

## The cost

An election in a group of five or seven takes one more round trip, with no write to a disk. A group of three needs none, as the candidate and its one voter are a majority at the moment of the vote.
A candidate that has not heard of a voter's latest incarnation cannot count that vote. It learns the incarnation from the answer, and can count the voter in its next election.

The candidate's timer is gone. A rejoining member still waits for 2 s, because a candidate may be running 0.6.0.
