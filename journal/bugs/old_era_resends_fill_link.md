# Resends that named an old era kept a slow link busy for 25 s

CI found it, when seed 9 of the simulator's `burst,power-cut-all` gave no receipt for the rest of its burst. A model looked for the cause.

**Cause.** A power cut turns the trades in flight into resends, and begins a new era. A gateway cannot turn a resend away, so each one crossed its slow link only to be told the era, and then had to cross it again.
New trades were refused as overloaded meanwhile. This is read from the code and from the times of the answers. The single copies were not traced.

**Fix.** When an answer tells a client of a new era, it abandons the resends that the gateway still has, and sends them again under new ids. A broken connection has always had the same effect.
First copies stay where they are, as the gateway can still shed those.

| Client | Seeds 0 to 23 of `burst,power-cut-all` that failed |
|---|---|
| As before | 7, 9, 11 and 15 |
| With the fix | None |

Seed 9 passed on release 0.7.0, which has the same client. We did not find which change made it meet the fault, nor count the failures of that release.

**Test.** `a_burst_on_a_slow_link_is_served_at_its_pace_whatever_else_fails` in `veil-sim`, unchanged. No test of real processes aims at it.

**Cost.** A resend can now have a later id than a first copy that spends its note. If both go again, the leader must park the child until its parent comes. That was not measured.

**Left as it is.** An action whose sender has fixed its era cannot be replaced.
