package bulk

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/dial"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	dialBackPrefix = "\xffhypermesh dial-back v1\x00"
	// DialBackDatagramSize is the size of the datagrams of a reachability check.
	DialBackDatagramSize = len(dialBackPrefix) + len(Nonce{})
	// dialBackDatagramCount guards the check against packet loss.
	dialBackDatagramCount = 3
)

// Nonce identifies the datagrams of one reachability check.
type Nonce [16]byte

// ParseDialBackDatagram returns the nonce of a datagram that a reachability check sent.
func ParseDialBackDatagram(datagram []byte) (Nonce, bool) {
	if len(datagram) != DialBackDatagramSize || string(datagram[:len(dialBackPrefix)]) != dialBackPrefix {
		return Nonce{}, false
	}
	return Nonce(datagram[len(dialBackPrefix):]), true
}

// DialBackRequest asks a relay to contact the client. The relay only ever contacts the address that
// the request came from, so it cannot be aimed at a third party.
type DialBackRequest struct {
	Relay identity.RelayID `json:"relay"` // the client
	Port  uint16           `json:"port"`
	Nonce Nonce            `json:"nonce"`
}

// DialBackResult reports a TCP check. The UDP check succeeded if the client receives its nonce.
type DialBackResult struct {
	Endpoint     netip.AddrPort `json:"endpoint"` // the endpoint that was contacted
	TCPReachable bool           `json:"tcp_reachable"`
}

// RequestDialBack has the relay connect to the client's port and send datagrams to it.
func (c Client) RequestDialBack(ctx context.Context, request DialBackRequest) (result DialBackResult, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return result, err
	}
	err = c.exchange(ctx, call{
		method: http.MethodPost, path: dialBackPath, body: bytes.NewReader(body), timeout: 2 * handshakeTimeout,
		consume: func(_ http.Header, body io.Reader) error { return readJSON(body, &result) },
	})
	return result, err
}

func (s *server) handleDialBack(response http.ResponseWriter, httpRequest *http.Request) error {
	var request DialBackRequest
	client, err := netip.ParseAddrPort(httpRequest.RemoteAddr)
	if err != nil || readJSON(httpRequest.Body, &request) != nil || request.Port == 0 || request.Relay == (identity.RelayID{}) {
		return wire.ErrMalformed
	}
	if !s.dialBackLimiter.Allow() {
		return errBusy
	}
	result := DialBackResult{Endpoint: netip.AddrPortFrom(client.Addr().Unmap(), request.Port)}
	ctx := httpRequest.Context()
	// A new socket matches no state that the client's firewall or NAT keeps for existing links.
	if socket, err := dial.Select(ctx, &net.Dialer{})(ctx, "udp", result.Endpoint.String()); err == nil {
		for range dialBackDatagramCount {
			_, _ = socket.Write(append([]byte(dialBackPrefix), request.Nonce[:]...))
		}
		socket.Close()
	}
	if connection, err := dialTLS(ctx, result.Endpoint, newClientTLSConfig(request.Relay)); err == nil {
		result.TCPReachable = true
		connection.Close()
	}
	writeJSON(response, result)
	return nil
}
