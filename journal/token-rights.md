# A token's rights are part of the token

**Problem.** A token without a stored restriction could manage devices and export its account's key. That included every token of version 0.1, which
operators had given to bots and application servers when it could only send and read.

| Option | Fault |
|---|---|
| An upgrade step that says to replace such tokens | The default stays unsafe. |
| Treat a token without a record as restricted, and log a record for each owner's token | A first start would write one for each account, and an account can be created while the relay is stopped. |
| A flag in the account file, the log and the export | Three format changes. |
| **The prefix `hm_owner_`, reflected in the last 8 bytes of the stored hash** | Chosen. |

No format changes, and no restore or import can widen a token. A user also sees which kind they are about to paste. The hash keeps 192 bits, and an old token
has the marker with probability 2^-64. The price: the owner of an older account needs one new token from its operator before they can manage devices or leave.

## Using the features from the reference alone

A script with no code of the project used devices, dormancy, push (decrypting the payload and verifying the signature), preferences, restrictions and moves on
relays with three shards. It found three things:

- `PUT …/preferences` with only `accept` reset the quota, and with only the quota was refused. A `PUT` of only `messages_per_hour` would end a suspension. Omitted fields now keep their values.
- An owner could export to the relay that the account was on, which locked them out until an operator acted. That is refused.
- The reference named neither the field of the push key, nor where a relay's ID comes from, nor how to correct a wrong one.
