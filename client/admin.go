package client

import (
	"context"
	"net/http"
)

// Admin makes requests with a relay's admin token. It is safe for concurrent use.
type Admin struct {
	client *Client
	token  string
}

// Admin returns the operator's view of the relay.
func (c *Client) Admin(token string) *Admin { return &Admin{c, token} }

func (a *Admin) newRequest(method, path string) request {
	return request{method: method, path: path, token: a.token}
}

// GetStatus returns the relay's status and counters.
func (a *Admin) GetStatus(ctx context.Context) (RelayStatus, error) {
	return callJSON[RelayStatus](ctx, a.client, a.newRequest(http.MethodGet, "/v1/status"), nil)
}

// ListPeers returns the relay's links.
func (a *Admin) ListPeers(ctx context.Context) ([]Peer, error) {
	list, err := callJSON[PeerList](ctx, a.client, a.newRequest(http.MethodGet, "/v1/peers"), nil)
	return list.Peers, err
}

// TraceRoute sends a probe to the home relay of target, and returns its path.
func (a *Admin) TraceRoute(ctx context.Context, target string) (Trace, error) {
	return callJSON[Trace](ctx, a.client, a.newRequest(http.MethodGet, "/v1/traces/"+escapeSegment(target)), nil)
}
