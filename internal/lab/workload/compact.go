package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/graph/importer"
	"mosaiccommons.example/hypermesh/internal/lab/graphgen"
)

// A compact workload is small enough to copy to every machine of a sharded run. It has a snapshot
// with test keys and a scenario instead of the graph, placement and trace files. FaultsFile is as
// usual, except that an epoch is a delta from the one before.
const (
	ScenarioFile = "scenario.json"
	SnapshotFile = "graph.snapshot"

	deltaExtension  = ".delta"
	scenarioVersion = 2
)

// NewBasePrefix starts the name of an Epoch fault's file whose graph is published as a new base.
const NewBasePrefix = "base-"

type scenarioFile struct {
	Version int `json:"version"`
	Scenario
}

// WriteCompactDirectory is WriteDirectory for the compact form. The result's trace is incomplete.
func (s *Scenario) WriteCompactDirectory(follows *graphgen.Graph, directory string) (*Workload, error) {
	load, snapshot, err := s.startDirectory(follows, directory, true)
	if err != nil {
		return nil, err
	}
	if err := atomicfile.WriteBytes(load.GetPath(SnapshotFile), snapshot.Bytes(), fileMode); err != nil {
		return nil, err
	}
	err = s.visitEpochs(load, follows, "epoch-%d"+deltaExtension, func(path string, next *graphgen.Graph) (err error) {
		base := snapshot
		if snapshot, err = next.BuildSnapshot(true); err != nil {
			return err
		}
		return atomicfile.Write(path, fileMode, func(file *os.File) error { return graph.WriteDelta(file, base, snapshot) })
	})
	if err != nil {
		return nil, err
	}
	err = atomicfile.WriteJSON(load.GetPath(ScenarioFile), scenarioFile{scenarioVersion, *s}, fileMode)
	return load, errors.Join(err, writeFaults(load.GetPath(FaultsFile), load.Faults))
}

// Open returns a shard's part of the workload in directory, which has either form, and the snapshot
// of its first epoch, with test keys. The caller must close the snapshot.
func Open(ctx context.Context, directory string, shard Shard) (*Workload, *graph.Snapshot, error) {
	if text, err := os.ReadFile(filepath.Join(directory, ScenarioFile)); err == nil {
		return openCompact(directory, text, shard)
	}
	load, err := Load(directory)
	if err != nil {
		return nil, nil, err
	}
	load.Restrict(shard)
	snapshot, err := load.importFollows(ctx, FollowsFile)
	return load, snapshot, err
}

func openCompact(directory string, scenarioText []byte, shard Shard) (*Workload, *graph.Snapshot, error) {
	var file struct {
		scenarioFile
		Skewed bool `json:"skewed"` // the only placement setting of version 1
	}
	file.Placement = EvenPlacement
	if err := json.Unmarshal(scenarioText, &file); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", filepath.Join(directory, ScenarioFile), err)
	} else if file.Version < 1 || file.Version > scenarioVersion {
		return nil, nil, fmt.Errorf("%s has version %d; this program reads versions 1 to %d", ScenarioFile, file.Version, scenarioVersion)
	}
	if file.Skewed {
		file.Placement = SkewedPlacement
	}
	snapshot, err := graph.OpenValidated(filepath.Join(directory, SnapshotFile))
	if err != nil {
		return nil, nil, err
	}
	load, err := file.Generate(snapshot, shard)
	if err == nil {
		load.Directory, load.Faults = directory, nil
		err = load.readFaults(load.GetPath(FaultsFile))
	}
	if err != nil {
		return nil, nil, errors.Join(err, snapshot.Close())
	}
	return load, snapshot, nil
}

func (w *Workload) importFollows(ctx context.Context, name string) (*graph.Snapshot, error) {
	return importer.Import(ctx, importer.Options{FollowsPath: w.GetPath(name), AccountsPath: w.GetAccountsPath(), TestKeys: true})
}

// BuildEpoch writes the snapshot that an Epoch fault publishes to outputPath, and opens it. It is a
// revision of previous, the snapshot of the epoch before, unless the fault's file has NewBasePrefix.
func (w *Workload) BuildEpoch(ctx context.Context, fault Fault, previous *graph.Snapshot, outputPath string) (*graph.Snapshot, error) {
	current, err := w.readEpochGraph(ctx, fault.File, previous, outputPath)
	if err != nil {
		return nil, err
	}
	defer current.Close()
	next := current
	if !strings.HasPrefix(fault.File, NewBasePrefix) {
		if next, err = graph.Revise(previous, current); err != nil {
			return nil, err
		}
	}
	if err := next.WriteFile(outputPath); err != nil {
		return nil, err
	}
	return graph.Open(outputPath)
}

// readEpochGraph returns the graph in an Epoch fault's file, as a base. It may write scratchPath.
func (w *Workload) readEpochGraph(ctx context.Context, name string, previous *graph.Snapshot, scratchPath string) (*graph.Snapshot, error) {
	if filepath.Ext(name) != deltaExtension {
		return w.importFollows(ctx, name)
	}
	delta, err := os.ReadFile(w.GetPath(name))
	if err != nil {
		return nil, err
	}
	if previous, err = previous.Flatten(); err != nil {
		return nil, err
	}
	if err := atomicfile.Write(scratchPath, fileMode, func(file *os.File) error { return graph.ApplyDelta(file, previous, delta) }); err != nil {
		return nil, fmt.Errorf("apply %s: %w", w.GetPath(name), err)
	}
	return graph.Open(scratchPath)
}
