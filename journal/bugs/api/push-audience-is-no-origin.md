# A push request's audience was not always an origin

- **Found by** a design review of dc4c931b, by reading.
- **Symptom.** An endpoint with `:443` or upper case kept those in `aud`, which a push service may refuse.
- **Cause.** The claim was the scheme and the host as written.
- **Fix.** It is the serialized origin.
- **Cost.** None.
- **Test.** `webpush.TestAudienceIsTheEndpointsOrigin` covers the serialization. No real push service was tried.
