# A message lost its status when one delivery exceeded the share

- **Found by** an independent check of dc4c931b.
- **Symptom.** A message to several recipients got 202, and at once its status, `retry` and `cancel` got 404.
- **Cause.** The delivery for a stalled recipient failed at once, and was forgotten because it fitted no share.
- **Fix.** It is kept like any failure. An account's refused deliveries may take half of its allowance, and beyond that the whole message gets 429.
- **Cost.** A list with an offline member can now be refused: in the reproduction's 200 MB disk, once the member's backlog and about 8 MiB of failures are stored. Other conversations go on. Dropping the oldest failures with a record would avoid that, but is the same loss of a status.
- **Test.** `delivery.TestDeliveryBeyondTheShareCanBeRetried`, which fails without the fix. `TestDeadRecipientAtItsLimitFailsAloneAtOnce` required 300 such messages in 1 MiB, which only forgetting allowed. It now requires that 170 to 200 are saved and keep their statuses, that the others get 429, and that the live recipient stays reachable.
