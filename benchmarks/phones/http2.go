package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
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

func newHTTP2Transport(trust *tls.Config) *http.Transport {
	return &http.Transport{TLSClientConfig: trust.Clone(), ForceAttemptHTTP2: true}
}

// openEventStream returns a function that returns the data of the next server-sent event. The stream ends with ctx.
func openEventStream(ctx context.Context, transport http.RoundTripper, url, token string) (readData func() ([]byte, error), err error) {
	body, err := openResponse(ctx, transport, url, token)
	if err != nil {
		return nil, err
	}
	lines := bufio.NewScanner(body)
	return func() ([]byte, error) {
		for lines.Scan() {
			if data, found := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); found {
				return data, nil
			}
		}
		return nil, fmt.Errorf("an event stream has ended with error %w", cmp.Or(lines.Err(), io.EOF))
	}, nil
}

// connectHTTP2 reads server-sent events, and makes each send and acknowledgement a request on the same connection.
func connectHTTP2(ctx context.Context, transport http.RoundTripper, home *cluster.Process, handle, partner string, events clientEvents) (func(string), error) {
	relay, err := client.New(home.APIURL, client.Options{Transport: transport})
	if err != nil {
		return nil, err
	}
	account := relay.Account(handle, home.Accounts[handle])
	readData, err := openEventStream(ctx, transport, home.APIURL+"/v1/accounts/"+handle+"/events?types=message", home.Accounts[handle])
	if err != nil {
		return nil, err
	}
	events.startRequest(func() error {
		for {
			var event client.Event
			data, err := readData()
			if err = cmp.Or(err, json.Unmarshal(data, &event)); err != nil {
				return err
			}
			if event.Type == client.EventMessage {
				events.handleBody(event.Body)
				events.startRequest(func() error { return account.Acknowledge(ctx, event.Cursor) })
			}
		}
	})
	return func(text string) {
		events.startRequest(func() error {
			_, err := account.SendOnce(ctx, client.Message{To: partner, Body: text, IdempotencyKey: text[:indexSize]})
			return err
		})
	}, nil
}
