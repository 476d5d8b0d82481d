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

**What the memos do not show.** A memo shows that a disk is the latest on its own machine. If a majority is stopped, runs from copies elsewhere, and then comes back without a reboot, it keeps its era and its orders are open.
A batch of the other run, or a gateway that saw it, still proves the loss. Without those, a cancelled order trades (`old_machine_revives_order.py`), where 0.6.0 suspended it.
The first machines hold the same bytes as after a plain stop, so only the other run can leave the evidence. It could seal an empty batch after each break, without waiting for that to settle. That has not been tried.

## Actions

[Four designs](bugs/refusal_after_rebuild.md) had failed, because an action does not say when it was signed. Now each copy names an era, outside its signature. Only the leader checks it, so the log's format is as it was.

A copy of another era cannot be refused, since a builder may hold it in a lost batch. The first plan was that every client then spends the note. That would need a new path in the desk, the load tool, the simulator and the fault harness, and would cost a fee for each action in flight at a power cut.
But the era guards only what was *refused*. A client that still waits for its first answer has heard no refusal, so it may ask again in the new era. That is the same as signing again, and the action then spends its own note. `GatewayClient` does so, and those four programs needed no change.
Only an action that was found in a wallet's folder keeps its era, because a copy of that folder may have reported a refusal. The wallet already spends the note of every payment in doubt.

What this gives up: if the new era refuses the renewed copy, that refusal is only as good as the new era's receipts. A builder that the restored log does not know could still settle the lost batch. A wallet believes no refusal until it has spent the note, so this concerns only programs that use the gateway directly.

This removed the refusal of resends on notes from before a fence, and the fence of each stream.

## What could not be deleted

The log's heights, the builders' exhibits, the memos' last applied entry and the log's age looked as if they served only the operator's decision. That guess was wrong. Each of them also raises a fence, which keeps a lost batch from overtaking new receipts.
A fence after every break would replace them all, and would stop trading for seven to ten blocks after each power cut. So they stay. A loss that they prove still ends every order, which also covers a restored snapshot of memory, as that makes no break.

## Look-ups

A gateway could call a spent note unspent. The sequencers now sign each answer together with the wallet's nonce.

- The wallet must know when to insist on a signature, and cannot ask the gateway. The seventh rules say so, as they are on the ledger and no earlier release runs them.
- The wallet names the key. If the sequencer chose, look-ups would fail whenever one of the two heard of a new key first.
- Short look-ups still share a call from the gateway, but each costs a signature.

`AreLive` is not signed. A lie there can delay a command or make it fail, and hides no spend.
