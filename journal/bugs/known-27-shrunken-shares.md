# Some sixty addresses can shrink every client's share of memory

A model found it by reading. A client's share was an eighth of what is left of 512 MiB, so sixty that each fill theirs left 256 KiB. Small calls still worked, and larger ones were refused until the crowd left. One IPv6 customer has more networks than that.

**Fix.** The clients of one IPv6 /48 have one share between them, though each keeps its 256 KiB. So one customer counts as one hoarder, and its neighbours can still make small calls.
Large shares are now a fifth of what is left of 336 MiB, and the rest of the 512 MiB goes out one full message at a time. A message of 4 MiB then fits beside sixty hoarders, where about twenty were enough to keep it out.

**Cost.** A lone client still gets 56 MiB, and each of ten busy ones gets 22 MiB in the place of 28. A hoarder keeps its neighbours in a /48 to small calls.

**What remains** is [a limit](../../docs/limits.md#staying-up): about 65 separate IPv4 addresses or IPv6 sites can still do it. No bound on memory that goes by address can hold against enough addresses.
A message of 2 MiB takes 32 s on the slowest link that is promised, so 256 addresses that each hold one look just like as many slow traders, and fill 512 MiB.
Cutting off the largest holders would also cut off honest streams, which count for the longest message that they have sent. Nodes have certificates and are exempt, and an action takes 2 KiB, so trading and settlement go on.

**Tests.** `many_hoarders_leave_room_for_a_full_message` and `the_networks_of_one_ipv6_site_have_one_share_and_each_can_make_small_calls` in `veil-rpc`.
