# A late tail revoked a token that was created after the loss

- **Found by** an independent test of the late tail fixes.
- **Symptom.** A device was signed out with 401 when a tail turned up in which its account had moved away and back.
- **Cause.** After a discard in the tail, every valid token was revoked, because nothing distinguished new tokens from those of the earlier stay.
- **Fix.** Every served account gets a baseline when a loss is reported. A tail with a discard is merged against it, and revokes only tokens that it lists.
- **Cost.** After a loss, the move state of each account holds its policy and 8 bytes for each token. A loss that an earlier version reported has no baseline, and one that only its tail reveals gets it too late; both still revoke such a token.
- **Test.** `scenarios/late-tail-revokes-token-created-since-loss`.
