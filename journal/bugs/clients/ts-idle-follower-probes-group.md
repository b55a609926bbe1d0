# An idle TypeScript follower probed its group every second

- **Found by** a review of dc4c931b.
- **Symptom.** Thirty idle seconds made 30 requests for `/v1/home`, beside 2 for events.
- **Cause.** A long poll counted as a slow request. The group's `timeout_factor` was ignored.
- **Fix.** A request is late only after its wait, and the probe interval grows by `timeout_factor`.
- **Not chosen.** A keepalive each second within the long poll. It keeps the 2 s, but wakes a phone's radio as often as the probe did, and earlier relays lack it.
- **Cost.** Silence shows only once a response is due. An idle follower makes one request in 5 s, and leaves a frozen machine within 7 s instead of 2 s; a send at the machine's own URL ends that wait.
- **Test.** "an idle follower sends only long polls, and requests leave a frozen machine behind a load balancer" in `client-ts`, which fails without the fix.
