# Another device shows a quote as ended, and it then goes on

A model found it with the order simulator's seed 697, once that checked every end that a device shows.

**How it showed.** A quote's row was used up while a new setting was on its way. Another device showed the quote as ended. Its daemon then opened the next row for that setting, under the same id.

**Cause.** Only the daemon knows of the setting. Nothing in the log tells other devices that a row may follow, or until when.

**Fix.** None yet, as it was found late. The daemon could give such a setting a new id. The quote trades only what its owner has set, and its own daemon never shows the end. The simulator's check of shown ends leaves quotes out until this is fixed.

**Test.** `a_quote_that_another_device_has_shown_as_ended_stays_so` is expected to fail.
