package publisher

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/bulk"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const (
	concurrentProbes = 8
	// attemptsPerSampledRelay bounds the time spent on unreachable endpoints.
	attemptsPerSampledRelay = 3
	minSampleInterval       = 250 * time.Millisecond
	maxSampleInterval       = 5 * time.Second
)

// Adoption describes how far an epoch has spread in a sample of relays.
type Adoption struct {
	Sampled     int                  `json:"sampled"`
	Unreachable int                  `json:"unreachable"` // endpoints that did not answer; not part of Sampled
	Known       int                  `json:"known"`       // relays that have the manifest
	Active      int                  `json:"active"`      // relays on this epoch or a later one
	ActiveShare float64              `json:"active_share"`
	Unsupported int                  `json:"unsupported"` // relays that need an upgrade
	Conflicting int                  `json:"conflicting"` // relays with another manifest of this number
	Digests     map[embed.Digest]int `json:"digests"`     // relays by the digest of their address table
}

func (a Adoption) String() string {
	return fmt.Sprintf("active on %d of %d sampled relays (%d have the manifest, %d need an upgrade, %d unreachable)",
		a.Active, a.Sampled, a.Known, a.Unsupported, a.Unreachable)
}

func (a *Adoption) addProbe(probe bulk.Probe, manifest *epoch.Manifest) {
	a.Sampled++
	if probe.Active >= manifest.Number {
		a.Active++
	}
	a.ActiveShare = float64(a.Active) / float64(a.Sampled)
	index := slices.IndexFunc(probe.Epochs, func(info epoch.Info) bool { return info.Number == manifest.Number })
	if index < 0 {
		return
	}
	info := probe.Epochs[index]
	if info.Hash != manifest.Hash() {
		a.Conflicting++
		return
	}
	a.Known++
	if info.IsHeld() {
		a.Digests[info.Digest]++
	} else if info.State == epoch.StateUnsupported {
		a.Unsupported++
	}
}

// Survey samples relays by a random walk from some endpoints, since no list of relays exists.
type Survey struct {
	Manifest   *epoch.Manifest
	Endpoints  []string
	SampleSize int
}

// SampleAdoption probes up to SampleSize relays of the manifest's network.
func (s Survey) SampleAdoption(ctx context.Context) Adoption {
	adoption := Adoption{Digests: map[embed.Digest]int{}}
	// endpoints[:attemptCount] were probed, and the rest are candidates.
	endpoints, attemptCount := slices.Clone(s.Endpoints), 0
	sampled := map[identity.RelayID]bool{}
	for adoption.Sampled < s.SampleSize && attemptCount < min(len(endpoints), attemptsPerSampledRelay*s.SampleSize) {
		candidates := endpoints[attemptCount:]
		rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
		batch := candidates[:min(len(candidates), concurrentProbes, s.SampleSize-adoption.Sampled)]
		attemptCount += len(batch)
		for _, probe := range fetchProbes(ctx, batch) {
			if probe.Network != s.Manifest.Network {
				adoption.Unreachable++
			} else if !sampled[probe.Relay] {
				sampled[probe.Relay] = true
				adoption.addProbe(probe, s.Manifest)
				endpoints = appendNewPeers(endpoints, probe)
			}
		}
	}
	return adoption
}

// WaitForAdoption samples until the epoch is active on minShare of a sample, and reports each sample
// to progress. It fails if relays then disagree on the addresses or the manifest, or if ctx ends.
func (s Survey) WaitForAdoption(ctx context.Context, minShare float64, progress func(Adoption)) (Adoption, error) {
	var latest Adoption
	for interval := minSampleInterval; ; interval = min(2*interval, maxSampleInterval) {
		if adoption := s.SampleAdoption(ctx); ctx.Err() == nil {
			latest = adoption
			progress(latest)
		}
		if latest.Sampled > 0 && latest.ActiveShare >= minShare {
			break
		}
		if !clock.Sleep(ctx, interval) {
			return latest, fmt.Errorf("epoch %d is %s: %w", s.Manifest.Number, latest, context.Cause(ctx))
		}
	}
	if len(latest.Digests) > 1 || latest.Conflicting > 0 {
		return latest, fmt.Errorf("relays disagree on epoch %d: %d address digests, %d relays with another manifest",
			s.Manifest.Number, len(latest.Digests), latest.Conflicting)
	}
	return latest, nil
}

// fetchProbes returns a zero Probe for each endpoint that fails.
func fetchProbes(ctx context.Context, endpoints []string) []bulk.Probe {
	probes := make([]bulk.Probe, len(endpoints))
	var group sync.WaitGroup
	for index, endpoint := range endpoints {
		group.Go(func() {
			if probe, err := (bulk.Client{Endpoint: endpoint}).FetchProbe(ctx); err == nil {
				probes[index] = probe
			}
		})
	}
	group.Wait()
	return probes
}

func appendNewPeers(endpoints []string, probe bulk.Probe) []string {
	for _, peer := range probe.Peers[:min(len(probe.Peers), bulk.MaxProbePeers)] {
		if endpoint := peer.String(); !slices.Contains(endpoints, endpoint) {
			endpoints = append(endpoints, endpoint)
		}
	}
	return endpoints
}
