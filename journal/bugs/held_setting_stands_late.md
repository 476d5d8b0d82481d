# A setting that is held up stands after its call's deadline

A model found it by reading.

**How it would show.** A `Set` waits in the network or in a paused exchange. It then stands until the daemon's cancel arrives, or until it expires if the daemon has died.

**Cause.** A `Set` has only the time at which the quote ends, and none by which it must arrive.

**Fix.** The desk's first `Set` ends at the call's deadline. Once the exchange has accepted it, the desk sends the next revision with the quote's own end.
If the quote lapses all the same, the desk states it again. So the message keeps its format.

**Cost.** Each setting takes two messages. The call does not wait for the second. The second has since [become cheap](../one-pass.md).

**What failed.** Extending under the same revision [cost quotes their places](quote_loses_place_on_old_exchange.md) at an exchange of 0.5.0.

**Test.** The simulator has `a_setting_outlasts_its_calls_deadline_only_if_its_desk_has_heard_that_it_stands`.
