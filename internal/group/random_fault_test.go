package group

import (
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/disk"
)

var seedCount = flag.Uint64("seeds", 200, "number of runs of TestRandomFaults")

// faultInjector applies random faults within the fault model: any number of crashes, pauses, partitions and power
// losses, but only one disk that has lost synced data at a time.
type faultInjector struct {
	*world
	backups map[MemberID][]disk.Backup
	damaged *machine // until it has completed its rejoin, or learned of its removal
}

func TestRandomFaults(t *testing.T) {
	var mutex sync.Mutex
	var total history
	var termCount, machineCount int
	t.Run("seed", func(t *testing.T) {
		for seed := range *seedCount {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				w := runRandomFaults(t, seed)
				mutex.Lock()
				defer mutex.Unlock()
				total.commitCount, total.readCount = total.commitCount+w.history.commitCount, total.readCount+w.history.readCount
				total.trimCount, total.replacementCount = total.trimCount+w.history.trimCount, total.replacementCount+w.history.replacementCount
				termCount, machineCount = termCount+len(w.history.generations), machineCount+len(w.machines)
			})
		}
	})
	t.Logf("%d commits, %d reads, %d trims, %d logs replaced, %d leaders, %d machines",
		total.commitCount, total.readCount, total.trimCount, total.replacementCount, termCount, machineCount)
}

func TestRunsAreDeterministic(t *testing.T) {
	for seed := range uint64(8) {
		if first, second := runRandomFaults(t, seed).traceHash, runRandomFaults(t, seed).traceHash; first != second {
			t.Errorf("seed %d: the frames of two runs have the hashes %x and %x", seed, first, second)
		}
	}
}

// With the smallest segments, many starts use a summary, which machine.start compares with a scan.
func TestRandomFaultsWithSummaries(t *testing.T) {
	summaryCount := 0
	for seed := range *seedCount / 5 {
		summaryCount += runFaultsInWorld(t, seed, func(w *world) {
			w.limits.MinSegmentBytes, w.limits.MaxSegmentBytes = 2*disk.BlockSize, 2*disk.BlockSize
		}).summaryCount
	}
	if t.Logf("%d starts from a summary", summaryCount); summaryCount < int(*seedCount/5) {
		t.Errorf("%d starts used a summary, expected at least one for each run", summaryCount)
	}
}

// The verification of a small log ends at once. With this delay, about one run in three damages another disk before that.
func TestRandomFaultsDuringVerification(t *testing.T) {
	for seed := range *seedCount / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFaultsInWorld(t, seed, func(w *world) {
				w.limits.MinSegmentBytes, w.limits.MaxSegmentBytes, w.maxVerificationDelay = 2*disk.BlockSize, 2*disk.BlockSize, 10*time.Second
			})
		})
	}
}

func runRandomFaults(t *testing.T, seed uint64) *world {
	return runFaultsInWorld(t, seed, func(*world) {})
}

func runFaultsInWorld(t *testing.T, seed uint64, configure func(*world)) *world {
	defer func() {
		if cause := recover(); cause != nil {
			t.Fatalf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	w := newWorld(t, seed)
	if seed%3 == 0 {
		w.roundTrip, w.syncTime = 80*time.Millisecond, 25*time.Millisecond
	}
	w.isSupervised = true
	configure(w)
	w.startGroup(3 + int(seed%2)*2).startLoad(40 * time.Millisecond)
	f := faultInjector{world: w, backups: map[MemberID][]disk.Backup{}}
	f.runFaults(40)
	if seed%5 == 0 {
		f.loseMajority()
		f.runFaults(20) // with images from both eras
	}
	return w
}

// runFaults injects count faults, and then expects the group to recover by itself.
func (f *faultInjector) runFaults(count int) {
	for range count {
		f.injectFault()
		f.runFor(f.drawDuration([]time.Duration{5 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second}[f.random.IntN(3)]))
	}
	f.endFaults()
	f.waitForConvergence()
}

// pickMachine prefers the leader, and then the present members.
func (f *faultInjector) pickMachine() *machine {
	leader := f.findLeader()
	if leader == nil || f.random.IntN(6) == 0 {
		return f.machines[f.random.IntN(len(f.machines))]
	}
	if members := leader.member.active.ListMembers(); f.random.IntN(4) > 0 {
		return f.getMachine(members[f.random.IntN(len(members))])
	}
	return leader
}

func (f *faultInjector) injectFault() {
	m := f.pickMachine()
	f.backups[m.id] = append(f.backups[m.id], m.disk.TakeBackup())
	m = f.pickMachine()
	faults := []struct {
		name   string
		inject func()
	}{
		{"kill", func() { m.kill(); f.undoLater(m.start) }},
		{"power loss", func() { m.losePower(); f.undoLater(m.start) }},
		{"power loss of all or nothing", f.maybeLoseAllPower},
		{"pause", func() { m.isPaused = m.member != nil; f.undoLater(m.resume) }},
		{"isolation", func() {
			f.isolate(m, f.random.IntN(3) > 0, f.random.IntN(3) > 0)
			f.undoLater(func() { f.isolate(m, false, false) })
		}},
		{"one-way cut", func() {
			link := [2]MemberID{m.id, f.pickMachine().id}
			f.isCut[link] = true
			f.undoLater(func() { f.isCut[link] = false })
		}},
		{"network quality", func() {
			f.lossRate, f.replayRate = []float64{0, 0, 0.02, 0.2}[f.random.IntN(4)], []float64{0, 0.05}[f.random.IntN(2)]
			f.jitter = []time.Duration{0, 5 * time.Millisecond, 100 * time.Millisecond}[f.random.IntN(3)]
		}},
		{"disk stall", func() { m.disk.Latency = 2 * time.Second; f.undoLater(func() { m.disk.Latency = f.syncTime }) }},
		{"drain", func() { f.setDraining(m, true); f.undoLater(func() { f.setDraining(m, false) }) }},
		{"disk damage", func() { f.damageDisk(m) }},
		{"disk damage", func() { f.damageDisk(m) }},
		{"change of voters", func() { f.changeRandomVoters(m) }},
		{"change of voters", func() { f.changeRandomVoters(m) }},
	}
	fault := faults[f.random.IntN(len(faults))]
	f.tracef("FAULT %s, member %d", fault.name, m.id)
	fault.inject()
}

// maxFaultDuration is exceeded only by the last writes of a stalled disk.
const maxFaultDuration = 3 * time.Second

func (f *faultInjector) undoLater(undo func()) {
	f.schedule(f.drawDuration([]time.Duration{10 * time.Millisecond, maxFaultDuration}[f.random.IntN(2)]), undo)
}

func (f *faultInjector) maybeLoseAllPower() {
	if commitCount := f.history.commitCount; f.random.IntN(3) == 0 {
		f.runUntil(200*time.Millisecond, func() bool { return f.history.commitCount > commitCount }) // the worst moment
		for _, m := range f.machines {
			m.losePower()
			f.undoLater(m.start)
		}
	}
}

func (f *faultInjector) setDraining(m *machine, isDraining bool) {
	if m.member != nil {
		m.call(func() { m.member.SetDraining(isDraining) })
	}
}

func (f *faultInjector) damageDisk(m *machine) {
	if d := f.damaged; d != nil && d != m {
		if d.member == nil || d.member.state != StateRemoved && d.mark.Timeline != d.member.storage.timeline {
			m = d
		}
	}
	f.damaged = m
	f.tracef("damage to the disk of member %d", m.id)
	backups := append(f.backups[m.id], m.disk.TakeBackup())
	backup := backups[f.random.IntN(len(backups))]
	switch m.kill(); f.random.IntN(5) {
	case 0:
		m.disk.Erase()
	case 1:
		m.disk.FlipRandomBit()
	case 2:
		m.disk.RestoreFiles(backup)
	case 3:
		m.disk.RestoreImageWithoutReboot(backup)
	default:
		m.disk.RestoreImage(backup)
		m.mark = Mark{}
	}
	f.undoLater(m.start)
}

// changeRandomVoters keeps 3 to 5 voters. Requests that come at a bad time are refused, and have no effect.
func (f *faultInjector) changeRandomVoters(subject *machine) {
	leader := f.findLeader()
	if leader == nil || leader.member.checkChangeCanStart() != nil {
		return
	}
	target := leader.member.active.TargetVoters
	switch draw := f.random.IntN(4); {
	case draw == 0 && len(target) < 5:
		target = mergeIDs(target, []MemberID{f.addMachine().id})
	case draw == 1 && len(target) > 3:
		target = subtractIDs(target, []MemberID{subject.id})
	case draw == 2:
		target = mergeIDs(target[2:], []MemberID{f.addMachine().id, f.addMachine().id})
	case slices.Contains(target, subject.id):
		target = mergeIDs(subtractIDs(target, []MemberID{subject.id}), []MemberID{f.addMachine().id})
	}
	f.tracef("the target becomes %v", target)
	leader.call(func() { f.checkError(leader.member.SetVoters(f.now, target)) })
}

// endFaults lets every fault expire. Then it destroys some of the machines that a running member knows to be removed.
func (f *faultInjector) endFaults() {
	f.runFor(maxFaultDuration)
	f.lossRate, f.replayRate, f.jitter = 0, 0, 0
	for _, m := range f.machines {
		knowsRemoval := func(other *machine) bool {
			return other.member != nil && other.member.state != StateRemoved && other.member.storage.newest.IsRemoved(m.id)
		}
		if slices.ContainsFunc(f.machines, knowsRemoval) && f.random.IntN(2) == 0 {
			f.tracef("member %d is destroyed", m.id)
			m.kill()
		}
	}
}

// loseMajority stops a majority under load, recovers by force, lets the stopped voters return, and adds two voters.
func (f *faultInjector) loseMajority() {
	voters := slices.Clone(f.waitForLeader().member.active.Voters)
	f.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	absent, survivors := voters[:len(voters)/2+1], voters[len(voters)/2+1:]
	f.isolate(f.getMachine(survivors[0]), true, true)
	f.runFor(f.drawDuration(time.Second))
	for _, id := range absent {
		f.getMachine(id).kill()
	}
	clear(f.isCut)
	f.runFor(maxReplayDelay + RecoveryDelay + time.Second)
	var refusals []error
	isRecovered := false
	for _, id := range survivors {
		if m := f.getMachine(id); !isRecovered {
			m.call(func() {
				if recovery, err := m.member.ForceRecovery(f.now); err == nil {
					f.history.acceptLoss(recovery, m.log.DataLossGeneration())
					isRecovered = true
				} else {
					refusals = append(refusals, err)
				}
			})
		}
	}
	if !isRecovered {
		f.failf("every survivor among %v refuses a forced recovery: %v", survivors, refusals)
	}
	f.waitForConvergence()
	for _, id := range absent {
		f.getMachine(id).start()
	}
	f.waitUntil("that the absent voters are barred", func() bool {
		return !slices.ContainsFunc(absent, func(id MemberID) bool { return f.getMachine(id).member.state != StateRemoved })
	})
	target := mergeIDs(f.waitForLeader().member.active.Voters, []MemberID{f.addMachineAfterGap().id, f.addMachine().id})
	f.changeVoters(func(leader *Member) error { return leader.SetVoters(f.now, target) })
	f.waitForVoters(target...)
	f.waitForConvergence()
}

func (f *faultInjector) addMachineAfterGap() *machine {
	f.lastID = f.waitForLeader().member.active.LastID
	return f.addMachine()
}
