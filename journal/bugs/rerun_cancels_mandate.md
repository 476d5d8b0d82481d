# The rerun of a killed `mandate` cancelled it, and said that it was done

A model found this on real processes, in 3 of about 55 reruns.

**Cause.** A mandate's order is a quote in the log, and the desk took every quote's id to be random. So it saved the order before it had opened, and the next start cancelled it as a quote that nobody would state.

**Fix.** The three rules that rest on a random id now ask for one. A mandate's id comes from its request id, so it is saved, taken up again and refused as any order is.

**Test.** `a_mandate_that_is_repeated_after_a_crash_is_open_if_it_is_done` crashes after each of 120 steps.
