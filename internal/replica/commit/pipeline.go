package commit

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// LazyFlushInterval is the time within which a record that is not urgent is committed. The followers other than the primary get a
	// record within that time too, which bounds what is lost with two disks.
	LazyFlushInterval = time.Second
	// LazyBatchSize is the amount of such records that is committed and sent earlier.
	LazyBatchSize = 48 << 10
	// maxTrimDelay is how many dead bytes the owner keeps for a follower that has not been sent them.
	maxTrimDelay = 256 << 20
)

// Config connects a pipeline to the control path.
type Config struct {
	Keyring *sealedlog.Keyring
	// Timer is run whenever a follower's condition has changed.
	Timer         *host.Timer
	FailoverDelay *FailoverDelay
	// FailFollower must close the stream, which cannot continue.
	FailFollower func(now clock.Instant, f *Follower)
}

// Pipeline commits the owner's records. Each position passes these stages, in order:
//
//	records.GetEnd()   appended, in memory
//	dueEnd             sealed, because its commit is due
//	flushed            written locally and sent to the required followers, because both have space
//	committed          synced on all of those
//	published          stored in the volatile mark, and reported
type Pipeline struct {
	env *host.Environment
	Config
	log     *sealedlog.Log // nil until AttachLog
	records Records
	budget  Budget
	plan    Plan
	mark    commitMark

	// recoveredEnd follows this term's marker. Nothing counts as committed before all of that does.
	recoveredEnd, dueEnd, flushed, committed, published store.Position
	requestedTrim                                       store.Position
	stagedTrim                                          store.Position // the requestedTrim that is applied next

	throughput                throughputMeter
	nextCommitAt              clock.Instant // see Limits.MinCommitInterval
	flushAt, streamAt, markAt clock.Instant
}

// NewPipeline returns a pipeline of which only isReady, HasFreeSpace and GetPublishedEnd may be called until AttachLog.
func NewPipeline(env *host.Environment, config Config) *Pipeline {
	p := &Pipeline{env: env, Config: config, records: Records{keyring: config.Keyring}, flushAt: clock.Never, streamAt: clock.Never, markAt: clock.Never}
	p.budget = Budget{env: env, records: &p.records, plan: &p.plan}
	return p
}

// AttachLog gives the pipeline the opened log, and opens the commit mark. It may run on any goroutine.
func (p *Pipeline) AttachLog(log *sealedlog.Log) error {
	p.log, p.records.log, p.budget.log = log, log, log
	return p.mark.openFile(p.env.Keys)
}

// CloseMark closes the file that AttachLog has opened.
func (p *Pipeline) CloseMark() { p.mark.closeFile() }

// GetRecords returns the reading side of the log.
func (p *Pipeline) GetRecords() *Records { return &p.records }

// GetBudget returns the accounting of the log's space.
func (p *Pipeline) GetBudget() *Budget { return &p.budget }

// ReadCommitMark returns the position that the keys directory proves to have been committed in markedTerm, or 0.
func (p *Pipeline) ReadCommitMark(markedTerm protocol.Term) store.Position {
	return p.mark.getPosition(markedTerm)
}

// BeginTerm sets the term and the salt of the entries that this run appends.
func (p *Pipeline) BeginTerm(runTerm protocol.Term, salt uint32) {
	p.records.header = sealedlog.Header{Term: runTerm, Salt: salt}
	p.mark.createFile(p.env.Keys, p.env.Fail)
}

// AppendMarker appends the term's first entry, and starts to sync it. The log must have all that earlier runs committed.
func (p *Pipeline) AppendMarker(now clock.Instant) {
	p.records.appendEntry(sealedlog.MarkerLag, binary.LittleEndian.AppendUint64(nil, uint64(p.log.History.GetLastTerm())))
	p.log.ScheduleSync(now)
	p.recoveredEnd, p.flushed = p.log.End(), p.log.End()
}

// SetPlan replaces the plan. The pipeline keeps its slices, which the caller may reuse only for the next plan.
func (p *Pipeline) SetPlan(plan Plan) { p.plan = plan }

// IsReady reports whether all that the run has recovered is committed.
func (p *Pipeline) IsReady() bool { return p.published > 0 }

// GetPublishedEnd returns the position before which records are committed, as a commit mark shows.
func (p *Pipeline) GetPublishedEnd() store.Position { return p.published }

// GetCommitted returns the position before which the required followers and the local disk have synced the log.
func (p *Pipeline) GetCommitted() store.Position { return p.committed }

// GetRecoveredEnd returns the position that follows this term's marker, or 0 before AppendMarker.
func (p *Pipeline) GetRecoveredEnd() store.Position { return p.recoveredEnd }

// GetRequiredEnd returns how much of the log a follower needs in order to be the primary.
func (p *Pipeline) GetRequiredEnd() store.Position { return max(p.committed, p.recoveredEnd) }

// GetStoredRange returns the positions of the entries that the local log has.
func (p *Pipeline) GetStoredRange() (start, end store.Position) { return p.log.Start(), p.log.End() }

// GetRequestedTrim returns the position before which all entries are dead.
func (p *Pipeline) GetRequestedTrim() store.Position { return p.requestedTrim }

// GetLocalCapacity returns the size to which the log could grow on the local disk, as last measured.
func (p *Pipeline) GetLocalCapacity() int64 {
	return min(p.env.Limits.MaxLogBytes, p.log.AllocatedBytes()+max(0, p.env.FreeBytes-p.env.Limits.MinFreeBytes))
}

// FindCommittedEntry returns the start of the last entry that is known to be committed and starts by limit, or 0.
func (p *Pipeline) FindCommittedEntry(limit store.Position) store.Position {
	if last := min(max(p.committed, p.log.Committed, 1)-1, limit); last >= p.log.Start() {
		return p.log.FindEntryStart(last)
	}
	return 0
}

// AppendRecord copies record to the log. An urgent one is committed at once, with all earlier ones; any other within about a second.
// For similar, see Records.AppendRecord.
func (p *Pipeline) AppendRecord(now clock.Instant, record []byte, isUrgent bool, similar store.Position) store.Position {
	position := p.records.AppendRecord(now, record, similar, p.committed)
	if isUrgent || p.records.GetEnd()-p.flushed >= LazyBatchSize {
		p.flushAt = 0
	} else if p.flushAt == clock.Never {
		// An urgent record usually follows within half an interval, and its commit includes this one.
		p.flushAt = p.env.Phase.RoundUp(now.Add(LazyFlushInterval/2), LazyFlushInterval/2)
	}
	if backlog := int64(position - p.log.Synced()); backlog/8 > max(p.env.Limits.MaxUncommittedBytes, protocol.StreamWindow) {
		p.env.Fail(fmt.Errorf("the disk has not accepted the last %d bytes of the log", backlog))
	}
	return position
}

// ScheduleCommit has the records appended so far committed from deadline on, or earlier.
func (p *Pipeline) ScheduleCommit(deadline clock.Instant) { p.flushAt = min(p.flushAt, deadline) }

// RequestTrim declares the entries before the one that contains before dead.
func (p *Pipeline) RequestTrim(before store.Position) {
	p.requestedTrim, p.streamAt = max(p.requestedTrim, p.log.FindEntryStart(before)), 0
}

// HasFreeSpace reports whether the local disk and a follower can take new messages, and the uncommitted backlog is below its limit.
func (p *Pipeline) HasFreeSpace() bool {
	if !p.IsReady() {
		return false
	}
	// A trim of the whole log frees its space only once another record follows.
	end := p.records.GetEnd()
	awaitsRecord := p.requestedTrim == end && int64(p.log.End()-p.log.Start()) >= p.env.Limits.MinSegmentBytes
	return (p.budget.FitsMessages() || awaitsRecord) && int64(end-p.published) < p.env.Limits.MaxUncommittedBytes
}

// IsBacklogged reports whether a record appended now would wait for more than the log has lately committed in BacklogDelay.
func (p *Pipeline) IsBacklogged(now clock.Instant) bool {
	return p.records.GetEnd()-p.published > p.throughput.getBacklogLimit(now)
}

// GetPendingMark returns the position that is being written to the keys directory, or 0.
func (p *Pipeline) GetPendingMark() store.Position { return p.mark.pendingEnd }

// IsSyncing reports whether a commit waits for the local log.
func (p *Pipeline) IsSyncing() bool { return p.log.Synced() < p.flushed }

// GetDeadline returns when advance is next needed.
func (p *Pipeline) GetDeadline() clock.Instant {
	return min(p.getFlushDeadline(), p.streamAt, p.markAt)
}

// CancelTimers replaces advance while the run does not commit.
func (p *Pipeline) CancelTimers() {
	p.flushAt, p.streamAt, p.markAt = clock.Never, clock.Never, clock.Never
}

// getFlushDeadline is the rule for when a commit starts. The primary syncs when the owner does, so
// the records that arrive during one write share the next on both disks.
func (p *Pipeline) getFlushDeadline() clock.Instant {
	if p.log.IsWriting() {
		return clock.Never
	}
	return max(p.flushAt, p.nextCommitAt)
}

// Advance is the data path. It follows SetPlan.
func (p *Pipeline) Advance(now clock.Instant) {
	p.streamAt = clock.Never
	if now >= p.getFlushDeadline() {
		p.records.SealBundle(now, p.committed)
		p.nextCommitAt = now.Add(p.env.Limits.MinCommitInterval.Duration)
		p.dueEnd, p.flushAt = p.log.End(), clock.Never
	}
	p.flushRecords(now)
	p.advanceCommit(now)
	if now >= p.markAt {
		p.writeCommitMarks(now)
	}
	p.applyTrim()
	primary := p.plan.Primary
	if primary != nil && primary.IsStreaming() {
		p.advanceStream(now, primary, modeUrgent)
	}
	// The others catch up as soon as the primary is late, so that a failover finds them ready, or known to have failed.
	mayFailOver := !p.plan.isPrimaryResponsive() || primary.stream.probedAt != 0 || primary.stream.acknowledged < p.GetRequiredEnd()
	for _, f := range p.plan.Followers {
		if f != primary && f.IsStreaming() {
			p.advanceStream(now, f, p.chooseMode(f, mayFailOver))
		}
	}
}

// flushRecords starts the commit of the records before dueEnd, as far as the budget allows. The others stay in
// memory: their notices are shown from there, and a start issues them again.
func (p *Pipeline) flushRecords(now clock.Instant) {
	limit := max(p.flushed, p.budget.updateWriteLimit())
	p.log.SetWriteLimit(limit)
	if end := min(p.dueEnd, limit); end > p.flushed {
		p.flushed = end
		p.log.ScheduleSync(now)
	}
}

func (p *Pipeline) advanceCommit(now clock.Instant) {
	if p.plan.IsSuspended || p.plan.Primary == nil {
		return
	}
	end := p.log.Synced()
	for _, f := range p.plan.Required {
		end = min(end, f.GetAcknowledged())
	}
	if f := p.plan.Successor; p.plan.IsSuccessorActive && f.IsResponsive() && p.IsReady() && p.isNearEnd(now, f) {
		end = min(end, f.stream.acknowledged)
	}
	if end >= p.GetRequiredEnd() && end > p.committed {
		p.throughput.addBytes(now, end-p.GetRequiredEnd())
		p.committed = end
		p.mark.setPosition(p.records.header.Term, end)
		p.writeCommitMarks(now)
	}
}

// RequireMark makes the next commit wait for its mark in the keys directory, which has changed.
func (p *Pipeline) RequireMark() { p.mark.requiredBeyond = p.committed }

// writeCommitMarks publishes what it may, and brings the keys directory's mark up to date if that is required or due.
func (p *Pipeline) writeCommitMarks(now clock.Instant) {
	mark, end := &p.mark, p.committed
	if mark.file == nil {
		p.env.SetVolatileMark(p.env.ID, 0)
		p.publishCommit(end)
		return
	}
	markedEnd := mark.writtenEnd
	if p.env.VolatileMarks != nil && mark.writtenEnd > mark.requiredBeyond {
		markedEnd = end
	}
	if markedEnd > p.published {
		p.env.SetVolatileMark(p.env.ID, markedEnd)
		p.publishCommit(markedEnd)
	}
	if p.markAt = clock.Never; mark.pendingEnd != 0 || mark.writtenEnd == end {
		return
	}
	if p.published == end && now < mark.dueAt {
		p.markAt = mark.dueAt
		return
	}
	mark.pendingEnd, mark.dueAt = end, now.Add(markInterval)
	mark.file.WriteUnsynced(slices.Clone(mark.encoded[:]), func() {
		mark.pendingEnd, mark.writtenEnd = 0, end
		p.env.SetVolatileMark(p.env.DeriveBootMarkID(MarkFileName), end)
		p.writeCommitMarks(now)
	})
}

func (p *Pipeline) publishCommit(end store.Position) {
	if !p.IsReady() {
		p.env.Logger.Info("the log is ready", "generation", p.records.header.Term.GetGeneration(), "bytes", end-p.log.Start())
		p.Timer.RequestRun()
	}
	p.published = end
}

// applyTrim always leaves a committed record, by whose term copies can be compared.
func (p *Pipeline) applyTrim() {
	if p.stagedTrim <= p.log.Start() {
		p.stagedTrim = p.requestedTrim
	}
	if p.stagedTrim > p.log.Start() && p.stagedTrim < p.committed && p.stagedTrim <= p.plan.TrimLimit && !slices.ContainsFunc(p.plan.Followers, p.delaysTrim) {
		p.log.Trim(p.stagedTrim)
		p.streamAt = 0
	}
}

// delaysTrim reports whether f has yet to be sent records before stagedTrim, or has a suffix that starts before it.
func (p *Pipeline) delaysTrim(f *Follower) bool {
	isHealthy := f.FailedSince == 0
	isBehind := f.IsStreaming() && f.stream.sent < p.stagedTrim && p.requestedTrim-f.stream.sent < maxTrimDelay
	return isBehind && (isHealthy || p.budget.FitsMessages()) || f.IsRewinding && isHealthy || f.HasSuffix() && f.stream.suffixStart < p.stagedTrim
}
