# Some sixty addresses can shrink every client's share of memory

A model found it by reading. A client's share is an eighth of what is left of 512 MiB, so sixty that each fill theirs leave 256 KiB. Small calls still work, and larger ones are refused until the crowd leaves.

**Open.** Cutting off the largest holders when the node is short would only raise the number of addresses needed, to about 250 for messages of 2 MiB. It would also cut off honest streams, which count for the
longest message that they have sent. No bound on memory that goes by address can hold against enough addresses.

A message of 2 MiB takes 32 s on the slowest link that is promised. So 256 addresses that each hold one look just like as many slow traders, and fill 512 MiB. One IPv6 customer usually has that many networks.
Keeping half of the memory for full messages would, by calculation, raise the sixty to about 140, and shrink honest shares under load. We did not build it.
Nodes have certificates and are exempt, and an action takes 2 KiB, so trading and settlement go on.

**Test.** `many_hoarders_leave_room_for_a_full_message` in `veil-rpc` is expected to fail.
