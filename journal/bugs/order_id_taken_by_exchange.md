# A dishonest exchange can take an order's id

A model found it by reading, and the order simulator shows it. It is open.

**How it showed.** One exchange opened a row on a note of its own, under a trader's key and an order's id. The real order, which was for another exchange, was then refused. Nothing traded, and a new request id works.

**Cause.** The trader's key does not sign a ticket, and the log has one row for each id. An exchange learns an id from a ticket that it has been sent, or from a cancel or a read that it carries.

**What would fix it.** The trader's key would sign each ticket, and the table would check that. It changes a message and what every replica decides, so it needs a new format level, and wallets of 0.5.0 would have to be shut out at that level. It has not been tried.

**Test.** `a_stranger_s_row_at_one_exchange_does_not_keep_its_id_from_opening_at_another` is expected to fail.
