# A redirect needed an existing link

- **Found by** an independent test of the redirect's fix.
- **Symptom.** In a mesh of 31 relays, no move to a new, ready relay could be cancelled without `--force`.
- **Cause.** The request for the renunciation used only a link that was already there.
- **Fix.** The old home asks all of its peers for the destination's endpoint, and dials it.
- **Cost.** One datagram to each peer, up to four times for a redirect. Two relays without a common peer still cannot ask each other, since nothing maps IDs to endpoints; how often that happens at full size was not measured.
- **Test.** `meshtest.TestRedirectReachesADestinationWithoutALink`.
