package relay

import (
	"errors"
	"net/netip"
	"runtime"
	"slices"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/rawio"
)

// shard is one node of a relay, with its own identity, accounts, log and links. Shards share the
// relay's socket and epochs, and no lock on the path of a message.
type shard struct {
	driver
	index    int
	counters counter.Set // guarded by the driver's mutex
	cleanups []func()    // run in reverse order
}

// knownEndpoints is what a node needs to join the mesh. See node.Config.
type knownEndpoints struct {
	advertised            netip.AddrPort
	bootstrap, remembered []netip.AddrPort
}

// newShard returns a shard without a node, which drops its inputs until openShard succeeds.
func (r *Relay) newShard(index int) *shard {
	s := &shard{index: index}
	s.systemClock, s.fail, s.stopped = r.systemClock, r.fail, true
	s.batcher.interval = r.limits.Process.BatchInterval.Duration
	s.stepDurations = s.counters.RegisterHistogram("shard_step_duration")
	return s
}

// openShard holds the shard's mutex throughout, so that no completion runs before the node exists.
func (r *Relay) openShard(s *shard, accounts []node.Account, endpoints knownEndpoints) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sender, err := r.socket.NewSender(&s.counters)
	if err != nil {
		return err
	}
	s.output = &conditionedOutput{Sender: sender, conditions: &r.conditions}
	keys, keysError := s.openDirectory(string(r.directory))
	data, dataError := s.openDirectory(r.getDataDirectory())
	if err := errors.Join(keysError, dataError); err != nil {
		return err
	}
	if s.timer, err = rawio.NewTimer(s.handleTimer); err != nil {
		return err
	}
	s.cleanups = append(s.cleanups, s.timer.Close)
	config := node.Config{
		Key: r.key, Network: r.network, Accounts: accounts, Limits: r.limits.Limits,
		Advertise: endpoints.advertised, Bootstrap: endpoints.bootstrap, Remembered: endpoints.remembered,
		Output: s.output, Keys: keys, Data: data, Offload: s.offload,
		Loader: r.epochs.newLoader(s.post), EpochState: r.distribution.State(),
		Wall: s.readWallClock, Random: &s.random, Counters: &s.counters, Logger: r.logger,
	}
	if s.index == 0 {
		config.SaveEpochState = r.distribution.SaveState
	}
	// Each worker that has no processor of its own delays every step of a commit by a time slice.
	config.Limits.Delivery.AgreementWorkers = min(config.Limits.Delivery.AgreementWorkers, runtime.NumCPU())
	if s.node, err = node.New(s.beginStep(), config); err != nil {
		return err
	}
	s.stopped = false
	s.timer.Reset(0)
	return nil
}

func (s *shard) openDirectory(path string) (disk.Directory, error) {
	if err := atomicfile.CreateDirectory(path, 0o700); err != nil {
		return nil, err
	}
	directory, err := disk.OpenOS(path, s.post)
	if err == nil {
		s.cleanups = append(s.cleanups, directory.Close)
	}
	return directory, err
}

// close tells the shard's peers and releases its resources. It accepts a shard that failed to open.
func (s *shard) close() {
	s.mutex.Lock()
	s.stopped = true
	if s.node != nil {
		s.output.isClosing = true
		s.node.Transport.CloseAll(s.beginStep())
		s.output.flush()
		s.node.Replicator.Close()
	}
	s.mutex.Unlock()
	for _, cleanup := range slices.Backward(s.cleanups) {
		cleanup()
	}
}

// Do implements api.Backend.
func (s *shard) Do(work func(now clock.Instant, service message.Service)) {
	s.run(func(now clock.Instant) {
		s.node.DetectResume(now) // before the sends of the pause are admitted
		work(now, s.node.Delivery)
	})
}

// query calls read under the mutex. Unlike run, it starts no step, so read must change nothing.
func (s *shard) query(read func(*node.Node)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	read(s.node)
}
