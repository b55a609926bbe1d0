package bulk

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// An upload is slow once it lags slowUploadTimeout behind slowBytesPerSecond.
	slowBytesPerSecond = 128 << 10
	slowUploadTimeout  = 5 * time.Second
	maxSlowUploads     = 8
)

// uploadTable admits uploads. A slow upload continues without a slot, so that slow clients can
// finish but cannot keep others waiting. A source holds at most one slot.
type uploadTable struct {
	slotCount         int
	minBytesPerSecond int

	mutex   sync.Mutex
	uploads []*upload
}

type upload struct {
	source    netip.Prefix
	cancel    func()
	sentBytes int64
	slowAt    time.Time // zero while the relay prepares the delta
}

func newUploadTable(slotCount, bytesPerSecond int) *uploadTable {
	// The relay's own rate limit must not make an upload slow.
	return &uploadTable{slotCount: slotCount, minBytesPerSecond: min(slowBytesPerSecond, bytesPerSecond/slotCount/4)}
}

func (u *upload) isSlow(now time.Time) bool { return !u.slowAt.IsZero() && now.After(u.slowAt) }

// parseSource returns the IPv4 address or the IPv6 /64 network of a remote endpoint.
func parseSource(remoteEndpoint string) netip.Prefix {
	endpoint, _ := netip.ParseAddrPort(remoteEndpoint) // net/http has formatted it
	address := endpoint.Addr().Unmap()
	source, _ := address.Prefix(min(address.BitLen(), 64))
	return source
}

// admitUpload returns nil if no slot is free for source. If the table is full, it cancels the
// slow upload that has sent the least.
func (t *uploadTable) admitUpload(now time.Time, source netip.Prefix, cancel func()) *upload {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var slowUploads []*upload
	for _, current := range t.uploads {
		if current.isSlow(now) {
			slowUploads = append(slowUploads, current)
		} else if current.source == source {
			return nil
		}
	}
	if len(t.uploads)-len(slowUploads) >= t.slotCount {
		return nil
	}
	if len(t.uploads) >= t.slotCount+maxSlowUploads {
		evicted := slices.MinFunc(slowUploads, func(a, b *upload) int { return cmp.Compare(a.sentBytes, b.sentBytes) })
		evicted.cancel()
		t.removeUploadLocked(evicted)
	}
	admitted := &upload{source: source, cancel: cancel}
	t.uploads = append(t.uploads, admitted)
	return admitted
}

// recordProgress credits an upload with the time that byteCount bytes take at the minimum rate.
// Both credit and debt are capped at slowUploadTimeout.
func (t *uploadTable) recordProgress(now time.Time, current *upload, byteCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	credit := slowUploadTimeout
	if !current.slowAt.IsZero() {
		credit = max(current.slowAt.Sub(now), -slowUploadTimeout) + time.Duration(byteCount)*time.Second/time.Duration(t.minBytesPerSecond)
	}
	current.slowAt = now.Add(min(credit, slowUploadTimeout))
	current.sentBytes += int64(byteCount)
}

func (t *uploadTable) removeUpload(removed *upload) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeUploadLocked(removed)
}

func (t *uploadTable) removeUploadLocked(removed *upload) {
	t.uploads = slices.DeleteFunc(t.uploads, func(current *upload) bool { return current == removed })
}
