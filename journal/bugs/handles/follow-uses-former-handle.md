# `Follow` on a renamed `Account` failed with 403

- **Found by** a developer, from reading the Go client.
- **Symptom.** An `Account` whose sends and reads had outlived a rename could not start a `Follower`.
- **Cause.** A new `Follower` changed to the ID only after a connection of its own, and a subscription only with a cursor.
- **Fix.** The relay's earlier acceptance of the `Account`'s handle and token counts as that proof too. It costs one refused connection.
- **Test.** `TestFollowerOfAnAlreadyRenamedAccount`.
