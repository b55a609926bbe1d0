# Refusing ambiguous exports, and ordering keys without a clock

## Exports with other columns

The importer took any file without a known header for a headerless list and read its first two columns. A Mastodon following list made
everyone follow `true`, and a dump of Mastodon's `follows` table made row IDs follow timestamps. Both exited with status 0 and a warning.

Requiring a header would have broken the documented headerless forms, SNAP's among them. The rules now are:

| File without a known header | Result | Reason |
|---|---|---|
| Numeric, separated by white space | first two columns | SNAP and KONECT put weights and times after the two ends |
| Any other with over two columns | refused | nothing says which two are meant |
| Two columns; the first row shares no account with any other, while others do | refused | that is what an unknown header looks like |
| Two columns otherwise | data | |

A list of header words was the first idea for the third row, and no list can be complete. The structural test needs no vocabulary. Its
price is that a real, isolated pair in the first row needs `--follower-column 1 --followee-column 2`.

`NULL`, `\N`, `true` and `Total` are refused and not skipped, because each is also a possible handle. Listing it in the accounts file
settles that, so a user called `null` cannot stop a publisher who exports accounts.

## Which key is current

The latest `issuedAt` won, and the relay's clock wrote it. A record dated 2099 beat every later key, so an operator could keep an account
that tried to leave, and a record made under a 1970 clock never took effect.

| Option | Why not |
|---|---|
| Refuse dates in the future | A record dated tomorrow passes the day after, and slow clocks still lose. |
| The last row wins | The snapshot must not depend on row order. |
| Prefer the key that the previous snapshot does not have | It flips back in the next epoch. |
| A counter in the record | The first home can start at the maximum. |
| Only a `submitted` column | Right, but every export that keeps old rows would stop at its first key rotation. |

Chosen: the publisher's `submitted` column decides, since the login that it records is the only proof of ownership anyway. Without it, a
record's signed list of the keys that it replaces decides. A key cannot be named before it exists, so nobody can win in advance. What
neither orders is refused with both line numbers.

A row under a handle that no longer exists used to be skipped, which silently removed a renamed account's key. It cannot be used either,
because the handle is the evidence of who submitted it. It is now an error if the record's account still exists.

## Independent check

Times without a zone are refused, but the same wrong order had another cause. One account's records with `submitted` as `2027-01-04T09:30:00Z` and as the later Unix time `1805565731` were compared
as microseconds, so **the replaced key won** without a warning. An integer has no known unit, so an account with both forms now stops the import (`TestIntegerAndTimeOfOneAccountAreNotCompared`).
A local time that is written as an integer, such as `20271031013000`, cannot be told from a serial number.
