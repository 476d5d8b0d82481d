# Which setting a quote's fill belongs to

A setting says how much is to be open from now on, while a `Set` states a total with the past fills. So the desk must add the fills that overtook a setting, and none of the setting's own.
These designs were weighed by reading, and only the last was built.

| Design | Verdict |
|---|---|
| Each fill names the revision that it was matched at. | It is exact, but changes the log's commands and the exchange's messages, and helps no wallet of 0.5.0. |
| The answer to a `Set` counts only the fills that are logged when it comes. | It never oversells, but a large fill in flight would use up a small setting that is then `done` with nothing open. |
| The desk goes by each fill's price. | It cannot tell two settings at one price apart. |
| The answer waits until the log has judged the earlier matches. | It is exact and changes no message. The desk already waited for those fills before it answered its caller. |

The answer can be lost, or come after the row has ended. The desk then counts every fill since it sent the `Set` as the setting's own, unless the fill is at the old price. That errs towards trading less.
