// Package api serves a relay's HTTP API. It parses and authenticates requests, passes them to a
// Backend in batches, and encodes the results. JSON and socket I/O never run under a shard's mutex.
package api

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/dial"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/webpush"
)

// Backend is the relay behind the API. Its methods are safe for concurrent use. An error that is
// a *message.Refusal selects the HTTP status; any other becomes a 500.
type Backend interface {
	// ShardCount returns the number of shards, from 1 to MaxShards. It can grow, and takes no shard's mutex.
	ShardCount() int
	// GetShard returns the shard with that index, which is always the same one.
	GetShard(index int) Shard
	// FindShards sets shardIndexes[i] to the index of the shard that hosts the account with the handle or
	// hexadecimal ID handles[i], or to any index if none does. It takes no shard's mutex.
	FindShards(handles []string, shardIndexes []int)
	// GetPlacementVersion returns a number that changes whenever a result of FindShards does. It takes no shard's mutex.
	GetPlacementVersion() uint64
	// CheckReady returns nil if the relay serves its accounts and can receive, and otherwise the reason.
	CheckReady() error
	// GetStatus returns the relay's status. It is also the source of /metrics.
	GetStatus() client.RelayStatus
	// ListPeers returns the relay's links.
	ListPeers() []client.Peer
	// ListRoutes returns at most limit entries of the active route table, evenly spaced in ring order.
	ListRoutes(limit int) client.RouteTable
	// GetAddress returns the address of any account in the active epoch.
	GetAddress(handle string) (client.Address, error)
	// TraceRoute probes the path to an account's home relay. If ctx expires first, it returns
	// the hops so far with Failure set, and a nil error.
	TraceRoute(ctx context.Context, handle string) (client.Trace, error)
}

// Config holds the dependencies and settings of the API.
type Config struct {
	Backend             Backend
	Administration      Administration      // if nil, the paths below /v1/admin do not exist
	Pool                Pool                // if nil, those of sign-up do not
	GroupAdministration GroupAdministration // if nil, those below /v1/admin/group do not
	Group               Group               // nil unless the relay is a machine of a group
	ShardMap            ShardMap            // of that group
	GetHome             func() client.Home  // if nil, the result is empty
	AdminToken          string              // if empty, no request is an operator's
	PushKey             string              // see webpush.Pusher.PublicKey
	TicketSecret        []byte              // yields the key of tickets; if empty, they are valid only for this handler
	// ListMachineURLs returns those of the group's present and former machines. A console that one of them has served may use all. It may be nil.
	ListMachineURLs func() []string
	// ReadClock returns the time on the clock that deadlines refer to. The default is time.Now.
	ReadClock func() time.Time
	// ExchangeCount, unless it is nil, counts the exchanges with clients that no batch can merge: each
	// single request, and each write to a stream that has been quiet for mergeHorizon.
	ExchangeCount *atomic.Int64
	// CountReservedDescriptors, unless it is nil, returns the part of the limit on open files that clients must leave.
	CountReservedDescriptors func(shardCount int) int
	// CheckNotImported, unless it is nil, returns a refusal unless the export of account is known not to have been imported.
	CheckNotImported func(ctx context.Context, account identity.AccountID) error
	// FindAdopter, unless it is nil, returns a relay that has adopted accounts of this one, or zero. Dial connects to it.
	FindAdopter func() message.Destination
	Dial        dial.Func
	PushSigner  [32]byte // the private key of PushKey
	Logger      *slog.Logger
	Settings
}

// Settings is the operator's part of Config. The zero value selects the defaults.
type Settings struct {
	// AllowedOrigins lists the web origins, such as "https://app.example", whose pages may call the API.
	AllowedOrigins []string `json:"allowed_origins,omitzero"`
	// AllowedHosts lists the DNS names that a plain HTTP request may have in its Host header,
	// besides localhost and IP addresses.
	AllowedHosts []string `json:"allowed_hosts,omitzero"`
	// TLSCertificateFile and TLSKeyFile are PEM files. With them, the API serves only HTTPS.
	TLSCertificateFile string `json:"tls_certificate_file,omitzero"`
	TLSKeyFile         string `json:"tls_key_file,omitzero"`
	// ACME replaces those files by certificates that the relay obtains itself.
	ACME ACMESettings `json:"acme,omitzero"`
	// MaxConnections limits the connections that accounts use. By default, memory does. The limit
	// on open files always does.
	MaxConnections int `json:"max_connections,omitzero"`
	// MetricsListen, if it is set, is the host and port of a listener that serves only /metrics, without a token.
	MetricsListen string `json:"metrics_listen,omitzero"`
	// Push configures the wake-ups of sleeping devices.
	Push webpush.Settings `json:"push,omitzero"`
}

// ResolvePaths returns the settings with resolve applied to each file name.
func (s Settings) ResolvePaths(resolve func(string) string) Settings {
	if s.TLSCertificateFile != "" && s.TLSKeyFile != "" {
		s.TLSCertificateFile, s.TLSKeyFile = resolve(s.TLSCertificateFile), resolve(s.TLSKeyFile)
	}
	s.ACME.cacheDirectory = resolve(acmeCacheDirectory)
	return s
}

// Validate checks the form of the settings.
func (s Settings) Validate() error {
	for _, origin := range s.AllowedOrigins {
		if parsed, err := url.Parse(origin); origin != anyOrigin && (err != nil || parsed.Host == "" || origin != parsed.Scheme+"://"+parsed.Host) {
			return fmt.Errorf("allowed_origins contains %q, expected SCHEME://HOST[:PORT] without a path, or %q", origin, anyOrigin)
		}
	}
	if (s.TLSCertificateFile == "") != (s.TLSKeyFile == "") {
		return errors.New("tls_certificate_file and tls_key_file must be set together")
	}
	if s.TLSCertificateFile != "" && s.ACME.isEnabled() {
		return errors.New("tls_certificate_file and acme are both set, expected one source of certificates")
	}
	if s.MaxConnections < 0 {
		return fmt.Errorf("max_connections is %d, expected a positive number", s.MaxConnections)
	}
	return errors.Join(s.ACME.validate(), s.Push.Validate())
}
