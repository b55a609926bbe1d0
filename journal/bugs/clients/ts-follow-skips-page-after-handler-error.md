# The TypeScript client skipped the page whose handler had failed

- **Found by** an independent check of dc4c931b.
- **Symptom.** After one failed write to its store, an application called `follow` again and stored one of four messages. Its acknowledgement deleted the other three.
- **Cause.** The cursor advanced before `handleEvents`, and the next `follow` kept it, although it is documented to start after the last acknowledgement.
- **Fix.** A failure of the handler restores the page's starting cursor, and each `follow` starts at `after` or the last acknowledgement. The Go `Follower`, `inbox --ack` and the console acknowledge only what they have taken, and needed no change.
- **Cost.** A second `follow` without `after` repeats the unacknowledged events, as documented.
- **Test.** "a page whose handler has failed is read again" in `client-ts`, which fails without the fix.
