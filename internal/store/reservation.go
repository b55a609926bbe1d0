package store

// Reservation is the space, in bytes, that a log keeps for the records that its present ones will cause.
type Reservation struct {
	CopyBytes             int64 // of the compaction in progress
	NoticeBytes, AckBytes int64
}

// GetDueBytes returns the part that must be allocated in advance, because another process can fill the disk at any time.
func (r Reservation) GetDueBytes() int64 { return r.NoticeBytes + r.AckBytes }

// FitsAck reports whether availableBytes can take a client's acknowledgement and leave startBytes, of which notices never use markerBytes.
// It leaves NoticeBytes only if they fit. They may not after an upgrade or a failover on a full disk, and then no refusal would let them commit.
func (r Reservation) FitsAck(availableBytes, startBytes, markerBytes int64) bool {
	if availableBytes-markerBytes >= r.NoticeBytes {
		availableBytes -= r.NoticeBytes
	}
	return availableBytes > startBytes
}
