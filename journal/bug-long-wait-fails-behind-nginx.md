# A long poll of over 60 s got 504 behind nginx

- **Found by** an independent test of the clients and connectors.
- **Symptom.** `inbox --wait 2m` failed after a minute behind nginx with default settings.
- **Cause.** The relay wrote nothing while it waited.
- **Fix.** After 45 s it starts the response, and writes a newline every 15 s.
- **Cost.** A refusal that arises after those 45 s gives an empty page, and the next request reports it.
- **Rejected.** A lower cap on `wait`, which weakens the promise.
- **Test.** `scenarios/long-wait-fails-behind-nginx`, which fails without the fix.
