package holder

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

// singleLink is a link table whose only peer is one owner, and that discards what is sent.
type singleLink struct {
	link.Links
	owner identity.RelayID
}

const ownerPeer link.Peer = 1

func (l singleLink) Info(link.Peer) link.Info                      { return link.Info{Relay: l.owner} }
func (singleLink) FindByTag(identity.RelayTag) link.Peer           { return ownerPeer }
func (singleLink) Send(clock.Instant, link.Peer, []byte) bool      { return true }
func (singleLink) Release(clock.Instant, link.Peer, link.Protocol) {}

// newHoldingService returns a service that has just accepted the log of one owner. Its disk finishes no write.
func newHoldingService(t *testing.T, frame protocol.ConfigureFrame) (*Service, *heldLog) {
	newDirectory := func() disk.Directory { return disk.NewMemory(1, func(time.Duration, func(clock.Instant)) {}) }
	s := NewService(&host.Environment{
		Links: singleLink{owner: identity.RelayID{1}}, Keys: newDirectory(), Data: newDirectory(), Limits: host.DefaultLimits(),
		Counters: host.RegisterCounters(&counter.Set{}), DataStamp: host.Stamp{ID: 1}, GetKeepalive: func(link.Peer) time.Duration { return 0 },
	}, Config{GetReservedBytes: func() int64 { return 0 }})
	if err := s.OpenRegisters(); err != nil {
		t.Fatal(err)
	}
	if s.handleConfigure(1, ownerPeer, 1, frame, false); len(s.held) != 1 {
		t.Fatalf("the log was refused with error %v", s.Err)
	}
	return s, s.held[0]
}

func newConfigureFrame() protocol.ConfigureFrame {
	return protocol.ConfigureFrame{Version: protocol.Version{Term: 7, Number: 3}, MaxHeldLogs: protocol.FairHeldLogs, SealedMembership: []byte("sealed")}
}

func TestEvictedLogStillNamesItsSuccessors(t *testing.T) {
	frame := newConfigureFrame()
	s, held := newHoldingService(t, frame)
	s.handleConfigure(1, ownerPeer, 2, frame, true)
	s.evictHeldLog(held)
	if stored := s.witnessTable.entries.findEntry(held.ownerID).version; stored != frame.Version {
		t.Fatalf("the witness table has version %v, expected %v", stored, frame.Version)
	}
}

func TestAnnouncedSizeReservesAtMostAnEqualShare(t *testing.T) {
	frame := newConfigureFrame()
	s, _ := newHoldingService(t, frame)
	admissionLimit := s.getCapacity() / 4 * 3
	for _, frame.LogBytes = range []int64{admissionLimit - 1, int64(store.MaxPosition)} {
		s.handleConfigure(1, ownerPeer, 2, frame, false)
		if !s.reclaimSpace(1, admissionLimit/3) {
			t.Errorf("after an announcement of %d bytes, a log within its share was refused", frame.LogBytes)
		}
		if s.reclaimSpace(1, admissionLimit/3*2) {
			t.Errorf("an announcement of %d bytes did not reserve its share", frame.LogBytes)
		}
	}
}
