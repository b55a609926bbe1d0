package holder

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// HandleFrame fails reader if the frame is malformed.
func (s *Service) HandleFrame(now clock.Instant, peer link.Peer, kind protocol.FrameKind, id protocol.RequestID, reader *wire.Reader) {
	switch kind {
	case protocol.KindQuery:
		if reader.Finish() == nil {
			s.handleQuery(now, peer, id)
		}
	case protocol.KindConfigure, protocol.KindRetire:
		if f := protocol.ReadConfigureFrame(reader); reader.Finish() == nil {
			s.handleConfigure(now, peer, id, f, kind == protocol.KindRetire)
		}
	case protocol.KindAnnounce, protocol.KindAnnounceLazily:
		if f := protocol.ReadConfigureFrame(reader); reader.Finish() == nil {
			s.handleAnnounce(now, peer, f, kind == protocol.KindAnnounce)
		}
	case protocol.KindRewind:
		if f := protocol.ReadRewindFrame(reader); reader.Finish() == nil {
			s.handleRewind(now, peer, id, f)
		}
	case protocol.KindAppend:
		if header, batch := protocol.ReadAppendHeader(reader), protocol.ReadBatch(reader); reader.Finish() == nil {
			s.handleAppend(now, peer, id, header, batch)
		}
	case protocol.KindReserve:
		if byteCount := int64(protocol.ReadPosition(reader)); reader.Finish() == nil {
			s.handleReserve(peer, id, byteCount)
		}
	case protocol.KindPing:
		if f := protocol.ReadPingFrame(reader); reader.Finish() == nil {
			s.handlePing(now, peer, id, f)
		}
	case protocol.KindFetch:
		if f := protocol.ReadFetchFrame(reader); reader.Finish() == nil {
			s.handleFetch(peer, id, f)
		}
	case protocol.KindDeposit:
		var ownerID identity.RelayID
		reader.Fill(ownerID[:])
		if f := protocol.ReadSignedStatement(reader); reader.Finish() == nil {
			s.witnessTable.handleDeposit(now, peer, ownerID, f)
		}
	case protocol.KindDismiss:
		if reader.Finish() == nil {
			s.witnessTable.forgetOwner(s.Links.Info(peer).Relay)
			s.UpdateHold(now, peer)
		}
	case protocol.KindLocate:
		var relay identity.RelayID
		reader.Fill(relay[:])
		if reader.Finish() == nil {
			s.handleLocate(now, peer, relay)
		}
	case 0:
		reader.Fail()
	default: // a later release may add kinds
	}
}
