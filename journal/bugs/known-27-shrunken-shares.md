# Some sixty addresses can shrink every client's share of memory

A model found it by reading. A client's share is an eighth of what is left of 512 MiB, so sixty that each fill theirs leave 256 KiB. Small calls still work, and larger ones are refused until the crowd leaves.

**Open.** Cutting off the largest holders when the node is short would only raise the number of addresses needed, to about 250 for messages of 2 MiB. It would also cut off honest streams, which count for the
longest message that they have sent. No bound on memory that goes by address can hold against enough addresses.

**Test.** `many_hoarders_leave_room_for_a_full_message` in `veil-rpc` is expected to fail.
