# At an adopted URL the handle "/" named "//", and TypeScript could not block "."

- **Found by** an independent test of the clients at e187379c.
- **Symptom.** Blocking "/" at an adopted URL blocked "//", and both accounts got 403. `setAllowed(".")` got 404 on any relay.
- **Cause.** A request was forwarded with the slash that routing adds. And `fetch` removes a dot segment, which only the console had allowed for.
- **Fix.** The slash is removed before forwarding, and the library names such an account by its ID. That costs a lookup for those two handles.
- **Test.** `meshtest.TestHandleOfSlashesNamesItsAccountAtAnAdoptedURL` and "a handle that is a dot segment" in `client.test.ts`, which fail without the fix.
