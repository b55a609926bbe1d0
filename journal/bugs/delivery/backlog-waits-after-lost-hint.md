# A message waited for minutes after its recipient was back

- **Found by** the runs at full size, and confirmed by a script.
- **Symptom.** With 71 absent recipients, and both ring neighbours of one restarted, its message arrived 91 to 94 s after its relay had returned, against a promise of 30 s. At full size the last message took 224 s. A message could fail meanwhile.
- **Cause.** Watches live in the two neighbours' memory, so no hint came. A relay with many absent destinations probes each only every 2 minutes.
- **Fix.** The origin is the only relay that survives every loss of a watch or hint, so it must ask. An absent destination that has had no request for 25 s gets a presence check: a routed request of 4 bytes, without the disk read, sealing and body of a probe. Its acknowledgement counts as a return hint. It is an ordinary hint on the wire, so no format changed.
- **Cost.** 5.9% more datagrams and 1.9% more bytes, with a tenth of the relays offline (simulated: 300 relays, 1,125 messages/s for 280 s, one run each). The p99 is the same. The ring neighbour of an account for which 40,000 relays wait gets up to 1,600 checks a second (calculated). Neither has run at full size. A congested relay sends only 5 checks a second, so with over 125 absent destinations it still takes longer.

| Also considered | Result |
|---|---|
| A probe every 25 s | Built. The script passed, for 7.2% more datagrams. But it doubles the attempts, each with its whole message, and failed six tests that bound them. |
| Each hop remembers the watches behind its next peer, and reports that link's end | Not built. A crash shows only on a link with keepalives, which cost more than the checks. |
| Watches on disk | Not built. They would not survive a relay that stays away. |

- **Test.** `meshtest/timing.TestBacklogResumesSoonAlthoughTheWatchesOfItsRecipientAreLost`, whose script failed at 748df51, and `TestPresenceCheckReplacesALostHintWithin30Seconds`. No existing test's limit changed.
