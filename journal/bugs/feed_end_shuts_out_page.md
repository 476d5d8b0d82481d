# The end of a guarded feed missed the typed client, and shut the page out

A model saw the first half once, after 0.5.0. Another showed both halves on real processes.

**How it showed.** A feed with cancel on disconnect closed. The typed client then placed an order that nothing guarded, and its repeat of a call from before the end opened after the cancel. A page that was open on the same daemon had its orders refused, until some program opened another such feed.

**Cause.** The daemon told a dead session's calls from others by the age of their connection. The typed client opens new connections as it needs them, and a browser keeps old ones. By reading, a feed that was still waiting to be granted also let old connections through, although it could yet be refused.

**Fix.** A feed and its calls can name their session in the header `Veil-Session`. A call whose session is not open places nothing. The typed client names each guarded feed, and a repeat keeps the name of its first attempt. The page says that it has no session. For a caller that names none, only a feed that has been granted lets an old connection through.

**Cost.** A `Wallet` whose guarded feed has ended places nothing until it opens another, even if another program's feed is open. A caller that sends no name is still judged by its connection.

**Tests.** `clients/python/tests/test_sessions.py` and `tests/repro/feed_end_shuts_out_page.py`. No test has the feed that waits.
