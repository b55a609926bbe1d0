# After one refusal, a Go `Sender` with overlapping lists saved 20 messages a second for good

- **Found by** an independent test of the clients at 2edab1ba.
- **Symptom.** One account wrote 100 lists a second, in turn to [bob, carol] and [bob, dave]. After 3 s of 503s, 7 to 19 were saved a second. The window filled, and from 4 minutes on sends failed with `predecessor_refused`.
- **Cause.** Only a queue's first line had `resume`. The second had a pair that was still suspended, and its refusal suspended the shared pair again. So each resend of the whole queue saved one line.
  Behind a recipient that was refused for good, another pair of that queue was never resumed.
- **Fix.** The `Sender` remembers the pairs of refused lines. A line with one gets `resume` as soon as no unanswered line shares a pair with it, and until then holds back the later lines of its pairs.
- **Not chosen.** `resume` on each pair's first line. It also resumes the line's other pairs, so it would overtake a refused line that shares one.
- **Cost.** A backlog of lists that share one recipient takes a round trip for each further recipient that was refused.
- **Test.** `TestSenderRecoversFromARefusalOfOverlappingLists` and `TestRefusedPairDoesNotDelayOneThatASavedListConnectsToIt`, which fail without the fix.
