# Relays without accounts never carried a message

- **Found by** an independent test of networks and addresses.
- **Symptom.** With the path between the two hosting relays blocked, their messages failed although both were linked to three other relays.
- **Cause.** First hops came only from route entries, and a peer without accounts has none.
- **Fix.** A scattered retry starts at such a peer if no entry is usable, and for half of the deflecting variations. A path that works is kept, as for any varied path. Networks without such relays route as before.
- **Cost.** Such a retry takes at least one more hop, and relays without accounts now carry transit traffic. Not measured.
- **Test.** `scenarios/one-blocked-pair-is-not-routed-around`, which fails at 748df51.
