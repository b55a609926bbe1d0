package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/cache"
	"mosaiccommons.example/hypermesh/internal/filelock"
	"mosaiccommons.example/hypermesh/internal/graph/importer"
)

const (
	publisherLeadTime = time.Second
	// minEpochInterval bounds the epochs that a relay holds at once, because it keeps each for 15 minutes. A relay's
	// first requests do not wait for it, because it has no pool until then.
	minEpochInterval = 20 * time.Second
	// Publisher.Watch asks each relay every minPollInterval, or less often if that is more than one request in pollSpacing.
	minPollInterval, pollSpacing = time.Second, 20 * time.Millisecond
	// abandonTimeout ends Publisher.Watch after its relays were killed without "cluster down".
	abandonTimeout = 5 * time.Minute
)

// Publisher stands in for the publishing network of a running cluster. It grants every sign-up request.
type Publisher struct {
	cluster  *Cluster // without processes
	machines []*Process
	warnings io.Writer
}

// OpenPublisher returns the publisher of the cluster in directory.
func OpenPublisher(directory string, warnings io.Writer) (*Publisher, error) {
	descriptor, err := Load(directory)
	if err != nil {
		return nil, err
	}
	p := &Publisher{cluster: &Cluster{options: Options{Directory: directory}, descriptor: descriptor}, warnings: warnings}
	for index := range descriptor.Relays {
		for _, machine := range descriptor.Relays[index].ListMachines() {
			p.machines = append(p.machines, &Process{Relay: &descriptor.Relays[index], Machine: machine})
		}
	}
	return p, nil
}

// getWatchLock returns the directory whose lock Publisher.Watch holds.
func getWatchLock(directory string) config.Directory {
	return config.Directory(filepath.Join(directory, launcherDirectory, "publisher"))
}

func (p *Publisher) listRunningMachines() []*Process {
	return slices.DeleteFunc(slices.Clone(p.machines), func(machine *Process) bool { return machine.KeysDirectory.FindLockHolder() == 0 })
}

// collectRequests returns each relay's requests. One that does not answer repeats them later.
func (p *Publisher) collectRequests(ctx context.Context) [][]client.SignUpRequest {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	relays := p.cluster.descriptor.Relays
	lists := make([][]client.SignUpRequest, len(relays))
	_ = runParallel(len(relays), func(index int) error {
		machine := relays[index].FindRunningMachine()
		if connection, err := client.New(machine.APIURL, client.Options{}); err == nil {
			defer connection.Close()
			lists[index], _ = connection.Admin(machine.AdminToken).ListSignUpRequests(ctx)
		}
		return nil
	})
	return lists
}

// Publish hands the relays an epoch with all sign-up requests and the file of changes at changesPath, which may be empty.
// It returns the number of the newest epoch, which is the earlier one if the graph has not changed.
func (p *Publisher) Publish(ctx context.Context, changesPath string) (number uint64, err error) {
	c := p.cluster
	lock, err := p.lockEpochs(ctx)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	newest, err := p.openNewestEpoch(ctx)
	if err != nil {
		return 0, err
	}
	requests, requestsPath := slices.Concat(p.collectRequests(ctx)...), c.GetScratchPath("requests.csv")
	if err := atomicfile.Write(requestsPath, 0o600, func(file *os.File) error { return importer.WriteRequests(file, requests) }); err != nil {
		return 0, err
	}
	number = newest.Number
	options := importer.Options{PreviousPath: p.getSnapshotPath(number), OutputPath: p.getSnapshotPath(number + 1), Log: p.warnings}
	next, err := importer.Apply(ctx, options, importer.ChangeFiles{ChangesPath: changesPath, RequestsPaths: []string{requestsPath}, MaxReservations: len(requests)})
	if err != nil {
		return 0, err
	}
	defer next.Close()
	obsoletePath := options.OutputPath
	if next.Hash() != newest.Snapshot {
		number, obsoletePath = number+1, options.PreviousPath
	}
	if number > 1 { // also an unchanged one, in case its publication has failed
		err = c.PublishEpoch(ctx, number, p.getSnapshotPath(number), publisherLeadTime, p.listRunningMachines())
	}
	if err != nil {
		return 0, err
	}
	return number, os.Remove(obsoletePath)
}

func (p *Publisher) getSnapshotPath(number uint64) string {
	return p.cluster.GetScratchPath(fmt.Sprintf("published-%d.snapshot", number))
}

// lockEpochs waits until no other process publishes.
func (p *Publisher) lockEpochs(ctx context.Context) (io.Closer, error) {
	for {
		lock, err := filelock.Open(p.cluster.GetScratchPath("epochs.lock"), os.O_CREATE|os.O_RDWR, 0o600, filelock.Exclusive)
		if !errors.Is(err, filelock.ErrHeld) || !clock.Sleep(ctx, 50*time.Millisecond) {
			return lock, err
		}
	}
}

// openNewestEpoch returns the last manifest that the cluster has signed, and makes sure that getSnapshotPath has its snapshot.
func (p *Publisher) openNewestEpoch(ctx context.Context) (newest *epoch.SignedManifest, err error) {
	for number := uint64(1); ; number++ {
		next, err := p.cluster.readManifest(number)
		if errors.Is(err, fs.ErrNotExist) && newest != nil {
			break
		} else if err != nil {
			return nil, err
		}
		newest = next
	}
	running := p.listRunningMachines()
	if len(running) == 0 {
		return nil, fmt.Errorf("no relay of the cluster in %s is running", p.cluster.options.Directory)
	}
	if status, err := running[0].QueryStatus(ctx); err == nil && status.Epoch > newest.Number {
		return nil, fmt.Errorf("the relays use epoch %d, and the cluster has signed none after %d, so another program publishes", status.Epoch, newest.Number)
	}
	if _, err := os.Stat(p.getSnapshotPath(newest.Number)); err == nil || newest.Number > 1 {
		return newest, err
	}
	first, err := cache.Cache{Directory: p.cluster.getPath(cacheDirectory)}.OpenBase(epoch.Network{Test: true}, newest.Snapshot)
	if err != nil {
		return nil, err
	}
	defer first.Close()
	return newest, first.WriteFile(p.getSnapshotPath(1))
}

// Watch publishes whenever a relay has sign-up requests, until ctx ends or the cluster is gone.
func (p *Publisher) Watch(ctx context.Context) error {
	directory := getWatchLock(p.cluster.options.Directory)
	if err := os.MkdirAll(string(directory), 0o700); err != nil {
		return err
	}
	lock, err := directory.Lock()
	if err != nil {
		return fmt.Errorf("the cluster already has a publisher: %w", err)
	}
	defer lock.Close()
	pollInterval := max(minPollInterval, time.Duration(len(p.cluster.descriptor.Relays))*pollSpacing)
	hasPool, publishedAt := map[int]bool{}, time.Time{}
	for runningAt := time.Now(); clock.Sleep(ctx, pollInterval) && directory.FindLockHolder() == os.Getpid() && time.Since(runningAt) < abandonTimeout; {
		if len(p.listRunningMachines()) == 0 {
			continue
		}
		runningAt = time.Now()
		isDue := false
		for index, requests := range p.collectRequests(ctx) {
			if len(requests) > 0 && (!hasPool[index] || time.Since(publishedAt) >= minEpochInterval) {
				isDue, hasPool[index] = true, true
			}
		}
		if !isDue {
			continue
		}
		if _, err := p.Publish(ctx, ""); err != nil && ctx.Err() == nil {
			fmt.Fprintln(p.warnings, "cannot publish the sign-up requests:", err)
		}
		publishedAt = time.Now()
	}
	return nil
}

// StartPublisher runs this program's "cluster publish --watch" for as long as the relays run. A shard has no publisher.
func (c *Cluster) StartPublisher() error {
	if c.options.Shard.Count > 1 {
		return nil
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.Command(executable, "cluster", "publish", "--watch", "--dir", c.options.Directory)
	if err := c.startChild(command, c.getPath(logsDirectory, "publisher.log")); err != nil {
		return fmt.Errorf("start the cluster's publisher: %w", err)
	}
	go command.Wait() //nolint:errcheck // its log has the cause
	lock := getWatchLock(c.options.Directory)
	for deadline := time.Now().Add(stopTimeout); lock.FindLockHolder() == 0 && time.Now().Before(deadline); { // or "cluster down" would miss it
		time.Sleep(5 * time.Millisecond)
	}
	return nil
}

// stopPublisher ends the process that StartPublisher has started for the cluster in directory, if it runs.
func stopPublisher(ctx context.Context, directory string) error {
	return stopLockHolder(ctx, getWatchLock(directory))
}
