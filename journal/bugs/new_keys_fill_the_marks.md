# A flood under new keys leaves no timer for a trader with no order

A model found it by reading, and a test of the table shows it.

**Cause.** A timer or a barred id needs only a signature. The table cannot tell a new trader's first request from a stranger's, as each is a new key with no row. Traders with a row have their note's allowance (rule M33).

**One client can no longer do it.** A gateway takes 1,000 requests a second from a client that can leave a mark, where it took 22,000. A mark lasts a minute or two, and traders with no row have a million of the gateways' share
beside one exchange. A client can still fill an exchange's share, so a desk takes a timer that finds no room there to a gateway, as it already did a bar.

Its timers of over a minute are [counted](../quotas.md).

**Open** for a flood from many addresses. These were weighed:

| Design | Why not |
|---|---|
| A higher price for such requests at the gateway | This is the rate above. It only raises the addresses that a flood needs from one to a few, and a cancel of an unknown id is such a request too. Long timers last so long that no usable rate bounds them |
| Drop the oldest marks of keys with no row | A timer that was `done` would not fire, and a barred id could open. That is worse than a refusal |
| Have the request prove a live note, and charge that note's allowance | This would work. It needs a new form of request, a signature by the note's key, and changes to every client. It also shows the sequencers a note that they could not otherwise link to the trader |

**Test.** `m33_a_flood_under_new_keys_leaves_a_timer_for_a_trader_with_no_row` is expected to fail.
