#!/bin/sh
# Sends messages, reads the account's events and acknowledges them, using only curl.
#
#   HYPERMESH_URL=http://127.0.0.1:7401 HYPERMESH_ACCOUNT=alice HYPERMESH_TOKEN=hm_... ./conversation.sh bob
set -eu
recipient=${1:?usage: conversation.sh RECIPIENT}
account_url=$HYPERMESH_URL/v1/accounts/$HYPERMESH_ACCOUNT

call_relay() {
	curl --silent --show-error --fail-with-body --header "Authorization: Bearer $HYPERMESH_TOKEN" "$@"
}

echo "# One message. With an idempotency key, a retry cannot send it twice."
call_relay --retry 5 "$account_url/messages" \
	--data "{\"to\": \"$recipient\", \"body\": \"hello from curl\", \"idempotency_key\": \"$(date +%s)-$$\"}"

echo "# A batch: one message a line, one result a line."
call_relay "$HYPERMESH_URL/v1/streams/messages?account=$HYPERMESH_ACCOUNT" --data-binary @- <<LINES
{"to": "$recipient", "body": "first of a batch"}
{"to": "$recipient", "body": "second of a batch"}
LINES

echo "# The unacknowledged events, waiting up to 10 s for the first."
page=$(call_relay "$account_url/events?wait=10s")
printf '%s\n' "$page"

echo "# Acknowledging the page's cursor lets the relay delete them."
cursor=$(printf '%s\n' "$page" | sed 's/.*"cursor":"\([^"]*\)"}$/\1/') # or: jq -r .cursor
call_relay "$account_url/events/ack" --data "{\"cursor\": \"$cursor\"}"
