package send

import (
	"encoding/binary"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/message"
)

// maxOmissionDelay is how long a home's protocol.ContentCache is expected to keep a content.
const maxOmissionDelay = 100 * time.Millisecond

// sentContents remembers which homes have just been sent which contents with several recipients. It is a direct-mapped
// cache, so a collision only repeats a content. The zero value is ready for use.
type sentContents struct {
	slots *[512]sentContent // nil until it is needed
}

type sentContent struct {
	id        message.ID
	home      link.Peer
	expiresAt clock.Instant
}

func (s *sentContents) findSlot(id message.ID, home link.Peer) *sentContent {
	if s.slots == nil {
		s.slots = new([512]sentContent)
	}
	return &s.slots[(fixed.Hash(binary.LittleEndian.Uint64(id[:]))+uint64(home))%uint64(len(s.slots))]
}

// hasContent reports whether home, which may be link.NoPeer, is expected to have the content of message id.
func (s *sentContents) hasContent(now clock.Instant, id message.ID, home link.Peer) bool {
	slot := s.findSlot(id, home)
	return slot.id == id && slot.home == home && now < slot.expiresAt
}

func (s *sentContents) addContent(now clock.Instant, id message.ID, home link.Peer) {
	if home != link.NoPeer {
		*s.findSlot(id, home) = sentContent{id, home, now.Add(maxOmissionDelay)}
	}
}
