# A restarted former home hid a moved account

- **Found by** the simulator, while looking for a test of the delay after a former home's death. Its end of a trace restarted that relay.
- **Symptom.** A relay with 700 accounts exported some, without `account discard`, and was killed and restarted. With every relay up, messages for a moved account waited up to 126 s in the simulator (5 of 12 seeds over 10 s),
  and were still pending after 40 s on real processes (1 of 6 rounds at e187379c). Probes on varied paths arrived by chance.
- **Cause.** A relay claims the accounts of its keys directory until it has replayed its log, and then withdraws the exported ones. That broke the ring's rule that a neighbour is dropped only after it has been told, in three ways.
  The real home kept an agreement that the other end no longer had, and accounts at adjacent ranks are never probed.
  1. The former home hosted both neighbours. It ignored the real home's entry, because it had its own, and then closed the gap between its two accounts.
  2. A third relay replaced the real home's unverified entry by the former home's valid, outdated claim. It challenged the real home, but the answer came after the withdrawal, and then makes no entry.
  3. Eight such denials made a peer distrust the former home, and delete its unverified entries, nearest neighbours too.
- **Fix.** Whoever ends an agreement without the other's knowledge now says so. A relay sends a release when it drops an agreed entry for another's claim, or for the lack of one (2, 3). A withdrawal of an account that the receiver hosts counts as that release (1).
  Both frames exist in dc4c931b.
- **What failed.** Treating a late valid claim as a contact left failures in about a third of the cases: the slot's repair had just tried that account at the former home, and discarded the hint. Without the release of 3, 2 of 144 cases failed.
- **Test.** `overlay.TestRingBecomesExactAfterAFormerHomeRestartsWithMovedAccounts`. Without the fix 9 of its first 12 cases fail; with it, 144 cases pass. Three rounds on real processes had a longest delay of 1.1 s.
- **Cost.** One frame, and then one link request, for each such agreement.
- **Not this bug.** If the former home stays dead, a tester saw delays of 10 to 24 s. The simulator shows at most 3 s in 120 seeds of that case, so it has no test.
