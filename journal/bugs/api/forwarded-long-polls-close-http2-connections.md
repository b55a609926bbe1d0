# A group closed connections that carried valid long polls

- **Found by** an independent check of dc4c931b.
- **Symptom.** Of 1,500 long polls over HTTP/2 at a machine that did not lead their shard, 600 ended without a response.
- **Cause.** A forwarded request counted as one without a token until the leader's response header, which for a long poll is its end.
- **Fix.** The leader sends the interim status 102 when the poll starts to wait, if the forwarding machine has asked for it. An adopted relay asks `whoami` instead, because a proxy before the adopter may not pass an interim response. No interim response reaches a client any more, which had also cleared the headers set so far.
- **Cost.** One write for each forwarded poll that waits, and one request at an adopted URL. A leader of dc4c931b does not report.
- **Test.** `meshtest.TestForwardedLongPollIsNotEvicted`, which fails without the fix.
