# A late import dropped the messages of an earlier stay

- **Found by** an independent random test on processes, [repeated at 7f7df930](../../owners-in-late-tails.md#random-runs-on-processes).
- **Symptom.** An account left a relay and returned, and the return was lost with current keys. The tail restored only the messages that had arrived elsewhere.
- **Cause.** As [for a transfer](former-home-drops-late-message-of-its-earlier-stay.md), the restored log's pair had outlasted the purge of its mailbox.
- **Fix.** A pair proves nothing about a late message of an earlier stay, unless the account has changed since the loss, as by an import with its own pairs.
- **Cost.** Such a message can be repeated, marked `recovered`, if neither the merged stamps nor an arrival mark name it.
- **Later.** [A rotation, or an earlier loss,](purged-mailbox-vouches-for-late-import.md) still dropped one.
- **Test.** `meshtest.TestLateImportRestoresAMessageOfAnEarlierStay` fails without the fix. `TestLateImportRepeatsNoMessageOfARepeatedImport` covers the exception.
