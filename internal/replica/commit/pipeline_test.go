package commit

import (
	"log/slog"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
)

// discardingLinks accepts every frame of records.
type discardingLinks struct{ link.Links }

func (discardingLinks) SendBulk(clock.Instant, link.Peer, []byte) bool { return true }
func (discardingLinks) BulkBacklog(link.Peer) int                      { return 0 }

// fixture is a pipeline without a membership, whose time stands still and whose disk completes each write at once.
type fixture struct {
	*Pipeline
	followers   []*Follower
	completions []func(clock.Instant)
}

const testTime, testStreamID = clock.Instant(1), protocol.RequestID(1)

// newFixture returns a pipeline that has appended its marker, with three followers whose streams are open.
func newFixture(t *testing.T) *fixture {
	f := &fixture{followers: []*Follower{{Peer: 1}, {Peer: 2}, {Peer: 3}}}
	directory := disk.NewMemory(1, func(_ time.Duration, done func(clock.Instant)) { f.completions = append(f.completions, done) })
	env := &host.Environment{
		Links: discardingLinks{}, Keys: directory, Data: directory, Limits: host.DefaultLimits(),
		Logger: slog.New(slog.DiscardHandler), Counters: host.RegisterCounters(&counter.Set{}),
	}
	f.Pipeline = NewPipeline(env, Config{Keyring: sealedlog.NewKeyring(identity.NewPrivateKey(identity.Seed{1})), Timer: &host.Timer{}, FailoverDelay: &FailoverDelay{}})
	log, err := sealedlog.Open(sealedlog.OwnLogName, env.BuildStoreOptions(env.Limits.MaxLogBytes, env.Counters.OwnSyncs))
	if err == nil {
		err = f.AttachLog(log)
	}
	if err != nil {
		t.Fatal(err)
	}
	f.BeginTerm(1, 0)
	f.AppendMarker(testTime)
	for _, follower := range f.followers {
		f.PrepareStream(follower, 0, 0)
		follower.ConfirmStream(testStreamID, 0)
	}
	return f
}

// runPlan advances the pipeline until its disk is idle, and then has acknowledgers sync all that they were sent.
func (f *fixture) runPlan(plan Plan, acknowledgers ...*Follower) {
	plan.Followers, plan.Primary, plan.IsPrimaryActive, plan.TrimLimit = f.followers, plan.Required[0], true, store.MaxPosition
	f.SetPlan(plan)
	for range 2 {
		for isBusy := true; isBusy; {
			f.Advance(testTime)
			f.log.Advance(testTime)
			due := f.completions
			f.completions, isBusy = nil, len(due) > 0
			for _, complete := range due {
				complete(testTime)
			}
		}
		for _, follower := range acknowledgers {
			f.HandleAck(testTime, follower, testStreamID, protocol.AckFrame{Synced: follower.stream.sent})
		}
	}
}

func TestCommitNeedsExactlyTheRequiredFollowers(t *testing.T) {
	f := newFixture(t)
	first, second, third := f.followers[0], f.followers[1], f.followers[2]
	for _, step := range []struct {
		name          string
		plan          Plan
		acknowledgers []*Follower
		isCommitted   bool
	}{
		{"all but the primary", Plan{Required: []*Follower{first}}, []*Follower{second, third}, false},
		{"the primary", Plan{Required: []*Follower{first}}, []*Follower{first}, true},
		{"one of two primaries", Plan{Required: []*Follower{first, second}}, []*Follower{first, third}, false},
		{"both primaries", Plan{Required: []*Follower{first, second}}, []*Follower{first, second}, true},
		{"a suspended plan", Plan{Required: []*Follower{first}, IsSuspended: true}, f.followers, false},
	} {
		position := f.AppendRecord(testTime, []byte(step.name), true, store.MaxPosition)
		if f.runPlan(step.plan, step.acknowledgers...); f.GetPublishedEnd() > position != step.isCommitted {
			t.Errorf("%s: the record at %d is committed up to %d, expected a commit: %t", step.name, position, f.GetPublishedEnd(), step.isCommitted)
		}
	}
}
