# At an adopted relay's URL, a revoked token's event stream ended with 503

- **Found by** an independent test after dc4c931b, where the stream did not end at all. A later run of that test showed what its fix had left.
- **Symptom.** The stream ended with `unavailable` and the advice to repeat the request, instead of 401.
- **Cause.** The old relay dropped the error that ends the adopter's stream, because that stream could have another opener than the client's.
- **Fix.** If both have the same opener, a 401 ends the client's stream too.
- **Not fixed.** A stream that has forwarded nothing has no connection to the adopter, and so outlasts the revocation. Each of its lines needs a valid token of its own account.
- **Test.** `meshtest.TestEventStreamAtAnAdoptedURLEndsWithTheRevocationOfItsOpener`, which fails without the fix.
