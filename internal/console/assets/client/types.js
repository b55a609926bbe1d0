// The JSON types of a relay's HTTP API. Times are RFC 3339 text, on the relay's clock.
/** Reports whether name is an account's ID, and not a handle. */
export const isAccountID = (name) => /^[0-9a-f]{32}$/i.test(name);
