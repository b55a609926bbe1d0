package bulk

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	// An upload is slow once it lags slowUploadTimeout behind slowBytesPerSecond.
	slowBytesPerSecond = 128 << 10
	slowUploadTimeout  = 5 * time.Second
	maxSlowUploads     = 8
)

// uploadTable admits uploads. A slow upload continues without a slot, so that slow clients can
// finish but cannot keep others waiting. A source holds at most one slot, and an anonymous one loses it to a peer
// in the same way.
type uploadTable struct {
	slotCount         int
	minBytesPerSecond int
	reserveSlot       func(slotCount int) (release func()) // see Backend.ReserveUplink

	mutex   sync.Mutex
	uploads []*upload
}

type upload struct {
	source      netip.Prefix
	isPeer      bool
	cancel      func()
	sentBytes   int64
	releaseSlot func() // nil once the upload is slow
	slowAt      time.Time
	slowTimer   *time.Timer // expires at slowAt; nil while the relay prepares the delta
}

func newUploadTable(slotCount, bytesPerSecond int, reserveSlot func(int) func()) *uploadTable {
	// The relay's own rate limit must not make an upload slow.
	return &uploadTable{slotCount: slotCount, minBytesPerSecond: min(slowBytesPerSecond, bytesPerSecond/slotCount/4), reserveSlot: reserveSlot}
}

func (u *upload) releaseSlotLocked() {
	if u.releaseSlot != nil {
		u.releaseSlot()
		u.releaseSlot = nil
	}
}

// parseSource returns the IPv4 address or the IPv6 /64 network of a remote endpoint.
func parseSource(remoteEndpoint string) netip.Prefix {
	endpoint, _ := netip.ParseAddrPort(remoteEndpoint) // net/http has formatted it
	return link.GetSource(endpoint)
}

// admitUpload returns nil if no slot is free for source. If too many uploads are slow, it cancels
// the one that has sent the least, of the anonymous ones if there are any.
func (t *uploadTable) admitUpload(source netip.Prefix, isPeer bool, cancel func()) *upload {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var slowUploads []*upload
	for _, current := range t.uploads {
		if current.releaseSlot == nil {
			slowUploads = append(slowUploads, current)
		} else if current.source == source {
			return nil
		}
	}
	admitted := &upload{source: source, isPeer: isPeer, cancel: cancel, releaseSlot: t.reserveSlot(t.slotCount)}
	if admitted.releaseSlot == nil {
		index := slices.IndexFunc(t.uploads, func(current *upload) bool { return current.releaseSlot != nil && !current.isPeer })
		if !isPeer || index < 0 {
			return nil
		}
		admitted.releaseSlot, t.uploads[index].releaseSlot = t.uploads[index].releaseSlot, nil
		slowUploads = append(slowUploads, t.uploads[index])
	}
	if len(slowUploads) > maxSlowUploads {
		if anonymous := slices.DeleteFunc(slices.Clone(slowUploads), func(slow *upload) bool { return slow.isPeer }); len(anonymous) > 0 {
			slowUploads = anonymous
		}
		evicted := slices.MinFunc(slowUploads, func(a, b *upload) int { return cmp.Compare(a.sentBytes, b.sentBytes) })
		evicted.cancel()
		t.removeUploadLocked(evicted)
	}
	t.uploads = append(t.uploads, admitted)
	return admitted
}

// recordProgress credits an upload with the time that byteCount bytes take at the minimum rate.
// The credit is capped at slowUploadTimeout.
func (t *uploadTable) recordProgress(current *upload, byteCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	credit := slowUploadTimeout
	if current.slowTimer == nil {
		current.slowTimer = time.AfterFunc(credit, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			current.releaseSlotLocked()
		})
	} else {
		credit = min(credit, time.Until(current.slowAt)+time.Duration(byteCount)*time.Second/time.Duration(t.minBytesPerSecond))
		current.slowTimer.Reset(credit)
	}
	current.slowAt = time.Now().Add(credit)
	current.sentBytes += int64(byteCount)
}

func (t *uploadTable) removeUpload(removed *upload) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeUploadLocked(removed)
}

func (t *uploadTable) removeUploadLocked(removed *upload) {
	removed.releaseSlotLocked()
	t.uploads = slices.DeleteFunc(t.uploads, func(current *upload) bool { return current == removed })
}
