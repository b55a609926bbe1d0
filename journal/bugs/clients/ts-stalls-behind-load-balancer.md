# Behind a load balancer, the TypeScript client waited 68 s for a frozen machine

- **Found by** an independent check of dc4c931b.
- **Symptom.** Clients whose long poll was at a frozen machine got no event until its timeout.
- **Cause.** The client probed its own URL, and another machine answered for it.
- **Fix.** At a URL that is not one machine's own, a read or a send is aborted and repeated once its response is two probe intervals late. Each consecutive failure doubles that, so a slow link still finishes. A long poll to a group lasts 5 s by default.
- **Not chosen.** Changing to the machines' own URLs, which a client behind a load balancer often cannot reach.
- **Cost.** A slow send behind a load balancer is posted again under its key, and ends as `unknown` if none succeeds.
- **Test.** "an idle follower sends only long polls, and requests leave a frozen machine behind a load balancer" in `client-ts`, which fails without the fix.
