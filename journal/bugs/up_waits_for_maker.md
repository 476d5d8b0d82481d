# `cluster up` hung on an old cluster with a maker

A model that did not write the code found it, by upgrading the README's cluster from 0.4.0.

**Cause.** `up` waited for the maker's quotes without a limit. The chain takes no orders before `veil operator upgrade`, which is the next step. A halted market would have held it up too.

**Fix.** On a chain that takes no orders, `up` starts the maker, names the missing step and returns. On any other it waits for two minutes and ten blocks, and then names the maker's log.

**Test.** `an_old_cluster_comes_up_without_its_makers_quotes_which_follow_the_upgrade`. The limit on the wait has no test, as one would take over two minutes.
