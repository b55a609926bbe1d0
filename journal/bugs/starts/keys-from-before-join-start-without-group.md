# Keys from before a join started a relay without its group

- **Found by** an independent check of dc4c931b, as a lead.
- **Symptom.** A backup from before `group join` restored a relay without the group at the machine's URL, which could deny the tokens of the group's clients.
- **Cause.** Only `group.json` made a relay a machine.
- **Fix.** A start refuses a data directory with a group's logs if that file is missing. If the data directory is lost too, nothing shows the join, so the guide asks for a new backup.
- **Cost.** None.
- **Test.** `TestKeysFromBeforeTheJoinAreRefused` fails without it.
