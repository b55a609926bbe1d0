package transport

import "mosaiccommons.example/hypermesh/internal/counter"

const refusedCounterName = "link_requests_refused"

type counters struct {
	datagramsSent        *counter.Counter
	datagramsReceived    *counter.Counter
	bytesSent            *counter.Counter
	bytesReceived        *counter.Counter
	framesSent           *counter.Counter
	framesReceived       *counter.Counter
	framesSkipped        *counter.Counter
	congestionEvents     *counter.Counter
	probesSent           *counter.Counter
	probesDeferred       *counter.Counter
	keepalivesSent       *counter.Counter
	refreshesSent        *counter.Counter
	silences             *counter.Counter
	handshakesStarted    *counter.Counter
	handshakesAbandoned  *counter.Counter
	handshakesRedirected *counter.Counter
	cookiesSent          *counter.Counter
	endpointChanges      *counter.Counter
	tunnelsOpened        *counter.Counter
	datagramsTunnelled   *counter.Counter
	opened               *counter.Counter

	rejectedMalformed      *counter.Counter
	rejectedVersion        *counter.Counter
	rejectedNetwork        *counter.Counter
	rejectedRecipient      *counter.Counter
	rejectedUnknownSession *counter.Counter
	rejectedAuthentication *counter.Counter
	rejectedReplay         *counter.Counter
	rejectedBanned         *counter.Counter
	rejectedLinkLimit      *counter.Counter
	rejectedHandshakeLimit *counter.Counter
	rejectedIdentity       *counter.Counter
	rejectedSuperseded     *counter.Counter
	rejectedFalseHint      *counter.Counter
	rejectedTunnel         *counter.Counter
	rejectedTunnelBudget   *counter.Counter
	rejectedReceiveBuffer  *counter.Counter

	refusedConnectQueue *counter.Counter
	refusedEndpoint     *counter.Counter

	closedLocally   *counter.Counter
	closedByPeer    *counter.Counter
	closedIdle      *counter.Counter
	closedTimeout   *counter.Counter
	closedReplaced  *counter.Counter
	closedViolation *counter.Counter
	closedStalled   *counter.Counter
}

func registerCounters(set *counter.Set) counters {
	const (
		rejected = "link_datagrams_rejected"
		closed   = "link_closed"
	)
	return counters{
		datagramsSent:        set.Register("link_datagrams_sent"),
		datagramsReceived:    set.Register("link_datagrams_received"),
		bytesSent:            set.Register("link_bytes_sent"),
		bytesReceived:        set.Register("link_bytes_received"),
		framesSent:           set.Register("link_frames_sent"),
		framesReceived:       set.Register("link_frames_received"),
		framesSkipped:        set.Register("link_frames_skipped"),
		congestionEvents:     set.Register("link_congestion_events"),
		probesSent:           set.Register("link_probes_sent"),
		probesDeferred:       set.Register("link_probes_deferred"),
		keepalivesSent:       set.Register("link_keepalives_sent"),
		refreshesSent:        set.Register("link_refreshes_sent"),
		silences:             set.Register("link_silences"),
		handshakesStarted:    set.Register("link_handshakes_started"),
		handshakesAbandoned:  set.Register("link_handshakes_abandoned"),
		handshakesRedirected: set.Register("link_handshakes_redirected"),
		cookiesSent:          set.Register("link_cookies_sent"),
		endpointChanges:      set.Register("link_endpoint_changes"),
		tunnelsOpened:        set.Register("link_tunnels_opened"),
		datagramsTunnelled:   set.Register("link_datagrams_tunnelled"),
		opened:               set.Register("link_opened"),

		rejectedMalformed:      set.RegisterCause(rejected, "malformed"),
		rejectedVersion:        set.RegisterCause(rejected, "version"),
		rejectedNetwork:        set.RegisterCause(rejected, "network"),
		rejectedRecipient:      set.RegisterCause(rejected, "recipient"),
		rejectedUnknownSession: set.RegisterCause(rejected, "unknown_session"),
		rejectedAuthentication: set.RegisterCause(rejected, "authentication"),
		rejectedReplay:         set.RegisterCause(rejected, "replay"),
		rejectedBanned:         set.RegisterCause(rejected, "banned"),
		rejectedLinkLimit:      set.RegisterCause(rejected, "link_limit"),
		rejectedHandshakeLimit: set.RegisterCause(rejected, "handshake_limit"),
		rejectedIdentity:       set.RegisterCause(rejected, "identity"),
		rejectedSuperseded:     set.RegisterCause(rejected, "superseded"),
		rejectedFalseHint:      set.RegisterCause(rejected, "false_hint"),
		rejectedTunnel:         set.RegisterCause(rejected, "tunnel"),
		rejectedTunnelBudget:   set.RegisterCause(rejected, "tunnel_budget"),
		rejectedReceiveBuffer:  set.RegisterCause(rejected, "receive_buffer"),

		refusedConnectQueue: set.RegisterCause(refusedCounterName, "connect_queue"),
		refusedEndpoint:     set.RegisterCause(refusedCounterName, "endpoint"),

		closedLocally:   set.RegisterCause(closed, "locally"),
		closedByPeer:    set.RegisterCause(closed, "by_peer"),
		closedIdle:      set.RegisterCause(closed, "idle"),
		closedTimeout:   set.RegisterCause(closed, "timeout"),
		closedReplaced:  set.RegisterCause(closed, "replaced"),
		closedViolation: set.RegisterCause(closed, "violation"),
		closedStalled:   set.RegisterCause(closed, "stalled"),
	}
}
