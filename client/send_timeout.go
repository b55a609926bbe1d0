package client

import (
	"context"
	"net/http/httptrace"
	"time"
)

// maxDialDuration is how long after a message's expiry its attempt may still obtain a connection. With a backlog, each batch
// starts just before the expiry of its oldest message, so without this margin no dial would ever finish in time.
const maxDialDuration = 30 * time.Second

// dualTime is a time on both local clocks. The monotonic one stops while the machine is suspended, and
// the wall clock can be set back, so either alone could let a retry outlive its idempotency key.
type dualTime struct{ monotonic, wall time.Time }

func (c *Client) readClocks() dualTime { return dualTime{time.Now(), c.readWallClock().Round(0)} }

// computeSendExpiry returns when Options.SendTimeout ends for a message that is accepted now.
func (c *Client) computeSendExpiry() dualTime {
	now := c.readClocks()
	return dualTime{now.monotonic.Add(c.sendTimeout), now.wall.Add(c.sendTimeout)}
}

// isPastAcceptBy reports whether the relay would refuse another attempt of message.
func (c *Client) isPastAcceptBy(message *Message) bool {
	return message.AcceptBy != nil && c.EstimateRelayTime().After(*message.AcceptBy)
}

// hasReached reports whether either clock is at or past expiry.
func (t dualTime) hasReached(expiry dualTime) bool {
	return !t.monotonic.Before(expiry.monotonic) || !t.wall.Before(expiry.wall)
}

// limitTo returns the earlier of t and limit on each clock.
func (t dualTime) limitTo(limit dualTime) dualTime {
	if limit.monotonic.Before(t.monotonic) {
		t.monotonic = limit.monotonic
	}
	if limit.wall.Before(t.wall) {
		t.wall = limit.wall
	}
	return t
}

// guardConnections keeps a request from being written to a connection that it obtains maxDialDuration after expiry,
// as when a dial spans a suspend.
func (c *Client) guardConnections(ctx context.Context, expiry dualTime) context.Context {
	limit := dualTime{expiry.monotonic.Add(maxDialDuration), expiry.wall.Add(maxDialDuration)}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if info.Conn != nil && c.readClocks().hasReached(limit) {
			_ = info.Conn.Close() // the request then fails, which a cancellation would not ensure before its write
		}
	}})
}
