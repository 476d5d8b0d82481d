# Removing a sequencer removed the last builder

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** The sequencer built in its own process, and trades stopped once it was gone.

**Cause.** The check ran only for nodes with the builder's role.

**Fix.** It runs for any node that builds.

**Tests.** The script, and `last_builder_removed`.
