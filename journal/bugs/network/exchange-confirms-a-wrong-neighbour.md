# An exchange confirmed a neighbour that was not the nearest

- **Found by** seeds 90, 158, 181 and 313 of `TestRingConvergesAfterRandomFaultsAndSuccessions`, at 2edab1ba.
- **Symptom.** After restarts of a bulk relay, two adjacent accounts on small relays stayed unlinked. Each had agreed with an account of the bulk relay beyond the other. In a reduced epoch only a message's dead end repairs that.
- **Cause.** A peer confirms a short gap without a request if its dormant entry for the listed account is a nearest one. That flag means only that it knew nothing nearer.
  In three seeds a slot had no agreement, since it had been redirected or its request was lost, and the confirmation ended its retries. In seed 90 the bulk relay had failed before it released the slot.
  The digests of the agreements showed that, but only the successor compared them.
- **Fix.** A slot without an agreement always sends a request. The peer compares the digests too, and confirms no gap in an epoch in which they differ. All four seeds pass with only this change.
- **Tests.** `TestRedirectedSlotIsNotConfirmedByAnExchange` and `TestPeerDoesNotRenewAnAgreementThatTheSuccessorLacks`. Both fail without the fix. It was found and checked in simulation only.
- **Cost.** One link request for each such slot. A peer that resumes makes none.
- **What remains,** by reading: a peer that resumes keeps an agreement that the successor lacks until the account in between asks it. The ring stays wrong only if that account has a wrong agreement too.
