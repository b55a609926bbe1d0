package replica

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

func (kind frameKind) isForOwner() bool {
	switch kind {
	case kindReport, kindAck, kindPong, kindRecords, kindNoSpace, kindHello, kindWitnessing, kindStatement, kindRoom, kindLostVersion, kindDiskStall:
		return true
	default:
		return false
	}
}

// handleFrame fails reader if the frame is malformed.
func (o *owner) handleFrame(now clock.Instant, peer link.Peer, kind frameKind, id requestID, reader *wire.Reader) {
	switch kind {
	case kindReport:
		if f := readReport(reader); reader.Finish() == nil {
			o.handleReport(now, peer, id, f)
		}
	case kindAck:
		if f := readAckFrame(reader); reader.Finish() == nil {
			o.handleAck(now, peer, id, f)
		}
	case kindRoom:
		if f := readRoomFrame(reader); reader.Finish() == nil {
			o.handleRoom(peer, id, f)
		}
	case kindPong:
		if f := readPingFrame(reader); reader.Finish() == nil {
			o.handlePong(peer, id, f)
		}
	case kindRecords:
		if batch := readBatch(reader); reader.Finish() == nil {
			o.handleRecords(now, peer, id, batch)
		}
	case kindNoSpace:
		if reader.Finish() == nil {
			o.handleNoSpace(peer, id)
		}
	case kindHello:
		if f := readHelloFrame(reader); reader.Finish() == nil {
			o.handleHello(now, peer, f)
		}
	case kindStatement:
		if f := readSignedStatement(reader); reader.Finish() == nil {
			o.handleStatement(f)
		}
	case kindLostVersion:
		if lost := readVersion(reader); reader.Finish() == nil {
			o.handleLostVersion(peer, lost)
		}
	case kindDiskStall:
		if isStalled := reader.Bool(); reader.Finish() == nil {
			o.handleDiskStall(now, peer, isStalled)
		}
	case kindWitnessing:
		if reader.Finish() == nil {
			o.dismissIfUnnamed(now, peer)
		}
	default:
		reader.Fail()
	}
}

// handleFrame fails reader if the frame is malformed.
func (s *service) handleFrame(now clock.Instant, peer link.Peer, kind frameKind, id requestID, reader *wire.Reader) {
	switch kind {
	case kindQuery:
		if reader.Finish() == nil {
			s.handleQuery(now, peer, id)
		}
	case kindConfigure, kindRetire:
		if f := readConfigureFrame(reader); reader.Finish() == nil {
			s.handleConfigure(now, peer, id, f, kind == kindRetire)
		}
	case kindAnnounce, kindAnnounceLazily:
		if f := readConfigureFrame(reader); reader.Finish() == nil {
			s.handleAnnounce(now, peer, f, kind == kindAnnounce)
		}
	case kindRewind:
		if f := readRewindFrame(reader); reader.Finish() == nil {
			s.handleRewind(now, peer, id, f)
		}
	case kindAppend:
		if header, batch := readAppendHeader(reader), readBatch(reader); reader.Finish() == nil {
			s.handleAppend(now, peer, id, header, batch)
		}
	case kindReserve:
		if byteCount := int64(readPosition(reader)); reader.Finish() == nil {
			s.handleReserve(peer, id, byteCount)
		}
	case kindPing:
		if f := readPingFrame(reader); reader.Finish() == nil {
			s.handlePing(now, peer, id, f)
		}
	case kindFetch:
		if f := readFetchFrame(reader); reader.Finish() == nil {
			s.handleFetch(peer, id, f)
		}
	case kindDeposit:
		var ownerID identity.RelayID
		reader.Fill(ownerID[:])
		if f := readSignedStatement(reader); reader.Finish() == nil {
			s.witnessTable.handleDeposit(now, peer, ownerID, f)
		}
	case kindDismiss:
		if reader.Finish() == nil {
			s.witnessTable.forgetOwner(s.Links.Info(peer).Relay)
			s.updateHold(now, peer)
		}
	case kindLocate:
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
