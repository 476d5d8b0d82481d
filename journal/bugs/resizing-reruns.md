# A second `add` added more replicas, a refused `remove` was half done, and a restart suspended every order

Found by a model that followed [the manual](../../docs/resizing.md) as an operator.

**`add`.** A line with no port gets a spare one, so running the command again put a second replica on each host. The cluster's directory now remembers the last file that had replicas in it, and gives the same folders again.
A rule against two members on one host would have stopped that too, but trials on one machine need that.

**`remove`.** It shrank the ledger, and only then found that the sequencers would have no majority. It now checks both groups first, and says when one has shrunk. No other change of that group is made until the removal is finished.

`tests/repro/groups_grow_and_shrink.py` plays both.

**The restart.** With two of five down, restarting a third was a [break](../breaks.md), though its memo showed that it had lost nothing. A member now keeps the start of its run in its memo and its parting, and takes it up again if another member has kept running.
The memo alone would be proof enough. But then a stop of the whole cluster would suspend orders or not according to whether the machines had rebooted, and operators are promised that they decide after each.
The test is `a_member_that_shows_its_disk_whole_makes_no_break_unless_all_have_stopped`.
