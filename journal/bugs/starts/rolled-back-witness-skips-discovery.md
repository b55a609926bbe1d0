# A rolled-back witness counted as one that was never told

- **Found by** an independent test of [a fix for slow starts](unannounced-witness-delays-start.md), which caused it.
- **Symptom.** After two disk images, the home served its old log without `data_loss`.
- **Cause.** An image from before the witness was named has the same identity and no version mark.
- **Fix.** That fix is undone, at the cost of its delay.
- **Test.** `scenarios/rolled-back-witness-skips-discovery`.
