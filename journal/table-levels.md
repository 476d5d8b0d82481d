# Changing the order table's rules

Two fixes changed what the table decides. Replicas of two releases must decide alike during a rolling upgrade, and an old log must replay as it was first applied.

The sequencers' leader therefore logs the cluster's format level as an input, whenever the table's is lower. The table keeps it as an enum, in which each level holds the state that it adds.
A rule that changes matches on that enum. A restored or rebuilt log gets the input again from its next leader.

The level ends the table's snapshot, and the first level writes no bytes. So 0.5.0 reads what a new replica saves until the level is raised, and old snapshots need no migration.

A level in every entry was weighed. It would have needed a second version of the entry, and the snapshot would still have had to hold the new state.
