package api

import (
	"net/http"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

// When a relay is short of CPU, the lines of a send stream queue in socket buffers, where no limit
// of the Service sees them. This file detects that queue. See journal/api-streams.md.
const (
	// burstTimeout is how long a backlog may last before the stream refuses lines.
	burstTimeout = time.Second
	// overloadTimeout replaces burstTimeout while the backlog keeps returning.
	overloadTimeout = 200 * time.Millisecond
	// maxCountedGap caps the time counted between two batches, so that a pause is not an overload.
	maxCountedGap = 100 * time.Millisecond
)

var errBacklog = message.Refuse(message.CodeOverloaded, "lines arrive faster than the relay can save them")

// backlogDetector decides when a send stream refuses lines in order to catch up.
type backlogDetector struct {
	connection             *clientConnection // if nil, the stream relies on flow control alone
	backlogAge             time.Duration
	lastBatch, lastRefusal time.Time
}

func newBacklogDetector(r *http.Request) (detector backlogDetector, err error) {
	switch mode := r.URL.Query().Get("backlog"); mode {
	case "", "refuse":
		detector.connection = findConnection(r)
	case "wait":
	default:
		err = message.Refuse(message.CodeInvalid, `backlog is %.40q, expected "refuse" or "wait"`, mode)
	}
	return detector, err
}

// checkBatch returns an error for each batch from the timeout until the socket is drained.
func (d *backlogDetector) checkBatch(now time.Time) error {
	d.backlogAge += min(now.Sub(d.lastBatch), maxCountedGap)
	d.lastBatch = now
	if d.connection == nil || d.connection.wasDrained.Swap(false) {
		d.backlogAge = 0
	}
	timeout := burstTimeout
	if now.Sub(d.lastRefusal) < burstTimeout {
		timeout = overloadTimeout
	}
	if d.backlogAge <= timeout {
		return nil
	}
	d.lastRefusal = now
	return errBacklog
}
