package replica

import (
	"errors"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/replica/holder"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/recovery"
	"mosaiccommons.example/hypermesh/internal/store"
)

// expectBlockedStatus runs for longer than any timeout of recovery.
func (n *node) expectBlockedStatus(summaryPart string) {
	n.cluster.t.Helper()
	n.cluster.RunFor(2 * time.Minute)
	if status := n.replicator.Status(); status.State != "blocked" || !strings.Contains(status.Summary, summaryPart) {
		n.cluster.t.Fatalf("state %q with summary %q, expected to be blocked by %q", status.State, status.Summary, summaryPart)
	}
}

func (n *node) expectBlocked(summaryPart string) {
	n.cluster.t.Helper()
	if n.expectBlockedStatus(summaryPart); n.isRecovered {
		n.cluster.t.Fatal("the log is ready")
	}
}

func (n *node) expectRecoveryWithin(limit time.Duration) {
	n.cluster.t.Helper()
	if elapsed := n.waitUntilRecovered(); elapsed > limit {
		n.cluster.t.Fatalf("recovery took %v, expected at most %v", elapsed, limit)
	}
}

func (n *node) waitUntilLostRecordsArrive() {
	n.cluster.t.Helper()
	if len(n.lost) == 0 {
		n.cluster.t.Fatal("no record was lost")
	}
	for _, lost := range n.lost {
		n.cluster.waitUntil("a lost record is handed over", time.Minute, func() bool { return n.lateRecords[lost.serial] > 0 })
	}
}

// replaceMembers stops all of n's replicas, and returns them once it has others.
func (n *node) replaceMembers() []*node {
	former := n.listMembers()
	for _, member := range former {
		member.stop()
	}
	n.commitRecords(5)
	n.cluster.waitUntilStable()
	return former
}

func TestRestoreFromEveryKindOfDataLoss(t *testing.T) {
	cases := map[string]func(data *disk.Memory, old disk.Backup){
		"empty":     func(data *disk.Memory, _ disk.Backup) { data.Erase() },
		"old copy":  (*disk.Memory).RestoreFiles,
		"old image": (*disk.Memory).RestoreImage,
		"bit flip":  func(data *disk.Memory, _ disk.Backup) { data.FlipBit("log.00000000.segment", 8000) },
	}
	for name, damage := range cases {
		t.Run(name, func(t *testing.T) {
			owner := startCluster(t, 2).nodes[0]
			owner.commitRecords(10)
			old := owner.data.TakeBackup()
			owner.commitRecords(100)
			limit, bootID := time.Second, owner.data.BootID()
			if damage(owner.data, old); owner.data.BootID() != bootID {
				limit += host.DefaultLimits().DiscoveryTimeout.Duration
			}
			owner.start()
			owner.expectRecoveryWithin(limit)
		})
	}
}

func TestIntactRelayDoesNotWaitForDeadReplicas(t *testing.T) {
	c := startCluster(t, 7)
	owner := c.nodes[0]
	owner.commitRecords(5)
	for _, member := range owner.listMembers() {
		member.stop()
	}
	owner.start()
	owner.expectRecoveryWithin(3 * time.Second)
	c.waitUntilStable()
}

func TestRolledBackDiskImageWaitsForThePrimary(t *testing.T) {
	owner := startCluster(t, 4).nodes[0]
	primary, old := owner.listMembers()[0], owner.data.TakeBackup()
	owner.commitRecords(5)
	primary.stop()
	owner.data.RestoreImage(old)
	owner.start()
	owner.expectBlocked(recovery.ProblemOutdated)
	primary.start()
	owner.expectRecoveryWithin(5 * time.Second)
}

func TestRebootedRelayProceedsIfThePrimaryLostItsCopy(t *testing.T) {
	owner := startCluster(t, 4).nodes[0]
	primary := owner.listMembers()[0]
	owner.commitRecords(5)
	primary.data.Erase()
	owner.losePower()
	primary.start()
	owner.start()
	owner.expectRecoveryWithin(host.DefaultLimits().DiscoveryTimeout.Duration + 3*time.Second)
}

func TestRestoreWaitsForThePrimaryOnly(t *testing.T) {
	owner := startCluster(t, 4).nodes[0]
	members, old := owner.listMembers(), owner.data.TakeBackup()
	owner.commitRecords(5)
	members[0].stop()
	owner.data.RestoreFiles(old)
	owner.start()
	owner.expectBlocked(members[0].Endpoint.String() + ", which has not answered")

	members[1].stop()
	members[0].start()
	owner.expectRecoveryWithin(5 * time.Second)
}

func TestReplicaThatLostDataDoesNotVouch(t *testing.T) {
	cases := map[string]func(owner, primary *node, old disk.Backup){
		"empty":    func(_, primary *node, _ disk.Backup) { primary.data.Erase() },
		"old copy": func(_, primary *node, old disk.Backup) { primary.data.RestoreFiles(old) },
		"bit flip": func(owner, primary *node, _ disk.Backup) {
			primary.data.FlipBit(holder.LogNamePrefix+owner.ID.String()+".00000000.segment", int64(owner.getLog().End())*8-20)
		},
	}
	for name, damage := range cases {
		t.Run(name, func(t *testing.T) {
			owner := startCluster(t, 3).nodes[0]
			primary := owner.listMembers()[0]
			old := primary.data.TakeBackup()
			owner.commitRecords(5)
			damage(owner, primary, old)
			owner.data.Erase()
			primary.start()
			owner.start()
			owner.expectBlocked("has lost part or all of its copy")
		})
	}
}

func TestOverrideReportsDataLossAndHandsOverALateTail(t *testing.T) {
	c := startCluster(t, 4)
	owner, primary := c.nodes[0], c.nodes[0].listMembers()[0]
	if owner.replicator.AcceptDataLoss(c.Now()) == nil {
		t.Fatal("a ready relay accepted the override")
	}
	owner.commitRecords(20)
	c.RunFor(2 * time.Second)
	c.Cut(owner.Host, owner.listMembers()[1].Host)
	owner.commitRecords(3)
	primary.stop()
	owner.data.Erase()
	owner.start()
	c.Heal()
	owner.expectBlocked("holds no log")

	if err := owner.replicator.AcceptDataLoss(c.Now()); err != nil {
		t.Fatal(err)
	}
	if owner.waitUntilRecovered(); len(owner.lost) != 3 || owner.dataLossGeneration != owner.generation {
		t.Fatalf("lost %d records in generation %d, expected 3 in generation %d", len(owner.lost), owner.dataLossGeneration, owner.generation)
	}
	owner.sharedSerial = 10 // which precedes the tail, and is trimmed next
	owner.commitRecords(200)
	owner.trimRecords(210)
	owner.commitRecords(1)
	owner.start()
	primary.start()
	owner.waitUntilLostRecordsArrive()
	if c.waitUntilStable(); len(owner.lateRecords) != 3 {
		t.Fatalf("%d late records, expected 3", len(owner.lateRecords))
	}
}

func TestUncommittedTailIsDiscarded(t *testing.T) {
	c := startCluster(t, 3)
	owner, primary := c.nodes[0], c.nodes[0].listMembers()[0]
	owner.commitRecords(5)
	owner.data.WriteError = disk.ErrFull // only the replica syncs the next record
	owner.appendRecord(true)
	c.RunFor(100 * time.Millisecond)
	if primary.findCopy(owner).Synced() <= owner.getLog().Synced() {
		t.Fatal("the replica is not ahead")
	}
	primary.stop()
	owner.listMembers()[1].start()
	owner.data.WriteError = nil
	owner.start()
	owner.waitUntilRecovered()
	owner.commitRecords(5)
	primary.start()
	if c.waitUntilStable(); len(owner.lateRecords) != 0 || len(owner.committed) != 10 {
		t.Fatalf("%d late and %d committed records, expected 0 and 10", len(owner.lateRecords), len(owner.committed))
	}
}

func TestOldKeysDirectoryFindsTheCurrentReplicas(t *testing.T) {
	for index, name := range []string{"without state", "before the first start", "with former replicas", "disk image"} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			owner := c.addNode()
			keys := []disk.Backup{{}, owner.keys.TakeBackup()}
			owner.start()
			c.addNodes(5)
			c.waitUntilStable()
			owner.commitRecords(5)
			keys, data := append(keys, owner.keys.TakeBackup()), []disk.Backup{{}, {}, owner.data.TakeBackup()}
			former := owner.replaceMembers()

			restore, backupIndex := (*disk.Memory).RestoreFiles, min(index, 2)
			if name == "disk image" {
				restore = (*disk.Memory).RestoreImage
			}
			restore(owner.keys, keys[backupIndex])
			restore(owner.data, data[backupIndex])
			c.Partition(owner.Host, former[0].Host, former[1].Host) // the former members answer first
			c.After(time.Second, c.Heal)
			for _, n := range append(former, owner) { // they were never told of their successors
				n.start()
			}
			if owner.waitUntilRecovered(); len(owner.committed) != 10 {
				t.Fatalf("recovered %d records, expected 10", len(owner.committed))
			}
		})
	}
}

func TestRetiredReplicaNamesItsSuccessors(t *testing.T) {
	c := startCluster(t, 6)
	owner := c.nodes[0]
	oldKeys := owner.keys.TakeBackup()
	for _, former := range owner.replaceMembers() {
		former.start()
		c.waitUntil("the former member is retired", time.Minute, func() bool { return former.describeOwner(owner).IsRetired })
	}
	successors := owner.listMembers()
	for _, successor := range successors {
		successor.stop()
	}
	owner.keys.RestoreFiles(oldKeys)
	owner.data.Erase()
	owner.start()
	owner.expectBlocked(successors[0].Endpoint.String())
}

// A disk image that is rolled back without a reboot cannot be recognized while no replica is reachable.
func TestTailIsHandedOverAfterAnUndetectedRollback(t *testing.T) {
	c := startCluster(t, 5)
	owner := c.nodes[0]
	owner.commitRecords(5)
	keys, data, members := owner.keys.TakeBackup(), owner.data.TakeBackup(), owner.listMembers()
	owner.commitRecords(5)
	for _, member := range members {
		member.stop()
	}
	owner.keys.RestoreImageWithoutReboot(keys)
	owner.data.RestoreImageWithoutReboot(data)
	owner.toleratesLoss = true
	owner.start()
	owner.waitUntilRecovered()
	members[0].start()
	if owner.waitUntilLostRecordsArrive(); owner.getLog().DataLossGeneration() != owner.generation {
		t.Fatalf("the loss generation is %d, expected %d", owner.getLog().DataLossGeneration(), owner.generation)
	}
}

func TestEarlierGenerationIsFencedAndStops(t *testing.T) {
	c := startCluster(t, 3)
	earlier := c.nodes[0]
	earlier.commitRecords(5)
	earlier.Pause()
	earlier.isAlive = false

	later := c.addNode()
	later.Key, later.ID, later.committed, later.lastSerial = earlier.Key, earlier.ID, earlier.committed, 100
	later.keys.RestoreFiles(earlier.keys.TakeBackup())
	later.start()
	later.waitUntilRecovered()
	later.commitRecords(5)

	earlier.Resume()
	earlier.appendRecord(true)
	c.waitUntil("the earlier generation stops", time.Minute, func() bool { return earlier.replicator.Err() != nil })
	if err := earlier.replicator.Err(); !errors.Is(err, ErrSuperseded) || len(earlier.pending) != 1 {
		t.Fatalf("error %v with %d uncommitted records, expected ErrSuperseded with 1", err, len(earlier.pending))
	}
	earlier.stop()
	later.commitRecords(5)
}

func TestReplicaRejectsFramesOfAnEarlierTerm(t *testing.T) {
	c := startCluster(t, 2)
	owner, peer := c.nodes[0], c.nodes[1]
	earlier := owner.replicator.owner.placer.BuildConfigureFrame()
	owner.start()
	owner.waitUntilRecovered()
	owner.commitRecords(5)
	for _, frame := range [][]byte{
		earlier.AppendTo(protocol.BeginFrame(nil, protocol.KindConfigure, 100)),
		protocol.RewindFrame{Term: earlier.Version.Term, IsReset: true}.AppendTo(protocol.BeginFrame(nil, protocol.KindRewind, 101)),
		earlier.AppendTo(protocol.BeginFrame(nil, protocol.KindRetire, 102)),
	} {
		peer.replicator.HandleFrame(c.Now(), peer.FindPeer(owner.Relay), frame)
	}
	if end := peer.findCopy(owner).End(); end != owner.getLog().End() || peer.replicator.env.Counters.RejectedStale.Value != 3 {
		t.Fatalf("the copy ends at %d, expected %d; counters: %v", end, owner.getLog().End(), peer.Counters.Values())
	}
}

func TestInterruptedRestoreDoesNotLookIntact(t *testing.T) {
	c := startCluster(t, 4)
	owner, members := c.nodes[0], c.nodes[0].listMembers()
	old := owner.data.TakeBackup()
	owner.commitRecords(1000)
	end := owner.getLog().End()
	owner.data.RestoreImageWithoutReboot(old)
	owner.start()
	c.waitUntil("the restore is under way", time.Minute, func() bool { return owner.getLog().Synced() > end/10 })
	members[0].stop()
	members[1].stop()
	owner.start()
	owner.expectBlocked("the last recovery did not finish")
}

func TestWholeNetworkRestarts(t *testing.T) {
	c := startCluster(t, 12)
	for _, n := range c.nodes {
		n.writeInterval = 20 * time.Millisecond
	}
	limit := 2 * time.Second
	for _, stop := range []func(*node){(*node).stop, (*node).losePower} {
		c.RunFor(3 * time.Second)
		for _, n := range c.nodes {
			stop(n)
		}
		c.nodes[0].data.Erase()
		for _, n := range c.nodes {
			n.start()
		}
		if elapsed := c.waitUntilStable(); elapsed > limit {
			t.Fatalf("the restart took %v, expected at most %v", elapsed, limit)
		}
		limit += c.limits.DiscoveryTimeout.Duration
	}
}

func TestDamageFoundByReadStopsTheRelayUntilARestartRepairsIt(t *testing.T) {
	owner := startCluster(t, 2).nodes[0]
	owner.commitRecords(500)
	position := owner.committed[0].position
	owner.data.FlipBit("log.00000000.segment", int64(position+20)*8)
	if _, _, err := owner.getLog().Read(position, nil); !errors.Is(err, store.ErrDamaged) || !errors.Is(owner.replicator.Err(), store.ErrDamaged) {
		t.Fatalf("Read returned %v and Err returned %v", err, owner.replicator.Err())
	}
	owner.start()
	owner.expectRecoveryWithin(time.Second)
}

func TestRestoreUsesTheOtherReplicaIfOneIsDamaged(t *testing.T) {
	c := startCluster(t, 3)
	owner, primary := c.nodes[0], c.nodes[0].listMembers()[0]
	owner.commitRecords(500)
	c.RunFor(2 * time.Second)
	primary.data.FlipBit(holder.LogNamePrefix+owner.ID.String()+".00000000.segment", 80_000)
	owner.data.Erase()
	owner.start()
	owner.expectRecoveryWithin(3 * time.Second)
}

func TestDirectoriesOfAnotherRelayAreRefused(t *testing.T) {
	c := startCluster(t, 2)
	for _, swap := range []func(*Config){
		func(config *Config) { config.Data = c.nodes[1].data },
		func(config *Config) { config.Keys = c.nodes[1].keys },
	} {
		config := c.nodes[0].buildConfig()
		swap(&config)
		replicator, err := New(config)
		if err != nil {
			t.Fatal(err)
		}
		if err := replicator.Err(); err == nil || !strings.Contains(err.Error(), "another relay's key") {
			t.Errorf("Err returned %v", err)
		}
	}
}

func TestLogSurvivesMoreRestartsThanTheAncestryRecords(t *testing.T) {
	owner := startCluster(t, 2).nodes[0]
	for range protocol.MaxHistorySize + 10 {
		owner.commitRecords(1)
		owner.start()
		owner.waitUntilRecovered()
	}
	owner.data.Erase()
	owner.start()
	owner.waitUntilRecovered()
}
