# Unix times in different units let a replaced key win

- **Found by** a review of the journal at dc4c931b.
- **Symptom.** A record that was submitted at a time in milliseconds beat a later one in seconds.
- **Cause.** Integers are compared as serial numbers.
- **Fix.** The import stops if one account has two integers that are both times of 2001 to 2096, in different units. Serial numbers would have to differ by a factor of 250 above 10^9 to meet that.
- **Test.** `importer.TestUnixTimesInDifferentUnitsAreNotCompared`, which fails without the fix.
