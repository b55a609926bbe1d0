# The Event of a SocketEvent had no Deadline

- **Found by** an independent test of the clients and connectors.
- **Symptom.** A handler of `client.Event` saw the zero time, which precedes every retry's deadline, and so ignored the failure.
- **Cause.** `SocketEvent.Deadline` shadowed the newer `Event.Deadline`.
- **Fix.** The outer field is removed. The selector `Deadline` now names the embedded one.
- **Cost.** Go code that sets `Deadline` in a `SocketEvent` literal no longer compiles, which is an upgrade step.
- **Test.** `TestEventOfASocketHasItsDeadline`, which fails without the fix.
