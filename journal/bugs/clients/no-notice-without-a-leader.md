# The libraries gave no notice while a shard had no leader, or a relay was behind

- **Found by** the run at full size, with 138,221 late notices, and reproduced on a group of three real processes.
- **Symptom.** Without a majority, or with every leader killed at its election, TypeScript's `follow` gave no `failed` event by 30 s after the deadline. The Go `Follower` did. But it gave none while the relay answered status requests and its stream was behind.
- **Cause.** [No machine can give that notice](../../notices-without-a-leader.md). Only the console had one of its own. The `Follower` requested each status in turn, and left a failed one to the stream without a limit.
- **Fix.** Both raise the notice by their own clock, within 27 s of the deadline. A status only withholds it, or gives it its reason.
- **Cost.** A reader that is minutes behind with thousands of messages can get `unknown` for a delivered one, before `delivered`. A `Follower` has one more goroutine, and scans its pending messages twice a second instead of once.
- **Test.** `TestFollowerGivesNoticesWhileItsStreamIsBehind` fails without the fix, as do TypeScript's "follow gives the due notices" cases that expect one. `TestFollowerGivesNoticesWhileItsShardLacksALeader` covers what already worked.
