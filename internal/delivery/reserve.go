package delivery

import (
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Another process can fill the disk at any time. So the log keeps space allocated for what its records will
// cause: each event that a message's outcome still needs, and one acknowledgement for each event.

const (
	noticeSize = state.RecordOverhead + state.OutcomeEventCharge - state.ChargeOverhead
	ackSize    = state.RecordOverhead + 88
	// maxReservedAcks bounds the reserve of large mailboxes, whose clients acknowledge many events at once.
	maxReservedAcks = 1 << 17
)

var (
	errDiskFull    = message.RefuseTemporarily(message.CodeNotReady, "the relay's disk is full")
	errPrimaryFull = message.RefuseTemporarily(message.CodeNotReady, "the relay's primary replica is out of space")
)

func (s *storage) getDueAckBytes() int64 {
	return int64(min(s.state.EventCount()+s.state.MessageCounts().DueEvents, maxReservedAcks)) * ackSize
}

func (s *storage) reserveDueSpace() {
	if s.isPromoted() {
		s.log.ReserveDueSpace(int64(s.state.MessageCounts().DueEvents)*noticeSize, s.getDueAckBytes())
	}
}

func (e *environment) checkAckSpace() error {
	switch onDisk, onReplica := e.log.HasAckSpace(); {
	case !onDisk:
		return errDiskFull
	case !onReplica:
		return errPrimaryFull
	}
	return nil
}

// CheckSettingSpace refuses a record that clients can cause without limit, if it would use the reserve.
func (s *storage) CheckSettingSpace() error {
	if s.isPromoted() && s.log.GetSpareBytes() <= s.getDueAckBytes() {
		return errDiskFull
	}
	if s.isPromoted() && s.log.IsPrimaryFull() {
		return errPrimaryFull
	}
	return nil
}
