// Package dial lets a context replace the network of outgoing connections. The context carries that choice,
// because it already reaches every caller: relays, publishers and commands.
package dial

import (
	"context"
	"net"
)

// Func has the contract of net.Dialer.DialContext.
type Func func(ctx context.Context, network, address string) (net.Conn, error)

type contextKey struct{}

// NewContext returns a context for which Select returns replacement.
func NewContext(parent context.Context, replacement Func) context.Context {
	return context.WithValue(parent, contextKey{}, replacement)
}

// Select returns the Func of ctx if it has one, and otherwise that of dialer. The timeout of dialer applies to both.
func Select(ctx context.Context, dialer *net.Dialer) Func {
	replacement, isSet := ctx.Value(contextKey{}).(Func)
	switch {
	case !isSet:
		return dialer.DialContext
	case dialer.Timeout == 0:
		return replacement
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialer.Timeout)
		defer cancel()
		return replacement(ctx, network, address)
	}
}
