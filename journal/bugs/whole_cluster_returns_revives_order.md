# A whole cluster that returned to its first disks traded a cancelled order

A model found it on real processes. Release 0.6.0 was safe, and 0.7.0 listed it as a limit.

**How it showed.** The cluster was stopped, and ran on from copies, where an order was cancelled. It then started in its first place with no reboot, and the order traded.

**Cause.** Memos alone kept an era. They show only that a disk is the latest on its own machine, and the copy of the ledger had taken the count of breaks with it.

**Fix.** [A start that nobody can vouch for](../unvouched-starts.md) suspends the orders, and the operator can resume them after a planned stop.

**Cost.** `cluster down` and `cluster up` now suspend every order unless `--resume-orders` is given, and so does a crash of both groups at once. Calls that waited through such a stop fail, as after a power cut. An operator who resumes by mistake still revives the order.

**Test.** `tests/repro/whole_cluster_returns_revives_order.py`, which has its trigger back, and `a_reboot_suspends_orders_until_their_owner_resumes_or_the_operator_ends_them`.
