# A hidden rename reorders a repeated batch

- **Found by** a recorded run on real processes.
- **Symptom.** A batch named one recipient by its new handle and by its ID in turns, while a partition hid that epoch from the sender's relay. The client timed out, and repeated it. The lines by ID arrived first. dc4c931b does the same.
- **Cause.** A relay that has not heard of the epoch refuses the handle with 409, which is final and holds no later line. The repetition after the epoch's arrival then saves it.
- **Fix.** None. The relay would have to know that it may lack an epoch, which is the open problem of `partitioned-relay-resolves-passed-handle`.
- **Consequence.** The recorded run with faults had just been added to CI, and can show this at random. It was taken out again, instead of excusing the finding or omitting the fault.
- **Test.** The scenario `hidden-rename-reorders-repeated-batch`, an expected failure.
