# An adoption over a slow link took all accounts offline

- **Found by** an independent check of dc4c931b.
- **Symptom.** With 1,000 accounts of 160 KB behind 20 Mbit/s, over 500 were still offline after 200 s, and the link had carried twice the needed bytes.
- **Cause.** The command ran 1,024 exports at once, whatever their size. They starved into their timeouts and began again.
- **Fix.** The bytes in transit are limited to those that the last second completed, and at least 1 MiB. The same script then moved all accounts in 85 s, where eight manual moves at a time take 86 s, with no interrupted export.
- **Rejected.** A fixed 1 MiB. With accounts of 100 KB that is ten at a time, each waiting for three commits, so a large relay on a fast link would need hours.
- **What failed.** The report also had "the file is not an account export". A temporary refusal for a read timeout was built and removed: its test passed without it, because the write deadline ends with the read deadline, and the client gets no response at all.
- **Test.** `command.TestTransferWindowFillsTheLinkAndKeepsTransfersShort`.
