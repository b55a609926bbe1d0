package meshtest

// Known issue: a Sender's order across an unlisted handle depends on a rule that relays of dc4c931b lack.

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// releasedRelayTransport forwards no WebSocket, and adds resume to each line of the first batch. The relay then answers as dc4c931b
// does, which suspends no pair after a 404. That batch's response is lost once disconnect is closed.
type releasedRelayTransport struct {
	http.RoundTripper
	isReachable, hasBatch atomic.Bool
	disconnect            chan struct{}
}

func (r *releasedRelayTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !r.isReachable.Load() {
		return nil, io.ErrUnexpectedEOF
	}
	if request.Header.Get("Upgrade") != "" {
		recorder := httptest.NewRecorder()
		recorder.WriteHeader(http.StatusBadRequest)
		return recorder.Result(), nil
	}
	if request.URL.Path != "/v1/streams/messages" || r.hasBatch.Swap(true) {
		return r.RoundTripper.RoundTrip(request)
	}
	body := bytes.ReplaceAll(relaytest.Must(io.ReadAll(request.Body)), []byte(`"body":`), []byte(`"resume":true,"body":`))
	body = bytes.ReplaceAll(body, []byte(`,"resume":true}`), []byte("}"))
	request = request.Clone(request.Context())
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	response := relaytest.Must(r.RoundTripper.RoundTrip(request))
	defer response.Body.Close()
	select {
	case <-r.disconnect:
	case <-request.Context().Done():
	}
	return nil, io.ErrUnexpectedEOF
}

// This is an expected failure: the list's resend follows a later message to its other member.
func TestSenderReordersAListAtAReleasedRelay(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		forwarder := &http.Transport{DialContext: mesh.AddDevice().Dial}
		defer forwarder.CloseIdleConnections()
		transport := &releasedRelayTransport{RoundTripper: forwarder, disconnect: make(chan struct{})}
		relay := relaytest.Must(client.New(relays[0].GetURL(), client.Options{Transport: transport}))
		defer relay.Close()
		sender := relay.Account(users[0].ID, users[0].Token).NewSender()
		defer sender.Close()
		for _, sent := range []client.Message{{Recipients: []string{"next", "user1"}, Body: "first"}, {To: "user1", Body: "second"}} {
			relaytest.Must(sender.Enqueue(t.Context(), client.SendRequest{Message: sent}))
		}
		transport.isReachable.Store(true)
		users[1].WaitForBodies("second")
		users[2].Rename("next")
		mesh.PublishEpoch()
		close(transport.disconnect)
		if time.Sleep(time.Minute); !slices.Equal(users[1].ListBodies(), []string{"second", "first"}) {
			t.Errorf("the recipient has %q, expected the second message first; remove the known issue", users[1].ListBodies())
		}
	})
}
