# A machine with an old epoch denied a valid token

- **Found by** a recorded run on real processes, once.
- **Symptom.** A group's machine was paused through an epoch that swapped two handles, and then led two shards. For 1.3 s a current handle with its valid token got 403.
- **Cause.** The machine's own node and each term activate epochs separately. The request was routed by the node's epoch, and judged by the term's. An operator's request could reach the wrong
  shard in the same way, and so could a line or an acknowledgement that another shard had routed.
- **Fix.** A request carries the epoch in which its name was resolved, and any machine or term with a later one resolves it again. That also ends a loop between two machines that disagree.
  A line or an entry cannot be routed again in order, so it gets `not_ready` if the shard that its name has here accepts its token.
- **Cost.** One more header between machines, which dc4c931b passes on unread.
- **Test.** `meshtest.TestMachineWithAnOldEpochRoutesByThatOfTheLeaders` and `TestShardWithAnOldEpochCausesNoDenialAtAnother`. Both get 403 without the fix.
