# Wake-ups fall behind at one push service

- **Found by** the tester of the independent record.
- **Symptom.** 12,000 accounts of one relay had a device each at a service that answers in 200 ms, and got 500 messages a second. Wake-ups left at 159 a second, and were up to 54 s late after 24 s. The messages were on time.
- **Cause.** A host gets at most 32 requests at a time, and most devices share one host. That limit bounds the sockets, which count against the relay's open files, and keeps a slow host from taking them all.
- **Fix. None was tried; this is open.** Over HTTP/2 more requests would need no further socket, but the queue does not know a host's protocol. Raising the limit alone would let slow HTTP/1.1 hosts hold every connection.
- **Test.** `webpush.TestWakeUpsFallBehindAtOnePushService` is an expected failure.
