# Open: a late tail drops the written-to list

- **Found by** an independent test of dc4c931b, by reading.
- **Symptom.** After an accepted loss, a stranger to whom the account had written counts as a stranger again, although the records have returned.
- **Cause.** `KindPeerList` is neither merged nor a subject of the quarantine.
- **Fix.** **Open.** A union would admit a stranger whom a missing or later record has removed. The list has only prefixes of IDs, which the quarantine cannot show or apply as allowances.
- **Test.** `meshtest.TestLateTailDropsTheWrittenToList` is an expected failure.
