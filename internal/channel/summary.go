package channel

import (
	"sync"
	"sync/atomic"

	"mosaiccommons.example/hypermesh/internal/transport"
)

// summaryCell lets a Port keep a copy of the Transport's summary, and check it with one load.
type summaryCell struct {
	version atomic.Uint64 // it changes under the mutex
	mutex   sync.Mutex
	value   transport.Summary
}

func (s *Switch) publishSummary() {
	s.summary.mutex.Lock()
	defer s.summary.mutex.Unlock()
	s.summary.value = s.transport.GetSummary()
	s.summary.version.Add(1)
}

func (p *Port) getSummary() *transport.Summary {
	if cell := &p.owner.summary; cell.version.Load() != p.summaryVersion {
		cell.mutex.Lock()
		p.summary, p.summaryVersion = cell.value, cell.version.Load()
		cell.mutex.Unlock()
	}
	return &p.summary
}
