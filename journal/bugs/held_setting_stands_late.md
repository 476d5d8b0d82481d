# A setting that is held up stands after its call's deadline

A model found it by reading.

**How it would show.** A `Set` waits in the network or in a paused exchange. It then stands until the daemon's cancel arrives, or until it expires if the daemon has died.

**Cause.** A `Set` has only the time at which the quote ends, and none by which it must arrive.

**Fix.** The desk's first `Set` ends at the call's deadline. Once the exchange has accepted it, the desk repeats it with the quote's own end. The book lets a repeat extend only a quote that still stands.
If the quote lapses all the same, as at an exchange of 0.5.0, the desk states it again. So the message keeps its format.

**Cost.** Each setting takes two messages. The call does not wait for the second. At an exchange of 0.5.0, a quote is off the book for a round trip, 10 s after it was set.

**Test.** The simulator has `a_setting_outlasts_its_calls_deadline_only_if_its_desk_has_heard_that_it_stands`, and the book `a_repeat_puts_off_the_end_only_of_a_quote_that_still_stands`.
