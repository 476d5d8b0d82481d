# Nothing refused or cancelled comes back after a restore

A model designed this by reading, and tested it on real processes. Nothing here was timed.

## The problem

Release 0.6.0 promised that a cancel and a refusal are final, and kept both only in the sequencers' log. A restore from a backup loses them. Four mechanisms tried to notice that, and the known issues had three rows for the cases in which none could.
After any stop of the whole group, the operator had to say whether the disks were current. An operator who was wrong brought cancelled orders back. `unnoticed_restore_revives_nothing.py` shows both faults on 0.6.0.

A restore needs a stop, and a stop is noticed without any witness. So the promise can rest on the era, which every break changes.

## Orders

| Option | Verdict |
|---|---|
| Every break ends every order | It is the simplest, but a power cut would delete confirmed orders |
| The operator decides, as before | The operator cannot always know |
| The owner decides, by a replacement in the new era | It needs no new request. But a replacement has a new id in the log, which ends a mandate, and it needs fees if it crosses |
| **The owner decides, by a request that names the order** | Chosen. The row stays as it is, and gets a new serial |

A suspension now costs every owner a command, so there must be few. A majority that resumes from its memos has only paused, and a pause was never a break. So that stop keeps its era.
The other way was to begin an era and resume all rows in it. That needs a new entry in the log, and fails every call that waited through the stop.

An orderly stop alone proves nothing, as a backup is taken from a stopped replica.

**The needless suspension.** A follower's crash beside a dead member suspended every order. The follower voted before its log had reached its floor, and said since when it had run only afterwards.
The leader asked three times in that moment, and counted it as stopped. A member that resumes now answers at once, and the leader waits until a majority has answered.

**Calls that waited.** A call could wait in a daemon while another device cancelled all orders, and be signed in the new era after the restore. The desk caught that only within five seconds of the last answer that it had heard.
From level 3 the table keeps when its era began, and declines a ticket or a resume that was asked for earlier.

That first missed a quote's setting. Its next row was dated when it was signed, since an open row had shown that no sweep came between. A second model found this by reading, and the row now keeps its call's date across a break.

**What the memos do not show.** A memo shows that a disk is the latest on its own machine. If a majority was stopped, ran from copies elsewhere, and then came back without a reboot, it kept its era and its orders were open.
Unless a batch or a gateway proved the loss, a cancelled order traded (`old_machine_revives_order.py`), where 0.6.0 suspended it.
The first machines hold the same bytes as after a plain stop, so only the other run can leave the evidence, and it must do so before it answers a cancel. Only the last of these options was built.

| Option | Verdict |
|---|---|
| Seal an empty batch after each break | A cancel can be answered before a builder has posted that batch, and waiting for it could take blocks behind a backlog. A start on old copies by mistake would also take the place of the latest data's next batch |
| The disk names its machine, and a copy that has moved makes a fence | Cloned machines have one name |
| The ledger keeps the set of eras that have ended | A copy from an earlier era ends only that one |
| A count of breaks in the ledger's log | It needs a new command and snapshot, so it would not work at format level 2 |
| **A count of breaks that a majority of the ledger's replicas keeps, and that is the upper half of the era** | Chosen. It only rises, so telling it twice or late does no harm, and the sequencers' log has no new field |

A break costs two calls and a synced write at the ledger. A change of leader costs nothing, as each replica asks when it starts. But a replica that has just started must reach a majority of the ledger before it can lead, where one current replica was enough.

A count that is too high only suspends orders once. That can happen if a leader of 0.6.0 draws a random era after this release has counted a break, as in a power cut during a rolling upgrade.
An era of 0.6.0 is told to the ledger only from level 3, so until then a copy from an even earlier era of 0.6.0 is noticed only half of the time.

### A whole cluster that returns

If the ledger has moved too, the first place holds no trace of the other run. Its disks and memos are those of a plain stop, so any rule that resumes orders after a plain stop resumes them here. `whole_cluster_returns_revives_order.py` shows it with the argument `unrebooted`.

| Option | Cost |
|---|---|
| Memos resume orders only if a majority of the ledger has kept running | Each `cluster stop` suspends every order, and each owner must resume each of them |
| The operator confirms such a start, as in 0.6.0 | Every unattended start of a whole cluster waits for a person, whose mistake revives the order all the same |
| Memos count only for a short stop | A move and a return can be as short as a stop, so it only narrows the case |
| The other run leaves a mark in the machine's memory | It catches only a copy in another folder of the same machine |

None was built. The first two would work, but each breaks a requirement. Orders must be open after `cluster down` and `cluster up --resume-orders`, which rules out the first. And no word of the operator may bring an order back, which rules out the second.
Given both, a plain stop must resume orders by itself, and this case looks the same. So release 0.7.0 had it as a limit, and in this one case 0.6.0 was safer, as it waited for the operator.
The operator who does this also drops every final block of the other run, and the manual had that operator reboot first.

That decision was withdrawn after the release. [A start that nobody can vouch for](unvouched-starts.md) now suspends the orders, and the script plays this case with no argument.

## Actions

[Four designs](bugs/refusal_after_rebuild.md) had failed, because an action does not say when it was signed. Now each copy names an era, outside its signature. Only the leader checks it, so the log's format is as it was.

A copy of another era cannot be refused, since a builder may hold it in a lost batch. The first plan was that every client then spends the note. That would need a new path in the desk, the load tool, the simulator and the fault harness, and would cost a fee for each action in flight at a power cut.
But the era guards only what was *refused*. A client that still waits for its first answer has heard no refusal, so it may ask again in the new era. That is the same as signing again, and the action then spends its own note. `GatewayClient` does so, and those four programs needed no change.
Only an action that was found in a wallet's folder keeps its era, because a copy of that folder may have reported a refusal. The wallet already spends the note of every payment in doubt.

What this gives up: if the new era refuses the renewed copy, that refusal is only as good as the new era's receipts. A builder that the restored log does not know could still settle the lost batch. A wallet believes no refusal until it has spent the note, so this concerns only programs that use the gateway directly.

This first removed the refusal of resends on notes from before a fence, and the fence of each stream. That was a mistake while level 2 lasts, as a wallet or a gateway of 0.6.0 names no era. Both are back, for such actions only.
They did nothing after a restore that nobody noticed, as in 0.6.0. So below level 3 a leader now raises the fence by one before each break. That fence lies behind the ledger's last batch, so nothing waits for it, but it marks the earlier notes in an entry that 0.6.0 understands.
A power cut looks the same as a restore, so it fails the payments that such wallets have in flight. No design can spare those and refuse the others. A chain that has no final batch yet gets no such fence, as it would have to wait for one.

## What could not be deleted

The log's heights, the builders' exhibits, the memos' last applied entry and the log's age looked as if they served only the operator's decision. That guess was wrong. Each of them also raises a fence, which keeps a lost batch from overtaking new receipts.
A fence after every break would replace them all, and would stop trading for seven to ten blocks after each power cut. So they stay. A loss that they prove still ends every order, which also covers a restored snapshot of memory, as that makes no break.

## Look-ups

A gateway could call a spent note unspent. The sequencers now sign each answer together with the wallet's nonce.

- The wallet must know when to insist on a signature, and cannot ask the gateway. The seventh rules say so, as they are on the ledger and no earlier release runs them.
- The wallet names the key. If the sequencer chose, look-ups would fail whenever one of the two heard of a new key first.
- Short look-ups still share a call from the gateway, but each costs a signature.

`AreLive` is not signed. A lie there can delay a command or make it fail, and hides no spend.
