# After one outage of an overloaded home, its senders refused nothing

- **Found by** an independent tester of 2edab1ba, on real processes.
- **Symptom.** 40 pairs offered 800 messages a second to a home that took 240. After one pause of 30 s no send was refused, and 27,673 of 71,189 that were saved long after the return failed. With dc4c931b, 55,971 did.
- **Cause.** A message behind its pair's waiting ones bypassed every rule against a standing queue, for as long as one of those was left.
- **Fix.** Once its recipient answers, a pair that has had 8 such messages for 10 s is refused until its backlog has left.
- **Cost.** A busy pair whose backlog needs over 10 s to drain now gets 429, also if its messages would have been in time.
- **Test.** `admission.TestPairThatKeepsAddingToItsBacklogIsRefusedOnceItsRecipientAnswers` fails without the fix. In the tester's script no message failed, and 71,187 were refused.
