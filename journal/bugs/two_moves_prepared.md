# Preparing two moves stopped a group, and preparing all of them began the chain again

**Found by.** A model that did not write the code, on real processes.

**How it showed.** `cluster replace` was run for two members before either new folder had started. The first to start stopped the other's old machine, and the group had no majority.
With all three prepared, the new machines found only each other, and founded an empty ledger under the old chain's id.

**Cause.** Each folder lists every move so far, and members believe what they hear of a move. Nothing checked that the earlier moves had happened.

**Fix.** The command refuses until each other member that has moved has data at its listed address. `--without NAME` is for one whose data is on no machine, as when two were lost together.

**What the first version broke.** A model found both on real processes. `--without` let a working member move while another was lost, which cost the majority (`without_stops_healthy_member`).
Now such a member stays until the others are a majority. And a survivor that had moved long ago and restarted was called unfinished, as it was not ready (`survivor_called_unmoved`).

**Tests.** The scripts `two_moves_prepared` and `all_moves_prepared`.

**Cost.** A group moves one member at a time.

**Rejected.** Never founding a group from folders that list a move: sequencers that have moved must still be able to start on empty disks for a rebuild.
Believing a move only from the member that made it: a member on an empty disk needs the others' addresses from its folder.
