package replica

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// handleFrame fails reader if the frame is malformed.
func (o *owner) handleFrame(now clock.Instant, peer link.Peer, kind protocol.FrameKind, id protocol.RequestID, reader *wire.Reader) {
	switch kind {
	case protocol.KindReport:
		if f := protocol.ReadReport(reader); reader.Finish() == nil {
			o.handleReport(now, peer, id, f)
		}
	case protocol.KindAck:
		if f := protocol.ReadAckFrame(reader); reader.Finish() == nil {
			o.handleAck(now, peer, id, f)
		}
	case protocol.KindSpaceLimit:
		if f := protocol.ReadSpaceLimitFrame(reader); reader.Finish() == nil {
			o.pipeline.HandleSpaceLimit(o.roster.FindRemote(peer).GetFollower(), id, f)
		}
	case protocol.KindPong:
		if f := protocol.ReadPingFrame(reader); reader.Finish() == nil {
			o.barrier.HandlePong(o.roster.FindRemote(peer).GetFollower(), id, f)
		}
	case protocol.KindRecords:
		if batch := protocol.ReadBatch(reader); reader.Finish() == nil {
			o.handleRecords(now, peer, id, batch)
		}
	case protocol.KindNoSpace:
		if reader.Finish() == nil {
			o.placer.HandleNoSpace(peer, id)
		}
	case protocol.KindHello:
		if f := protocol.ReadHelloFrame(reader); reader.Finish() == nil {
			o.roster.HandleHello(peer, f)
			o.placer.ConsiderPeer(now, peer)
		}
	case protocol.KindStatement:
		if f := protocol.ReadSignedStatement(reader); reader.Finish() == nil {
			o.handleStatement(f)
		}
	case protocol.KindLostVersion:
		if lost := protocol.ReadVersion(reader); reader.Finish() == nil && o.run.Phase == membership.PhaseDiscovering {
			o.startup.handleLostVersion(peer, lost)
		}
	case protocol.KindDiskStall:
		if isStalled := reader.Bool(); reader.Finish() == nil && o.roster.HandleDiskStall(peer, isStalled) {
			o.placer.ConsiderPeer(now, peer)
		}
	case protocol.KindWitnessing:
		if reader.Finish() == nil {
			o.roster.DismissIfUnnamed(now, peer)
		}
	default:
		reader.Fail()
	}
}

func (o *owner) handlePeerUp(now clock.Instant, peer link.Peer) {
	if isRemote := o.roster.HandlePeerUp(peer); o.startup != nil {
		o.startup.handlePeerUp(now, isRemote)
	}
	o.placer.ConsiderPeer(now, peer)
}

func (o *owner) handlePeerSilent(now clock.Instant, peer link.Peer, isSilent bool) {
	o.roster.HandlePeerSilent(now, peer, isSilent)
	if !isSilent && o.placer.NeedsPeers() {
		o.timer.RequestRun()
	}
}

func (o *owner) handleAck(now clock.Instant, peer link.Peer, id protocol.RequestID, ack protocol.AckFrame) {
	if r := o.roster.FindRemote(peer); o.pipeline.HandleAck(now, r.GetFollower(), id, ack) {
		o.placer.HandleProgress(r)
	}
}

func (o *owner) handleRecords(now clock.Instant, peer link.Peer, id protocol.RequestID, batch store.Batch) {
	if r := o.roster.HandleRecords(now, peer, id, batch); r != nil && o.run.Phase == membership.PhaseRestoring {
		if r.Fetch != nil && !r.IsFetching() {
			r.EndFetch()
		}
		o.log.ScheduleSync(now)
	}
}

func (o *owner) handleStatement(signed protocol.SignedStatement) {
	if o.run.Phase > membership.PhaseFencing || !o.startup.handleStatement(signed) {
		o.env.Counters.RejectedStale.Increment()
	}
}

// handleReport believes nothing of a report without an authentic membership, except that the relay has no copy.
func (o *owner) handleReport(now clock.Instant, peer link.Peer, id protocol.RequestID, received protocol.Report) {
	var held *membership.Membership
	stored, isAuthentic := membership.Unseal(o.keyring, received.SealedMembership)
	received.SealedMembership = nil // it aliases the frame
	switch {
	case isAuthentic:
		held = &stored
		if o.learnMembership(now, stored); o.run.Phase <= membership.PhaseFencing {
			o.startup.learnCommitted(received)
		}
		o.confirmer.RecordConfirmation(now, peer, stored.Version)
	case received.State != protocol.CopyAbsent:
		o.env.Counters.RejectedForged.Increment()
		received = protocol.Report{}
	default:
		received.Extent = protocol.Extent{}
	}
	if o.run.Phase == membership.PhaseDiscovering {
		o.startup.recordRecheckAnswer(peer)
	}
	if refuser := o.roster.HandleReport(now, peer, id, received, held); refuser != nil {
		o.placer.HandleRefusal(refuser)
	}
}
