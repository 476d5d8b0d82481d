# The Python client said that a call had not taken effect when it could not know

A model found both cases by reading the client. A bot that believed the error and tried again with a new id would have traded twice.

**Causes.**

- The client looked for a refused connection in an error's whole chain of causes. Python also puts there whatever error the caller is handling. So a blocking retry in an `except ExchangeNotAvailable` block that timed out
  was taken for another refused connection.
- A call with no answer was in doubt only if its body had a `request_id`. A batch has its ids further in, and `/cancel-after` and `DELETE /quotes` have none.

**Fix.** Each HTTP library's own error for a failure to connect now decides, and the chain is not read. Every call but a `GET` is in doubt when it gets no answer.

**Weighed.** A repeat that cannot connect is still `Unavailable`, though the call before it may have taken effect. The client could remember the ids that are in doubt, but not through a restart of the bot,
so no bot could rely on that. The manual says to keep the id.

**Test.** `clients/python/tests/test_doubts.py`.
