# One plan for a recovery

## The problem

Models that tested `veil cluster recover` in 0.7.0 found eight bugs with one cause. The command decided in four places whether a group was healthy, and each place took silence for an answer. No test played more than one story.

## The choice

Two pure functions now decide everything. `Plan::of` turns a survey of both groups into all that may be given up. A dry run prints that, and `--yes` does nothing else. `Survey::next_step` gives the next step for one group, and only one of its answers cannot be undone.

A test plays all 3,250 groups of three and five whose replicas are whole, behind, empty, silent or returning, keeps each replica in turn, and makes a new plan before every step. Its trusted replica hears of no other log, which is the worst that the real one can do.

## Whose silence may be passed over

These were weighed on paper.

| Option | Result |
|---|---|
| Give up whoever is silent when the run begins | A rerun, or the run after the dry one, gives up a survivor that is restarting just then |
| Wait for every seat | It needs no state. But an operator with a machine for only one of two lost replicas could not go on, as 0.7.0 allows |
| **Note each replica that has shown its data, and wait for those** | Built. It costs one small file in the cluster's directory, which even a dry run writes |

The first design had no file so that no run could act on a stale record. This one can only make a run wait, and the replica leaves it by starting empty or by moving.

## Which disk is trusted

A trusted replica goes on with the first majority that answers it, and that need not be the one that answered the command. So the command trusts the longest log, and not the replica of `--keep`. A replica's status gives only the index of its last entry, and 0.7.0 cannot read a status with more fields.
A log of an earlier term can therefore be the longest. That is harmless while the other survivors answer the trusted one, as replication then picks by term.

## What no longer needs a timer

0.7.0 gave a majority with data ten seconds to elect a leader, and then trusted a disk, which ends every order. Now it does so only if a replica says that every member has answered it and too many have lost their data.

Ten seconds remain before a refusal, as other nodes take that long to notice that nobody leads. That wait gives up nothing.
