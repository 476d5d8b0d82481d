# Three ways of going back that no rule can notice

A model wrote these arguments, and another checked them. Each gives two pasts that look the same to every node that runs. The cluster must go on in the first, so it also goes on in the second.

## A snapshot of a machine's memory

Take a group of A, B and C, and a moment T.

1. At T, B's machine is paused and C's dies. Later B wakes.
2. At T, a snapshot is taken of B's memory and disk, and A is cut off. B and C confirm a command. Then C dies, and B is put back to the snapshot.

A has heard nothing since T in either past, and B's every bit is the same. In the first, two sound members of three must go on, as that is what the group is for. So they go on in the second, and the command is lost.

| Considered | Why it does not remove the limit |
|---|---|
| After any gap in its clock, a member surveys all the others | A pause beside one dead member would then stop the group. And the clock may be put back with the machine |
| A hypervisor's generation id, or a counter in a TPM | This is evidence from outside the snapshot, and would work where it exists. The product cannot count on either, and a restored process can vote before it has looked |

A member that has heard from B since T breaks the likeness, and [already notices](resuming.md#what-is-left).

## A whole folder and a reboot

1. A lone replica loses power, and starts again.
2. Its folder is copied at that same moment. It starts, its group grows, and the others confirm commands. Then they are cut off, and the copy is started on a machine that has just booted.

The replica has the same folder, an empty memory and no caller in both. A lone replica must come back from a power cut by itself, so it does so in both. The same holds for a founder's folder from before its first start, which looks like a new group's.

A group that began with three is safer. A member that has rebooted needs answers from the others, and any that has kept its folder tells it of the newcomers. Without a reboot, [the memo notices](bugs/whole_folder_goes_back.md).

One could record each growth of the sequencers on the ledger. That would move the limit to the ledger's own group, and make a resize wait for two governor keys and a final block. Sequencers already stop once the ledger shows a batch that they lack.

## A ledger that loses final blocks

1. At T every machine loses power. All but one builder start again.
2. At T every machine is backed up. The chain goes on. Then all but that builder go back to their backups, and it stays down.

Trading must not wait for a spare builder in the first past, so it does not in the second. A loss can be noticed only by a node that is running and has seen the lost blocks.

Gateways and exchanges have that evidence too, and [now use it](bugs/gateway_misses_lost_blocks.md).
