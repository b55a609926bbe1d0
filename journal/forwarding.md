# A forwarder without per-message state, and a table without radius bands

## Detours

The plan was for the forwarder to keep each request until the next hop acknowledged it, with a timer.
But a 16 KiB body is 14 datagrams, so at 1% loss one frame in eight would lose a fragment on each hop,
and the link needed retransmission anyway. Once the link is a reliable stream it already holds the
unacknowledged frames and already has the timer. The forwarder therefore keeps nothing: when the link
reports silence, it parses those frames again and sends copies elsewhere. A single lost datagram then
acts as a hedge, since both the retransmission and the detour go on.

The frame holds the bound that the silent peer's entry set, and nothing else beats that bound.
Storing the incoming bound as well looked necessary. It is not: that bound is the distance of an
account hosted on this relay, which the next hop must beat in any case.

Two limits come from reasoning about overload, not from a failure. A last hop is never detoured, since
every other route ends at the same silent relay, and one silence detours at most 256 requests.

Receipts could skip relays on the way back when a direct link exists. That was rejected without
measurement: a receipt is unacknowledged, so a link that is cut one way would swallow every shortcut.

## Next-hop search

The plan was an index by radius band and angle. With r = R - 0.5 ln k, distance is ordered by about
gap / k^0.25, so even an account with a million followers wins from only some 20 times the gap of a
typical one. One list in ring order, walked outward with a lower bound, should then stop after a few
entries. It also serves the overlay's ring queries, which bands would not.

Measured with `BenchmarkNextHopInFullTable` (41,460 entries, power-law radii, 65,536 targets, table in
cache): 0.51 µs and no allocation, against a target of 2 µs. Bands were not built.
