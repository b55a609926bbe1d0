# Admitting anonymous and excess clients

Both problems came from reading the code, not from a run. The constants were chosen by arithmetic and not tuned.

## Snapshot uploads

**Problem.** A relay serves two snapshot uploads at once, so that a snapshot spreads as a tree, and abandoned only those
below 64 KiB in 15 s. Two clients at that rate could hold both slots for 18 hours with a 281 MB delta.

| Option | Verdict |
|---|---|
| A higher minimum rate, or a deadline | Downloads cannot resume, so a volunteer on a slow line would never finish. |
| Serve linked peers only | Relay keys cost nothing, and a linked peer can be slow too. |
| More slots | Flattens the tree, and a client only needs more connections. |
| **A slow upload continues without a slot** | Slow clients use little bandwidth, which is what slots ration. |

An average rate would be wrong, because socket buffers take the first megabytes at once. So credit is capped at 5 s.
When the table is full, the slow upload with the fewest bytes is cancelled. Cancelling the oldest would let none finish
when the relay's own uplink is the slow part. One slot per address keeps a single client from holding both by reconnecting.
On loopback sockets, a second download completes while the first is stalled, and the first still finishes.
A client with several addresses, or one that fills the 64 connections, can still keep one relay busy.

## API connections

**Problem.** `netutil.LimitListener` stops accepting at the limit, so further clients waited in the listen queue until
their own timeout, and could not tell whether a send had been read.

Closing them at once is quick, but just as ambiguous. So up to 64 excess connections are kept for 5 s and answered with
429, which promises that nothing was sent. Only those beyond that are closed.
