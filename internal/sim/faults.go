package sim

import (
	"errors"
	"math"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

// The actions that only the simulator can inject. Those from LosePower to FlipBits leave their
// relays down until a workload.Restart.
const (
	LosePower        workload.Action = "lose_power"         // writes in progress are torn
	RestoreData      workload.Action = "restore_data"       // copy the backup over the data directory
	RestoreImage     workload.Action = "restore_image"      // the same at block level, which keeps file identities
	RestoreKeys      workload.Action = "restore_keys"       // copy the backup over the keys directory
	RestoreKeysImage workload.Action = "restore_keys_image" // the same at block level
	FlipBits         workload.Action = "flip_bits"          // in the data directory

	// KillReplicas kills the current replicas of its relays, and RestartReplicas starts those again.
	KillReplicas    workload.Action = "kill_replicas"
	KillPrimary     workload.Action = "kill_primary" // the same for the primary replica only
	RestartReplicas workload.Action = "restart_replicas"

	ShutDown      workload.Action = "shut_down"   // stops the process cleanly, which takes a write to the keys directory
	Suspend       workload.Action = "suspend"     // workload.Pause for the whole machine, which then receives nothing
	TakeBackup    workload.Action = "take_backup" // of the keys and data directories
	FillDisk      workload.Action = "fill_disk"
	FailWrites    workload.Action = "fail_writes"
	RepairDisk    workload.Action = "repair_disk" // undoes FillDisk and FailWrites
	ChangeAddress workload.Action = "change_address"
	CutPaths      workload.Action = "cut_paths" // from each relay to the next listed, one way, until workload.Heal
	Degrade       workload.Action = "degrade"   // apply Plan.Degraded
	Repair        workload.Action = "repair"    // undoes Degrade
)

const republishInterval = 5 * time.Second

var errInjectedWrite = errors.New("injected write error")

type backup struct {
	keys, data []disk.Backup // by shard
	keyFiles   keyFiles
	files      driverFiles
}

func (w *world) injectFault(fault workload.Fault) {
	w.newLogger(w.network.Now).Info("fault", "action", fault.Action, "relays", fault.Relays)
	switch fault.Action {
	case workload.Epoch:
		w.publishNextEpoch(w.plan.LeadTime)
	case workload.Heal, workload.Partition, workload.PartitionOneWay, CutPaths:
		w.replacePartition(fault)
	case Degrade, Repair:
		w.setDegraded(fault.Action == Degrade, fault.Relays)
	default:
		for _, index := range fault.Relays {
			for _, target := range w.relays[index].selectFaultTargets(fault.Action) {
				target.injectFault(fault.Action)
			}
		}
	}
}

// setDegraded limits the capacity of the machines of relays, or of all machines if relays is empty.
func (w *world) setDegraded(isDegraded bool, relays []int) {
	w.isDegraded = isDegraded
	for index, machine := range w.machines {
		isSelected := len(relays) == 0 || slices.ContainsFunc(relays, func(relay int) bool { return relay/w.plan.RelaysPerMachine == index })
		machine.Capacity = simnet.Capacity{}
		if isDegraded && isSelected {
			machine.Capacity = w.plan.DegradedCapacity
		}
	}
}

func (w *world) replacePartition(fault workload.Fault) {
	now := w.network.Now()
	w.network.Heal()
	if fault.Action == workload.Heal {
		fault.Relays = nil
	}
	w.recorder.RecordPartition(w.getOffset(now), fault.Relays)
	for _, r := range w.relays {
		r.isolatedSince = 0
	}
	hosts := make([]*simnet.Host, len(fault.Relays))
	for position, index := range fault.Relays {
		hosts[position] = w.relays[index].Host
	}
	switch fault.Action {
	case workload.Partition:
		w.network.Partition(hosts...)
	case workload.PartitionOneWay:
		w.network.PartitionOneWay(hosts...)
	case CutPaths:
		for position := range len(hosts) - 1 {
			w.network.Cut(hosts[position], hosts[position+1])
		}
		return
	}
	if len(hosts) == 1 {
		w.relays[hosts[0].Index].isolatedSince = now
	}
}

func (r *relay) injectFault(action workload.Action) {
	switch action {
	case Suspend:
		r.injectFault(workload.Pause)
		r.DropsWhilePaused = true
	case workload.Pause, workload.Outage:
		r.DropsWhilePaused = false
		if r.IsRunning() {
			r.pausedAt = r.Now()
		}
		r.Pause()
		r.recordAvailability()
	case workload.Resume, workload.OutageEnd:
		if !r.IsRunning() && r.isolatedSince != 0 {
			r.isolatedSince = r.isolatedSince.Add(r.Now().Sub(max(r.pausedAt, r.isolatedSince))) // a paused process cannot notice its isolation
		}
		r.Resume()
		r.recordAvailability()
	case workload.Restart:
		r.stopProcess()
		r.startProcess()
	case Lead:
		r.machine.group.transferAnyLeadership(r.machine)
	case Replace:
		r.machine.group.replaceMachine(r.machine)
	case ShutDown:
		r.shutDown()
	case KillReplicas, KillPrimary:
		for _, s := range r.running {
			s.killReplicas(action == KillPrimary)
		}
	case RestartReplicas:
		for _, other := range r.killedReplicas {
			other.injectFault(workload.Restart)
		}
		r.killedReplicas = nil
	case TakeBackup:
		if r.node != nil {
			r.files.remembered = r.node.Overlay.ListRememberedEndpoints()
		}
		r.backup = backup{keyFiles: r.keyFiles.cloneFiles(), files: r.files}
		for _, s := range r.shards {
			r.backup.keys, r.backup.data = append(r.backup.keys, s.keys.TakeBackup()), append(r.backup.data, s.data.TakeBackup())
		}
	case FillDisk, FailWrites, RepairDisk:
		r.changeDisks(action)
	case ChangeAddress:
		r.ChangeEndpoint()
	default:
		r.changeDisks(action)
		r.stopProcess()
	}
}

func (r *relay) shutDown() {
	r.scheduleInput(time.Millisecond, func(clock.Instant) {
		isFinished := true
		for _, s := range r.running {
			isFinished = s.node.Replicator.Shutdown() && isFinished
		}
		if isFinished {
			r.stopProcess()
		} else {
			r.shutDown()
		}
	})
}

func (s *shard) killReplicas(isPrimaryOnly bool) {
	r := s.relay
	for _, member := range s.node.Replicator.Status().Replicas {
		if host := r.world.network.FindHost(member.Endpoint); host != nil && (member.Primary || !isPrimaryOnly) {
			other := r.world.relays[host.Index]
			other.logger.Info("killed as a replica", "owner", r.Index, "primary", member.Primary)
			other.injectFault(LosePower)
			r.killedReplicas = append(r.killedReplicas, other)
		}
	}
}

func (r *relay) changeDisks(action workload.Action) {
	for _, s := range r.shards {
		s.changeDisks(action)
	}
	switch action {
	case workload.Wipe:
		r.loader.EraseSnapshots()
		r.files = driverFiles{}
	case RestoreData, RestoreImage:
		r.files = r.backup.files
	case RestoreKeys, RestoreKeysImage:
		r.keyFiles = r.backup.keyFiles.cloneFiles()
	case FlipBits:
		r.isDamaged = true
	}
}

func (s *shard) changeDisks(action workload.Action) {
	switch backup := &s.relay.backup; action {
	case FillDisk:
		s.data.Capacity = s.data.UsedBytes()
	case FailWrites:
		s.data.WriteError = errInjectedWrite
	case RepairDisk:
		s.data.Capacity, s.data.WriteError = math.MaxInt64, nil
	case LosePower:
		s.keys.LosePower()
		s.data.LosePower()
	case workload.Wipe:
		s.data.Erase()
	case RestoreData:
		s.data.RestoreFiles(backup.data[s.index])
	case RestoreImage:
		s.data.RestoreImage(backup.data[s.index])
	case RestoreKeys:
		s.keys.RestoreFiles(backup.keys[s.index])
	case RestoreKeysImage:
		s.keys.RestoreImage(backup.keys[s.index])
	case FlipBits:
		for range 1 + s.relay.world.network.Random.IntN(8) {
			s.data.FlipRandomBit()
		}
	}
}

func (w *world) publishNextEpoch(leadTime time.Duration) {
	content := w.plan.Epochs[0]
	if w.manifest != nil {
		content = w.plan.Epochs[w.manifest.Number]
	}
	w.publishEpoch(content, leadTime)
}

func (w *world) publishEpoch(content *epoch.Epoch, leadTime time.Duration) {
	issuedAt := simnet.StartTime.Add(w.network.Now().Sub(simnet.StartInstant))
	w.manifest = w.publisher.SignNext(content, issuedAt, leadTime)
	manifest := w.manifest
	if manifest.Number == 1 || w.plan.UploadDelay == 0 {
		w.uploadEpoch(manifest)
		return
	}
	w.submitManifest(manifest, false)
	w.network.After(w.plan.UploadDelay, func() { w.uploadEpoch(manifest) })
}

// uploadEpoch hands the latest epoch to one relay, and again whenever no running relay has its
// snapshot. Everything else is left to gossip.
func (w *world) uploadEpoch(manifest *epoch.SignedManifest) {
	if manifest != w.manifest {
		return
	}
	w.network.After(republishInterval, func() { w.uploadEpoch(manifest) })
	if !slices.ContainsFunc(w.relays, func(r *relay) bool { return r.hasSnapshot(manifest.Number) }) {
		w.submitManifest(manifest, true)
	}
}

func (w *world) submitManifest(manifest *epoch.SignedManifest, includesSnapshot bool) {
	first := slices.IndexFunc(w.relays, (*relay).IsRunning)
	if first < 0 {
		return
	}
	r := w.relays[first]
	if includesSnapshot {
		r.loader.StoreSnapshot(manifest.Snapshot)
	}
	if err := r.node.Epochs.Publish(r.Now(), manifest); err != nil {
		w.checker.addViolation("relay %d rejected the manifest of epoch %d: %v", first, manifest.Number, err)
	}
}

func (r *relay) hasSnapshot(number uint64) bool {
	return r.IsRunning() && slices.ContainsFunc(r.node.Epochs.Status(r.Now()).Epochs, func(info epoch.Info) bool {
		return info.Number == number && info.State != epoch.StateFetching
	})
}
