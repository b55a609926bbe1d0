# In a browser, the TypeScript client reported `no` for a delivered message

- **Found by** a review of dc4c931b, and shown in Chromium.
- **Symptom.** A proxy dropped a send's 202, and then answered 503 `not_ready`. After 4 minutes `send` rejected with `no`, and the recipient had the message.
- **Cause.** A browser repeats a POST by itself when a reused connection closes before the response. `isDefinite` judged the repetition's refusal as that of the only request.
- **Fix.** Outside Node.js, a refusal is definite only if an identical request just before would have got it too: 400, 404, 409 and 413 from the relay.
- **Not chosen.** Keeping 429 definite. The limits on connections and open requests precede the check of the key. That first made the console hide "Edit" during a rate limit; it now offers it with a warning.
- **Cost.** In a browser, a send that only ever got 401, 403, 429 or `not_ready` ends as `unknown`.
- **Test.** `TestConsoleDoesNotDenyASendThatTheBrowserHasRepeated`, which fails without the fix.
