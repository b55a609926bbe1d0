# One machine's expired certificate stopped the Go clients of a group

- **Found by** an independent check of dc4c931b.
- **Symptom.** With all three URLs given, `hypermesh send` exited, a `Sender` failed its message, and a `Follower` ended for good.
- **Cause.** A failed TLS handshake counted as permanent for the whole relay, although the client had already changed to another machine.
- **Fix.** If another machine has answered a probe, it counts as a failed dial: the request is repeated at the replacement, or later.
- **Cost.** None. A certificate that fails at every machine is still permanent.
- **Test.** `TestSendLeavesAFailedMachine` and `TestUntrustedCertificateIsPermanentOnlyIfNoMachineAnswers`, each of which fails without the fix.
