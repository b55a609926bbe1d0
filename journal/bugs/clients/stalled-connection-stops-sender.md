# One stalled connection could stop a `Sender` for good

- **Found by** [run 40](../../scale-runs.md#40-route-snapshots-on-a-limited-network), in which 4,523 sends of `meshlab` stayed unanswered 42 s after the congestion had ended.
- **Evidence.** On two load generators, the unanswered rows have the rate of one shard's `Sender`. Those from second 48 to 124 had been enqueued, and the later ones had not, although the window was half empty.
  So the `Sender`'s goroutine was blocked from second 124 on, when shard 3 served again after a minute. Its only wait without a limit is the WebSocket's handshake, because `meshlab` sets `MinResponseTimeout`.
  The run has no stack traces or sockets, so why that handshake got no response is not known. The machines were retransmitting hundreds of segments a second, and two had almost 4,000 connections open.
- **Cause.** `MinResponseTimeout` keeps the order of sends that nobody repeats, but also applied to a `Sender`, which repeats them. Its messages did not even expire during the handshake. By default that ends after 10 s.
- **The same with default options,** by reading. A stream's lines for another shard go through a substream, whose connection had no timeout while the link's own connections worked. The client still got keepalives,
  so it stayed connected, and got no further result, or no event of that shard.
- **Fix.** A `Sender` ignores `MinResponseTimeout`. A substream ends after 35 s without a response or keepalive, as an adopter's stream does.
- **Cost.** None measured. The run was not repeated.
- **Test.** `meshtest.TestSenderLeavesAStalledConnectionDespiteMinResponseTimeout` and `api.TestSubstreamEndsWhenOnlyItsConnectionStalls`, which fail without the fix.
