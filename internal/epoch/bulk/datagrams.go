package bulk

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// datagramProtocol is the ALPN name of a connection that carries a link's datagrams instead of HTTP.
const datagramProtocol = "hypermesh-datagrams/1"

// DialDatagrams opens such a connection. It accepts any relay, because links authenticate their peers.
func DialDatagrams(ctx context.Context, endpoint netip.AddrPort) (net.Conn, error) {
	config := newClientTLSConfig(identity.RelayID{})
	config.NextProtos = []string{datagramProtocol}
	connection, err := dialTLS(ctx, endpoint, config)
	if err != nil {
		return nil, fmt.Errorf("open a connection for datagrams to %s: %w", endpoint, err)
	}
	return connection, nil
}

// acceptDatagrams has server pass such connections to serve, unless that is nil.
func acceptDatagrams(server *http.Server, config *tls.Config, serve func(net.Conn)) {
	if serve == nil {
		return
	}
	config.NextProtos = []string{datagramProtocol, "http/1.1"}
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		datagramProtocol: func(_ *http.Server, connection *tls.Conn, _ http.Handler) { serve(connection) },
	}
}
