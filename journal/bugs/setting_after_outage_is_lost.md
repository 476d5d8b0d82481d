# A new setting was lost when its daemon was late for a new leader

A model found this on real processes, as a regression of [the wait for inherited quotes](failover_passes_slow_maker.md). A daemon was paused for 6 s during a change of leader. Its next setting was `done`, and never stood.

**Cause.** The book ends a quote that is stated too late. It cannot tell a new setting from an old one, and the desk took that end as final.

**Fix.** If a setting is on its way, the desk signs a new row, as it does when a row runs out. A guarded quote still ends.

**Test.** `setting_after_outage_is_lost.py`.

**Cost.** That setting takes two more round trips.
