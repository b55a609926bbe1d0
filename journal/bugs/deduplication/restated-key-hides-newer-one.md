# A restated key hid a newer entry with the same key

- **Found by** [the stricter replay check](../../replay-from-every-start.md), in `TestLateTailsGiveTheSameSetsInAnyOrder`.
- **Symptom.** After a trim, a replay found another entry for a key than the live relay did. It showed for the marker of lost keys; by the code, a key that is used again after two moves could get the earlier message's status.
- **Cause.** The newest entry is the last one added, and compaction restated replaced entries too.
- **Fix.** Compaction restates only the newest entry of a key.
- **Cost.** One lookup for each restated entry.
- **Test.** That test, whose replay check fails without the fix.
