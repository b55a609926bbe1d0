package relay

import (
	"errors"
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// recordingLoader leaves every call outstanding.
type recordingLoader struct {
	fetches      []func(clock.Instant, error)
	loads        []func(clock.Instant, *epoch.Epoch, error)
	releaseCount int
}

func (l *recordingLoader) FetchSnapshot(_ epoch.FetchRequest, done func(clock.Instant, error)) {
	l.fetches = append(l.fetches, done)
}

func (l *recordingLoader) LoadEpoch(_ *epoch.Manifest, done func(clock.Instant, *epoch.Epoch, error)) {
	l.loads = append(l.loads, done)
}

func (l *recordingLoader) ReleaseEpoch(*epoch.Epoch) { l.releaseCount++ }

func TestShardsShareASuccessfulFetchAndRepeatAFailedOne(t *testing.T) {
	loader, failure := &recordingLoader{}, errors.New("no source")
	shared := newSharedEpochs(loader, nil, nil)
	var results []error
	for _, snapshot := range []graph.Hash{{1}, {1}, {2}, {1}} {
		shared.queueFetch(pendingFetch{epoch.FetchRequest{Manifest: &epoch.Manifest{Snapshot: snapshot}}, func(err error) { results = append(results, err) }})
	}
	for index, result := range []error{failure, nil, failure} {
		if len(loader.fetches) != index+1 {
			t.Fatalf("%d fetches have started, expected %d", len(loader.fetches), index+1)
		}
		loader.fetches[index](1, result)
	}
	if expected := []error{failure, nil, nil, failure}; !slices.Equal(results, expected) {
		t.Errorf("results are %v, expected %v", results, expected)
	}
}

func TestEpochIsLoadedOnceAndReleasedByTheLastShard(t *testing.T) {
	loader, manifest := &recordingLoader{}, &epoch.Manifest{Number: 1}
	shared, loaded := newSharedEpochs(loader, nil, nil), &epoch.Epoch{Hash: manifest.Hash()}
	var results []*epoch.Epoch
	acquireEpoch := func() {
		shared.acquireEpoch(manifest, func(result *epoch.Epoch, _ error) { results = append(results, result) })
	}
	acquireEpoch()
	loader.loads[0](1, nil, errors.New("damaged"))
	acquireEpoch()
	acquireEpoch()
	loader.loads[1](1, loaded, nil)
	acquireEpoch()
	if !slices.Equal(results, []*epoch.Epoch{nil, loaded, loaded, loaded}) || len(loader.loads) != 2 {
		t.Fatalf("results are %v after %d loads, expected one failure and three successes after 2", results, len(loader.loads))
	}
	for _, expected := range []int{0, 0, 1} {
		shared.releaseEpoch(loaded)
		if loader.releaseCount != expected {
			t.Errorf("the loader has released %d epochs, expected %d", loader.releaseCount, expected)
		}
	}
}
