# `quarantine apply` gave a former owner's contacts to the next creation

- **Found by** an independent check of dc4c931b.
- **Symptom.** A loss hid an owner's blocks and preferences. The account was then deleted and created again, and applying the quarantine gave them to its new owner.
- **Cause.** Only a purge in the tail ended a plan's settings. Events and tokens were also compared with the deletions of the present log.
- **Fix.** A plan omits the contacts and preferences that precede a recreation. The operator's restriction stays, as it does through a deletion.
- **Cost.** If both creations have one owner, that owner repeats those choices.
- **Test.** `meshtest.TestQuarantineGivesNoChoiceOfAFormerOwnerToTheNextCreation` fails without the fix.
