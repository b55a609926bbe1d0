# A refused export still moved accounts

- **Found by** an independent test of the operator's tools.
- **Symptom.** After the signer had refused a truncated export, the timer's next run published it as part of the snapshot's history. With an unchanged graph, 3,177 of 20,000 accounts moved.
- **Cause.** `graph import` overwrote the last good snapshot before `epoch sign` checked the new one.
- **Fix.** The import applies the signer's check before it overwrites its own `--previous` file. A real shrink now needs `--allow-shrink` on both commands. Changing only the documented timer would have left every installed one with the bug.
- **Cost.** A real loss of over 10% of the graph stops the import too until it has `--allow-shrink`, which is an upgrade step.
- **Test.** `scenarios/refused-export-moves-accounts`, which fails at 748df51. As found, it required the import to succeed; it now stops at the first failing command, as the timer does.
