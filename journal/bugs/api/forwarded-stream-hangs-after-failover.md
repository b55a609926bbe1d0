# A forwarded stream stays open and silent after its leader is killed

- **Found by** an independent tester of 2edab1ba, under saturation.
- **Symptom.** An HTTP/1.1 event stream through a follower neither ended nor got an event or a keepalive, without a time limit. Two of four were still silent 130 s after a kill, with 451,540 deliveries unread. The Go client reconnects after 40 s. One traced run of the failover reproduction had over 1% of its messages wait about 48 s, in no relay's queue, which fits that.
- **Cause.** The proxy aborts a broken response with a panic. net/http then reads the rest of the request's body before it closes the connection, and the forwarding had cleared the read deadline.
- **Fix.** The forwarding machine closes an aborted HTTP/1 connection itself, and leaves a deadline on every other.
- **What failed.** An expired read deadline alone is not enough: net/http clears it if the proxy's own read is pending. And a leader's stream is not chunked, so its death can also look like a clean end. The client got that end, but the connection stayed open.
- **Test.** `api.TestForwardedStreamEndsWithItsLeader` fails without the fix. The tester's script showed 4 of 20 streams hung, and now has none open 3 s after any of four kills.
