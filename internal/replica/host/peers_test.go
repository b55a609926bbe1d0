package host

import (
	"math/rand/v2"
	"testing"

	"mosaiccommons.example/hypermesh/internal/link"
)

// countingLinks has silent peers at the odd handles.
type countingLinks struct {
	link.Links
	infoCount int
}

func (l *countingLinks) Info(peer link.Peer) link.Info {
	l.infoCount++
	return link.Info{Silent: peer%2 == 1}
}

func TestCandidatesAreFewAndCoverAllPeers(t *testing.T) {
	const peerCount = 20 * maxCandidateCount
	links := &countingLinks{}
	e := &Environment{Links: links, Random: rand.NewChaCha8([32]byte{})}
	for peer := link.Peer(1); peer <= peerCount; peer++ {
		e.SetLinked(peer, true)
	}
	seen := map[link.Peer]bool{}
	for range 200 {
		links.infoCount = 0
		for peer := range e.ListCandidates() {
			seen[peer] = true
		}
		if links.infoCount > 2*maxCandidateCount {
			t.Fatalf("one choice examined %d peers, expected at most %d", links.infoCount, 2*maxCandidateCount)
		}
	}
	if len(seen) != peerCount/2 {
		t.Errorf("%d peers were candidates, expected the %d that answer", len(seen), peerCount/2)
	}
	for peer := link.Peer(3); peer <= peerCount; peer++ {
		e.SetLinked(peer, false)
	}
	if sample := e.SamplePeers(5, func(link.Peer, link.Info) bool { return true }); len(sample) != 1 || sample[0] != 2 {
		t.Errorf("the sample after a mass failure is %v, expected the only peer that answers, 2", sample)
	}
}
