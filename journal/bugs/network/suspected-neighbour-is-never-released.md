# A neighbour that was replaced while suspected was never told

- **Found by** seed 243 of `TestRingConvergesAfterRandomFaultsAndSuccessions`, after [the other fix of its seeds](exchange-confirms-a-wrong-neighbour.md).
- **Symptom.** After a partition of 1 s, an account stayed outside the ring of a reduced epoch. In a full one, only a probe would find it.
- **Cause.** Its neighbours' relay had suspected it and linked around it, and sent no release to a suspected peer. Its own relay had noticed nothing. Other accounts had joined on both sides of it meanwhile, so at its return no slot faced it.
- **Fix.** The release waits while the peer is suspected, and for 3 to 6 s more. It is dropped if the slot has that neighbour back, or the link ends. Sending it at once would queue it on the link, and undo every agreement that a partition's end restores.
- **Test.** `TestSuspectedNeighbourIsReleasedAfterItsReturn`, which fails without the fix, as does that seed. It was found and checked in simulation only.
- **Cost.** 24 bytes for each such slot, and a table lookup every 3 s while its peer is suspected.
