# A late tail restored no keys

**Found by** an independent reading of the code. Accounts that were created or rotated in the lost records stayed without their keys.

**Cause.** `HandleLateRecord` ignored home records.

**Fix.** They are merged as a newer backup would be, unless the tail ends with the account's export or deletion, and the account store follows.

**Cost.** A returned key counts as the account's latest, even if another was made since.

**Test.** `TestLateTailRestoresKeysExceptThoseOfDeletedAccounts`. It covers the delivery engine; no test runs this through a whole relay.
