package group

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// heartbeatInterval separates a leader's heartbeats, and the queries of a member without a leader.
	heartbeatInterval = 100 * time.Millisecond
	// leaderTimeout is the silence after which a follower campaigns, and a leader steps down.
	leaderTimeout = 600 * time.Millisecond
	// reelectionTimeout is how long a leading Log waits for its member to be elected again.
	reelectionTimeout = leaderTimeout
	// campaignStagger separates the campaigns of successive voters, so that they rarely split a vote.
	campaignStagger = 150 * time.Millisecond
	// maxElectionDoublingCount lets an election succeed with writes of about 10 s, after which a disk counts as failed.
	maxElectionDoublingCount = 4
	// diskStallTimeout is how long a write or a read may take before its member gives up leadership.
	diskStallTimeout = time.Second
	// maxHeldFrames may wait for a stalled disk. The member then takes no further part in Raft, except for heartbeats.
	maxHeldFrames = 1 << 14
)

// Config holds a Member's identity, dependencies and limits.
type Config struct {
	ID MemberID
	// Name is the prefix of the log's files in Directory.
	Name      string
	Directory disk.Directory
	// Key encrypts the files. Members need not share it.
	Key [32]byte
	// Send transmits frame, of at most MaxFrameSize bytes, or drops it. It must not retain frame, block, or call the Member.
	Send func(to MemberID, frame []byte)
	// Offload runs work on any goroutine, and then done like a completion of Directory.
	Offload func(work func(), done func(now clock.Instant))
	// ScaleTimeout lengthens the timeouts that suspect a member, while the members are slow. It must not block, and may be nil.
	ScaleTimeout func(time.Duration) time.Duration
	// HasQueue reports whether the appends to a member wait for the network. It must not block, and may be nil.
	HasQueue func(to MemberID) bool
	// Marks lets a restarted process skip the rejoin. If it is nil, every start needs all other voters.
	Marks MarkStore
	// IsRestored says that Directory may be an old copy. A matching Mark refutes that.
	IsRestored bool
	// Random must be seeded differently at every start, and unpredictably outside tests: it supplies nonces.
	Random *rand.ChaCha8
	Logger *slog.Logger
	// Syncs counts durable writes.
	Syncs  *counter.Counter
	Limits Limits
}

// Mark identifies everything that a member has made durable. The zero value identifies nothing.
type Mark struct {
	Timeline uint64
	Synced   store.Position
}

// MarkStore keeps a Mark in memory that outlasts the process, but not the boot, so that no disk image contains it.
type MarkStore interface {
	// LoadMark returns the last argument of StoreMark, or the zero Mark. It never returns an earlier one.
	LoadMark() Mark
	// StoreMark must not block.
	StoreMark(Mark)
}

// Limits bounds a log's use of the disk and of memory.
type Limits struct {
	// MaxLogBytes and MaxUncommittedBytes are the sizes from which Log.HasFreeSpace is false.
	MaxLogBytes, MaxUncommittedBytes int64
	// MinFreeBytes is the disk space that new messages leave free.
	MinFreeBytes                     int64
	MinSegmentBytes, MaxSegmentBytes int64
	// MaxInflightBytes bounds the entries that a follower has been sent and has not acknowledged.
	MaxInflightBytes int64
	// CacheBytes of the latest committed entries stay in memory as plaintext.
	CacheBytes int64
}

// DefaultLimits returns the limits of one shard.
func DefaultLimits() Limits {
	return Limits{
		MaxLogBytes: 16 << 30, MaxUncommittedBytes: 32 << 20, MinFreeBytes: 32 << 20,
		MinSegmentBytes: 1 << 20, MaxSegmentBytes: 64 << 20, MaxInflightBytes: 4 << 20, CacheBytes: 16 << 20,
	}
}

func (c *Config) validate() error {
	switch l := c.Limits; {
	case c.ID == 0 || c.ID > maxMemberID:
		return fmt.Errorf("member ID is %d, expected 1 to %d", c.ID, maxMemberID)
	case c.Name == "" || c.Directory == nil || c.Send == nil || c.Offload == nil || c.Random == nil || c.Logger == nil || c.Syncs == nil:
		return errors.New("the fields Name, Directory, Send, Offload, Random, Logger and Syncs must be set")
	case l.MaxLogBytes <= 0 || l.MaxUncommittedBytes <= 0 || l.MinFreeBytes < 0 || l.CacheBytes < 0:
		return fmt.Errorf("limits are %+v, expected a positive MaxLogBytes and MaxUncommittedBytes, and none negative", l)
	case l.MinSegmentBytes < disk.BlockSize || l.MaxSegmentBytes < l.MinSegmentBytes || l.MaxSegmentBytes > 1<<30:
		return fmt.Errorf("segment sizes are %d to %d, expected them to ascend from %d to at most 1 GiB", l.MinSegmentBytes, l.MaxSegmentBytes, disk.BlockSize)
	case l.MaxInflightBytes < maxAppendBytes:
		return fmt.Errorf("limit MaxInflightBytes is %d, expected at least %d", l.MaxInflightBytes, maxAppendBytes)
	}
	return nil
}
