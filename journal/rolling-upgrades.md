# Upgrading a group one machine at a time

## The problem

The manual promised a rolling upgrade, but dc4c931b wrote one record version and exited at any later one. A build that only raised that
number ended both followers. So no fix could add a record.

## Options

| Option | Why not, or why |
|---|---|
| Commit the permitted version in the roster's log | The roster has no records, and dc4c931b's entries have no room for one. A change would need the roster's majority, which shards otherwise do without. |
| Put it in the machines' reports | A report expires after 1.5 s, so the version would fall whenever a machine is down, after records of the later one were written. |
| **Put it in the description that a machine gives when it connects** | The others already save that in `group.json`. dc4c931b ignores the member, and omits it, which means version 3. |

| The version of a record is | Why not, or why |
|---|---|
| that of the log at its append | Every export of an upgraded relay would be unreadable for dc4c931b, so moves would fail during a network's upgrade. |
| **that of its kind** | Only a log or an export that uses a new kind needs the new release. A new field costs a new kind. |

A leader takes the minimum over the roster's machines and those of every shard, so its own shard's members count even if its roster is
outdated. An import checks each record against it.

## What the rule does not cover

- A machine of dc4c931b that joins in the moment of the last upgrade can be admitted by a leader whose view is 100 ms old. It then exits
  at the first later record, and must be upgraded. It is a learner, so no shard stops.
- A downgrade while the machine is down. Downgrades are unsupported.

## A record that still cannot be applied

The term ends, and another replays the log 10 s later. A follower that only stores and votes keeps the shard alive for a leader that can
apply the record, and the test shows that. Retrying is simpler than a permanent state, and also heals a failed read. A panic in the replay is recovered, because
the engine is discarded anyway. A panic in a leader still ends its process: its engine shares the links with the other shards.
