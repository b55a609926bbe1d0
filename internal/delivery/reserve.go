package delivery

import (
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Another process can fill the disk at any time. So the log keeps space allocated for what its records will
// cause: each event that a message's outcome still needs, the record that ends its retention, and one acknowledgement for each event.

const (
	noticeSize = state.RecordOverhead + state.OutcomeEventCharge - state.ChargeOverhead
	expirySize = state.RecordOverhead + 120
	ackSize    = state.RecordOverhead + 88
	// maxReservedAcks bounds the reserve of large mailboxes, whose clients acknowledge many events at once.
	maxReservedAcks = 1 << 17
)

var (
	errDiskFull    = message.RefuseTemporarily(message.CodeNotReady, "the relay's disk is full")
	errPrimaryFull = message.RefuseTemporarily(message.CodeNotReady, "the relay's primary replica is out of space")
)

func (s *storage) getDueAckBytes() int64 {
	return int64(min(s.State.EventCount()+s.State.MessageCounts().DueEvents, maxReservedAcks)) * ackSize
}

func (s *storage) reserveDueSpace() {
	if s.IsPromoted() {
		s.ReserveDueSpace()
	}
}

// ReserveDueSpace passes the size of the reserve to the log. A promoted engine does that by itself.
func (s *storage) ReserveDueSpace() {
	s.Log.ReserveDueSpace(int64(s.State.MessageCounts().DueEvents)*noticeSize+int64(s.State.MessageCount())*expirySize, s.getDueAckBytes())
}

func checkAckSpace(log core.SpaceBudget) error {
	switch onDisk, onReplica := log.HasAckSpace(); {
	case !onDisk:
		return errDiskFull
	case !onReplica:
		return errPrimaryFull
	}
	return nil
}

// CheckSettingSpace refuses a record that clients can cause without limit, if it would use the reserve.
func (s *storage) CheckSettingSpace() error {
	if s.IsPromoted() && s.Log.GetSpareBytes() <= s.getDueAckBytes() {
		return errDiskFull
	}
	if s.IsPromoted() && s.Log.IsPrimaryFull() {
		return errPrimaryFull
	}
	return nil
}

// GetRefusalLimit implements send.Storage.
func (s *storage) GetRefusalLimit() int64 { return s.getAllowance() / 2 }
