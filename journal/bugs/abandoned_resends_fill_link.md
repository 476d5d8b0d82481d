# Resends that nobody waited for kept new trades off a slow link

CI found it, when seed 1467 of the simulator broke `CapacityIsUsed` with 62 receipts where there was room for 267. A model traced it.

**No commit caused it.** Any change to the nodes gives a seed another trace. The new option `--luck` does that on purpose, and keeps the schedule. With it, seed 1467 failed 3 times of 18, and seed 4674 failed 5 times of 18.

**Cause.** It is [the pile of resends](known-61-simulator-seeds.md) that broken connections leave in a gateway's line. Once the head of a chain was refused, its client gave up the rest. The gateway did not know, and spent
up to 4.6 s more on sending them to the leader, while it refused every new trade.

**Fix.** A client names the actions that it has stopped waiting for, in the new field `abandoned`. The gateway skips them, as it already skipped those of a stream that had ended. Their answer is "unknown", so nothing is
promised of them. An older gateway ignores the field.

| Gateway | 1467 | 5488 | 4674 | Seeds 4660 to 4759, with the faults of 4674 |
|---|---|---|---|---|
| As before | 3 of 18 failed | 0 of 12 | 5 of 18 | 19 on an earlier build, 10 of them by `CapacityIsUsed` |
| Skips abandoned actions | 0 of 12 | 0 of 12 | 0 of 12 | 10, and none by `CapacityIsUsed` |
| Also sends all resends back together, so that they return in order | 0 of 12 | 0 of 12 | 0 of 12 | 7, and none by `CapacityIsUsed` |
| Only sends them back together | 0 of 12 | 0 of 12 | 5 of 12 | Not played |

The twelve draws include all those that had failed. The gain of [sending resends back together](abandoned_resends_fill_link.patch) is within chance, so it was left out. Refusing a resend after 1 s and not 2 s showed no gain either.

On a later build, 4 of those hundred seeds broke `CapacityIsUsed`, so it is rarer and not gone. Two of them were played with four other draws each, and passed.

**What failed.** The first version kept only as many ids as the stream had unanswered actions, and dropped the oldest. But some ids cross their answers on the wire, and so are never used. Each of those pushed out the id
at the head of the line, whose answer then pushed out the next. So the whole pile could still cross the link, and 3 of 48 draws failed.

**Tests.** Seed 1467 is in the quick set. A new check that fewer than five of a hundred seeds waste the link was tried and left out, because sound builds gave from 0 to 4. The tests of `crates/gateway/src/reply.rs` cover the set of ids.

**Cost.** A gateway takes one more lock for each action, which is rarely contended. That was not measured. A wallet waits for the answer to each of its actions, so a pile of wallets' resends is no shorter.
