# A closed standard error killed the relay

- **Found by** an independent test of the operator's tools.
- **Symptom.** The relay died of SIGPIPE at its next log line.
- **Cause.** Go exits at a broken descriptor 1 or 2 unless SIGPIPE is handled.
- **Fix.** The relay command handles SIGPIPE. Other commands still end with their reader.
- **Cost.** A relay whose log reader has exited runs on without a log.
- **Test.** `scenarios/closed-log-pipe-kills-relay`, which fails at 748df51.
