package protocol

import (
	"time"
)

// The sizes of a membership.
const (
	// ReplicaCount is the number of members, except while one is being replaced.
	ReplicaCount = 2
	// MaxMembers applies while replicas are being replaced.
	MaxMembers = 5
	// WitnessCount is a trade-off: more witnesses make it rarer that none can confirm a change of replicas, and
	// more common that a start after a power loss waits for one.
	WitnessCount = 8
	// ReadQuorum is how many named relays prove that no run has followed a clean shutdown, or the last run that absent
	// relays have made statements about. That holds because the next run gives its term to all but ReadQuorum-1
	// of them, the write quorum, before it commits. Old disk images rely on the value, so it must not change.
	ReadQuorum = 6
	// MaxAbsenceTolerance bounds the number of named relays that a start may go on without.
	MaxAbsenceTolerance = 2
)

// The values that an owner and its named relays must both know. They affect speed and cost, never safety.
const (
	// FairHeldLogs is the bound on held logs with which an owner first asks a relay.
	FairHeldLogs = ReplicaCount + 1
	// StreamWindow bounds the bytes that a replica has been sent but has not synced.
	StreamWindow = 16 << 20
	// MaxLinkBacklog bounds the bytes in the buffer of a link's bulk stream.
	MaxLinkBacklog = 7 << 19

	// LazySyncInterval is the time within which a member other than the primary syncs a record.
	LazySyncInterval = 5 * time.Second
	// WitnessSyncDelay, and a second, is the time within which a witness syncs a membership that needs no confirmation.
	WitnessSyncDelay = 3 * time.Second
	// MinAckTimeout plus twice its usual commit latency is the time after which a primary is overdue.
	MinAckTimeout = 100 * time.Millisecond
	// StallTimeout marks a replica whose link works, but whose disk does not, as failed.
	StallTimeout = 3 * time.Second
	// RetryInterval follows a failed request, or a write to a full disk.
	RetryInterval = time.Second
	// SendRetryInterval applies while a link's backlog is full.
	SendRetryInterval = 2 * time.Millisecond
	// MaxContactInterval is the longest time between the attempts of an owner and a replica to link.
	MaxContactInterval = 8 * time.Second
	// KeepaliveInterval, with the link's timeout, lets a replica redial a restored owner within discovery_timeout.
	KeepaliveInterval = 6 * time.Second
	// WitnessKeepaliveInterval applies to a link that carries no records.
	WitnessKeepaliveInterval = time.Minute
)
