# A new governor voided the revocations of an unfinished move

**Found by.** A model, by reading. Another showed it on real processes.

**How it showed.** `cluster replace` moved a replica, and `rotate-key governor` ran before the new folder had caught up. The old machine's certificate then went on working. The command only warned.

**Cause.** The revocations that wait in the new folder are signed by the governor of that time.

**Fix.** The governor is not replaced while a revocation waits. With `--without NAME` the command makes that replica's revocations itself first, so a stolen key can always be replaced at once.

**Test.** `tests/repro/governor_replaced_during_move.py`.

**Cost.** The command needs the replicas' folders, as the other rotations do.

**Not chosen.** Always revoking at once would stop an old machine that its group may still need. Signing the decrees again would not reach a folder that has been copied to its host.
