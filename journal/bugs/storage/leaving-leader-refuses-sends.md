# A leader refused sends while it left because of its disk

- **Found by** one failure of `meshtest.TestGroupServesThroughAFailingDisk`. Four of six loops of that test under load repeated it within a minute.
- **Symptom.** A send got 429 "the relay's storage is full or behind", 2 ms after the leader had begun a transfer.
- **Cause.** A handover first holds new requests, but a member with a stalled disk transfers by itself. Its term went on taking requests, and a log that transfers takes no messages.
- **Fix.** Such a member announces the transfer one tick before it starts (`Member.IsLeaving`), and the machine holds new requests from then on. Holding them only during the
  transfer would refuse those that have just passed. Accepting them would turn a refusal into an unknown outcome.
- **Cost.** Such a transfer starts 100 ms later. A line of an open stream can still get the refusal, for one round trip.
- **Test.** `meshtest.TestLeaderWithAStalledDiskRefusesNoSendWhileItLeaves`, which failed in 3 of 3 runs without the fix.
