# Anonymous connections kept relays without UDP from joining

- **Found by** an independent test of networks and addresses.
- **Symptom.** 24 idle TLS connections from one host took all of a gateway's slots.
- **Cause.** Slots went to whoever came first, and were never taken back.
- **Fix.** When the slots are full, a new connection replaces the oldest of the address, or IPv6 /64, that has most. One that carries a link yields only to a smaller share or an outbound connection. Requiring a link alone would not do, since relay keys are free. Likewise one peer gets at most 2 of the 8 inbound connections inside links.
- **Cost.** At a full gateway, an honest client can lose its connection if its address has the most, as behind a shared NAT. Not measured.
- **Test.** `scenarios/anonymous-connections-block-tcp-fallback`, which fails at 748df51.
