# A long-running client never learned a group's new machines

- **Found by** an independent test of the clients at e187379c.
- **Symptom.** A TypeScript `follow` ran while the other two machines were replaced. When its own machine failed, it tried three dead URLs for good.
- **Cause.** The libraries read `/v1/home` again only when a request was late or had failed.
- **Fix.** A group's responses have `Hypermesh-Machines`, a checksum of the URLs, and both libraries ask again when it changes.
- **Not chosen.** A periodic request, since an idle follower must send only its long poll. A checksum in `Hypermesh-Group` would alternate with an earlier release's `true` behind a load balancer.
- **Cost.** 30 bytes a response.
- **Not fixed,** by reading. An open console may reach only the machines that its page was served with, until a reload. An adopted relay keeps the URLs of the adoption. A Go client learns nothing from a stream that is never silent for 0.5 s.
- **Test.** `client.TestClientLearnsReplacedMachinesWithoutAFailure`, its equivalent in `client.test.ts`, and `meshtest.TestResponsesShowAChangeOfTheGroupsMachines`, which fail without the fix.
