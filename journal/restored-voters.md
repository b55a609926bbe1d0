# Restored voters

A rebooted voter recovers what its disk may have lost from the other voters' reports. If most of them have lost the same records, the
reports agree on an old log. Three restored copies therefore served revoked tokens, and reported nothing. A power loss of all machines
looks the same and must need no operator, so the difference has to come from evidence on each disk.

| Option | Result |
|---|---|
| Permit `accept-data-loss` beside a leader | Rejected. The old log is served until the operator acts, and a mistaken command voids a healthy group's tokens. |
| `declare-restore` forces a recovery at the next start | Rejected. One restored machine of a healthy group would replace the newer logs. |
| A restored voter never answers | Rejected. One restored machine would stop a group whose other machines reboot, although nothing is lost. |
| Restored voters that are a quorum do not rejoin | Chosen. Every commit is on a majority, so it can be missing only if they are one. |

The evidence is an empty log, `declare-restore`, or a file whose inode and birth time differ from those that it holds, as after the guide's
`tar`. A mark in memory refutes the last. The state ends when the floor is durable, so machines can be restored one after another.

A report has no spare field, and dc4c931b refuses trailing bytes. A separate frame could be lost while the report arrives, and a new kind of
report would leave an old machine without answers. Queries were always odd, so a restored member uses even ones, and sets the lowest bit
in its answers. An old machine sees no difference, and counts as not restored.

For the logs of dc4c931b, the stamp of the host's own log shows a copy. An image that nobody declares and a damaged log give no evidence. The exhaustive model still has one failed
disk, for which the rule never applies.

`TestGroupFinishesRandomProcedures` fails in 8 of 16 seeds without the rule. On real processes, a restored machine of this release rejoined
three rebooted ones of dc4c931b.

With the rule, 1,999 of 2,000 seeds passed. In the other, the test ran `accept-data-loss` 5 s after the loss, when a timeout factor of 2 made the
command wait for 6 s. Its refusal named no next step, and the test ignored it. The refusal now says to repeat the command, and the test does.
