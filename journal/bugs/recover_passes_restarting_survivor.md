# `recover` gave up the surviving leader while it restarted

**Found by.** A model that did not write the code.

**How it showed.** Three of five sequencers were lost. The old leader restarted while the new machines started, and its last receipt broke.

**Cause.** The command trusted the kept disk as soon as any majority answered, and empty newcomers counted.

**Fix.** It notes each replica that has shown its data, waits for all of those, and trusts the longest log. See [the plan](../recovery-plan.md).

**Cost.** A survivor that dies during the recovery must be started empty or given a new machine. A dry run writes one file.

**Tests.** `recover_passes_restarting_survivor.py` and `every_group_keeps_its_longest_log_with_a_new_run_for_each_step`.
