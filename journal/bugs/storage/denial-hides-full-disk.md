# A denial on a full disk blamed the replicas

- **Found by** a review of the notices' reserve.
- **Symptom.** With only the reserve left, an unknown token got 503 with "no replica has confirmed that the relay's state is the latest", although all replicas were healthy.
- **Cause.** `RenewLease` replaced every error with that text.
- **Fix.** A failed renewal names the full disk or the full primary, if there is one.
- **Cost.** None; only the text of the 503 changes.
- **Test.** `meshtest/storage.TestSettingsAndDenialsLeaveSpaceForAcknowledgementsAndAStart`, which fail without the fix.
