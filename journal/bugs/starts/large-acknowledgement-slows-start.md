# A large acknowledgement slowed the next start

- **Found by** an independent check of dc4c931b.
- **Symptom.** After one acknowledgement of 4 million events with a history, a start took 25 s on a busy machine.
- **Cause.** Packing each chunk moved all remaining items of the index, also in the replay.
- **Fix.** The index moves its shorter side, which is the chunks: a hundredth as many. The same start then took 2 s, in one run on a busy machine.
- **Cost.** The work still grows with the number of chunks times those in one replay, which `checkpoint_bytes` bounds.
- **Test.** `transcript.TestPackingMovesFewItems`, which fails without the fix.
