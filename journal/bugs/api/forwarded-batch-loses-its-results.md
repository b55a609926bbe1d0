# A forwarded batch of sends lost its results

- **Found by** an independent check of dc4c931b.
- **Symptom.** At a machine that did not lead the opener's shard, 0.1 to 0.8% of the batches with a `Content-Length` got 200 and no results, although their messages were saved.
- **Cause.** Writing the response header closes the request's body. If the transport had yet to read that body's end, it got an error, and closed its connection to the leader.
- **Fix.** The forwarded body reports its own end after `Content-Length` bytes.
- **Rejected.** Enabling full duplex for every request. From reading net/http, an unread body then starts a second read on a connection that is reused.
- **Cost.** None.
- **Test.** `api.TestForwardedBatchKeepsItsResults`, which fails without the fix. On real processes, 0 of 12,000 batches broke.
