package api

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strings"

	"mosaiccommons.example/hypermesh/client"
)

// An adopted relay of dc4c931b forwards its clients' streams. It waits for the response header, but knows no nonce.
// This file recognizes its requests, which are the only open ones that need none.

// forwardedResultPrefix makes a result invalid JSON, so that no other client can take it for a confirmation.
// That relay discards all text up to the first comma.
const forwardedResultPrefix = "only for an adopted relay; a client must repeat the nonce: "

// A forwardedLineTest reports whether line is the first that such a relay writes to a stream that it has opened with account and token.
type forwardedLineTest func(line []byte, account, token string) bool

// hasForwarderHeaders examines only the headers that proxies pass unchanged.
func hasForwarderHeaders(r *http.Request) bool {
	return strings.HasPrefix(r.UserAgent(), "Go-http-client/") && r.Header.Get("Content-Type") == "" && r.Header.Get("Accept") == ""
}

func isForwardedSend(line []byte, account, token string) bool {
	return bytes.HasPrefix(line, []byte("{")) && json.Valid(line) && string(completeLine(line, account, token)) == string(line)+"\n"
}

func isForwardedCommand(line []byte, account, token string) bool {
	var command client.StreamCommand
	if json.Unmarshal(line, &command) != nil {
		return false
	}
	command.Operation, command.Account, command.Token = client.OperationSubscribe, account, token
	return bytes.Equal(appendValue(nil, command), line)
}
