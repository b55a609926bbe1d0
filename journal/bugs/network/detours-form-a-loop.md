# Two machines were each other's detour

- **Found by** an independent check; dc4c931b has it too.
- **Symptom.** A firewall reset the connections to a leader's group port. A few sends through a healthy machine waited 6 s and got `not_ready`, long after a successor served.
- **Cause.** Both healthy machines still heard that leader, so each chose the other as its detour. A request used up its three hops, and could then only wait for a local term.
- **Fix.** A detour must report a link to the leader.
- **Test.** `relay.TestDetourIsLinkedToTheLeader`. The emulated network cannot refuse the connections of one direction, so only the tester's script shows the whole case.
