# The sequencers' leader works in rounds

## The problem

With real desks the leader took about 585 µs a trade ([load-at-scale](load-at-scale.md)). To carry 30,000 a second on 8 cores it may take about 170. **That aim was not reached.**
A model profiled the leader in seconds 2 to 7 of this run, in which nearly every trade needs a move and most start a desk:

```sh
FLAGS="--block-time 6s --provers 2 --prover-slots 6" benches/whole-path.sh --through exchange --rate 4000 --traders 50000 --seconds 16
```

| Threads | Share | Of which in the kernel |
|---|---|---|
| Workers | 42% | 8 |
| Calls and streams | 26% | 13 |
| Consensus | 16% | 8 |
| The core | 6% | 1 |
| The keeper, the clerk and the log | 10% | |

We had expected signed reads and unsealing to lead. Each was 3 to 4%. Most of the time went with the number of messages, and there were three causes.

- Each parcel was checked alone, and each move was hashed alone, so most vector lanes were empty.
- Parcels reached the core one by one, so entries were small. An entry wakes the same threads on each replica whatever its size.
- Each question about notes had a read barrier of its own, which is a round of consensus messages.

## What was changed

The *intake* takes what all exchanges and gateways have brought, at most once in 2 ms. It checks those parcels together, and gives them to the core in one step. Questions about notes
share a read barrier in the same way. A caller joins only a barrier that has not begun, so its answer is as fresh as before. No check was dropped or given to another node.

Under load each costs a wait of up to 3 ms, as timers tick in milliseconds. After a lull nothing waits.

These are single runs of that command on a machine that was busy with compilers, in µs a receipt, for each five seconds.

| | The leader | Two followers |
|---|---|---|
| Before | 713, 660, 552 | 515, 469, 487 |
| With the intake, and a parcel's moves hashed together | 674, 563, 473 | 454, 387, 377 |
| And shared barriers | 591, 516, 479 | 426, 364, 389 |

Those overstate the gain. Commit 0058cc55 then ran with and without both changes, alternately, on a machine of 32 EPYC cores that ran nothing else, with `--rate 5000`. Each cell has three runs.

| | Without | With |
|---|---|---|
| The leader, seconds 0 to 5 | 1,184, 780, 793 | 687, 702, 694 |
| Seconds 5 to 10 | 1,884, 588, 583 | 534, 550, 538 |
| Seconds 10 to 15 | 1,613, 575, 539 | 538, 546, 536 |
| Two followers, seconds 5 to 10 | 1,077, 440, 425 | 417, 407, 405 |
| The exchange's leader, then | 536, 236, 229 | 264, 265, 255 |
| A receipt's p99 then, in ms | 2,300, 1,100, 1,900 | 223, 252, 220 |

The first run without them collapsed, and had 28,238 trades refused. Against the other two, the leader saves 12% and then 8%, and in the last five seconds nothing beyond the noise.
The exchange's leader pays about 12% more, for a reason that is not known. The clearer gain is in the tail, though the runs without also lost more time to their host: 14 to 40 CPU-seconds against 8 to 12.

## Other options

| Option | Verdict |
|---|---|
| Merge a stream's parcels into one | Not built. Faults and refusals are given by the parcel, so they would depend on timing. It also gathers nothing across exchanges |
| Let the core hold entries back | Not built. It has no timer finer than 20 ms, and the lanes would stay empty |
| One barrier at a time, with no timer | Not built. It would double the wait across sites, and one that hangs would hold up the next |
| Gateways merge their clients' look-ups | Not built. One client's look-up in the archive would delay or fail the others' |
| A gateway has at most four questions at the leader, and asks a follower the rest | [Built](leader-questions-to-followers.patch), and not taken. It passes the sequencers' tests, but its only load run was spoilt by a backlog of proofs, so its gain is not known |

## What is left

After both changes the profile has these shares.

| Part | Share |
|---|---|
| Calls and streams, half of it in the kernel | 30% |
| Consensus, half of it in the kernel | 17% |
| Schnorr signatures and Poseidon2 on the workers | 9% |
| Unsealing moves | 4% |
| Signing receipts and stamps | 3% |
| Checking requests' signatures | 3% |

So cryptography is a fifth, or about 105 µs a trade with that many moves. The number of rounds is bounded, so consensus should cost less for each trade at higher rates.
The calls will not, as each starting desk makes its own for a list and for its notes. The next step is one stream from each gateway that carries many requests in a message, whose signatures the intake could check together.

## The wait for finality

It was not changed. By calculation, a receipt waits for its batch to be sealed, 30 s for its proof, about 6 s for its group and the posting, up to 12 s for a block, and 36 s for three more.
That is 84 s for the unluckiest without the sealing, against a measured p99 of 86 to 91. So with the default blocks a p99 of 70 s needs proofs of about 14 s or less, and no change of scheduling gives it.
