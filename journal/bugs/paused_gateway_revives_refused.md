# A paused gateway got a refused action a receipt after a rebuild

A model looked for a way in which [this known issue](refusal_after_rebuild.md) could happen with honest parties, and showed one on real processes.

**How it showed.** A client's first copy lay in the socket of a paused gateway. The client sent it again elsewhere, and was refused for good. The sequencers lost their disks and were rebuilt. The gateway woke, read the copy as a new one, and got it a receipt.
That breaks the promise that no copy sent before a refusal will ever take effect.

**Cause.** After a rebuild, resends on earlier notes are refused, and first copies are not. A gateway has the leader refuse what has waited in it for 2 s, but it counts from when it reads an action.

**Fix.** A gateway notices that it has not run for 2 s. For the next 2 s it marks all that it reads as a resend.

**Tests.** `tests/repro/paused_gateway_revives_refused.py`, and `only_what_arrives_just_after_a_pause_may_be_stale`. The script's first form passed without the fix: the gateway sent the copy on its dead link, which made it a resend.
It now puts 200 other messages in front of it.

**Cost.** Just after a pause, what a gateway turns away is "unknown" and not refused, so the client sends it again.

**Not chosen.** A client could name the fence that it last saw, or the time. That changes the public protocol, and no existing client would be protected.

## A rule that needs no clock

That fix missed a pause that the machine's clock leaves out. A suspended machine also acknowledges nothing, so the client's kernel may deliver the copy long after the 2 s.

A copy is no older than its stream. So the leader's terms now name the log's fence, and the gateway marks each action with the fence under which it answered the client's call. The leader refuses an action on earlier notes if that is not the present fence.
The leader compares, and not the gateway, because a gateway could be paused again before it hears of the new fence. A gateway ends its streams when the fence changes, and answers no call until it knows one.

The script now also sends a refused action on the old stream, 3 s after the gateway has woken. `a_first_copy_from_a_stream_of_another_fence_can_spend_only_notes_from_after_the_rebuild` tests the leader's part.

It costs up to six bytes for each action between a gateway and the leader, and none on a chain that has had no fence. Clients open a new stream while trading is shut for the fence anyway.
Ending the streams at every change of leader would have needed no new field, but would have slowed each failover.

**What remains.** `GatewayClient` sends nothing until the gateway has answered its call. A client that sends at once can leave the whole call in a paused gateway's socket, and only the clock covers that, so the first fix stays.
And whoever holds a refused action can still [send it as a new one](../limits-core.md#an-action-that-is-sent-anew).
