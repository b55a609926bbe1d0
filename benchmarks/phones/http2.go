package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

// openResponse returns the body of a GET request.
func openResponse(ctx context.Context, transport http.RoundTripper, url, token string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Accept": {"text/event-stream"}}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("%s returned %s", url, response.Status)
	}
	return response.Body, nil
}

// connectHTTP2 reads server-sent events, and makes each send and acknowledgement a request on the same connection.
func connectHTTP2(ctx context.Context, transport http.RoundTripper, home *cluster.Process, handle, partner string, events clientEvents) (func(string), error) {
	relay, err := client.New(home.APIURL, client.Options{Transport: transport})
	if err != nil {
		return nil, err
	}
	account := relay.Account(handle, home.Accounts[handle])
	body, err := openResponse(ctx, transport, home.APIURL+"/v1/accounts/"+handle+"/events?types=message", home.Accounts[handle])
	if err != nil {
		return nil, err
	}
	startRequest := func(call func() error) {
		go func() {
			if err := call(); err != nil {
				events.handleError(err)
			}
		}()
	}
	startRequest(func() error {
		defer body.Close()
		for lines := bufio.NewScanner(body); lines.Scan(); {
			var event client.Event
			if data, found := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); found && json.Unmarshal(data, &event) == nil && event.Type == client.EventMessage {
				events.handleBody(event.Body)
				startRequest(func() error { return account.Acknowledge(ctx, event.Cursor) })
			}
		}
		return fmt.Errorf("the event stream of %s has ended", handle)
	})
	return func(text string) {
		startRequest(func() error {
			_, err := account.SendOnce(ctx, client.Message{To: partner, Body: text, IdempotencyKey: text[:indexSize]})
			return err
		})
	}, nil
}
