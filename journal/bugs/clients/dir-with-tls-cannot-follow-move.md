# With `--dir` and TLS, a command never reached the account's new home

- **Found by** an independent check of dc4c931b.
- **Symptom.** `inbox --follow` retried forever with "the server is not this directory's relay".
- **Cause.** The client of the new home inherited a TLS configuration that trusts only the directory's relay.
- **Fix.** `Options.NewHomeTLS` applies from the first move on. The commands set it to `--ca-file`, or the system's roots.
- **Cost.** One more option of the Go client.
- **Test.** `TestNewHomeIsVerifiedWithItsOwnTLS`, which fails if `ConnectHome` ignores the option.
