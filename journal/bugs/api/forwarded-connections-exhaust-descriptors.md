# Forwarded requests exhausted a machine's descriptors

- **Found by** an independent check of dc4c931b.
- **Symptom.** With 4,096 open files, a machine of a group announced 3,544 connections, and ran out of descriptors at 2,270 streams. Its next log segment ended the process.
- **Cause.** A forwarded request, a substream and a call of another shard each take a second socket, which no table counted. The reserve knew nothing of a group's logs, links and pushers, and a forwarded request never met the limit.
- **Fix.** Every socket to another machine or to an adopter counts for the client's connection that caused it, so evicting that connection frees both. The limit is checked before forwarding, and again when the leader has accepted the token. The operator is exempt. The reserve includes each log, each link's idle connections and each term's pusher. The group's port accepted any number of connections before their handshake, and now takes 64 at a time.
- **Cost.** A forwarded stream counts twice. The reserve is the worst case: with 4,096 open files, 3 machines and 12 shards, the limit is under 900.
- **Not fixed.** Between two machines, the ephemeral ports still bound the forwarded requests.
- **Test.** `meshtest.TestForwardedStreamsAreRefusedAtTheConnectionLimit` and `TestGroupPortAcceptsABoundedNumberOfSilentConnections`, which fail without the fix.
