# `cluster status` blamed a missing key when a trader ran it

A model found this.

**Cause.** The command asks nodes with the admin's certificate, and a trader has only `cluster.toml`.

**Fix.** In a directory with no `keys`, it says that the command is the operator's, and gives the address of the cluster's page.

**Test.** `a_trader_who_asks_for_the_status_is_sent_to_the_page`.
