package bulk

import (
	"net/netip"
	"sync"
	"time"
)

const peerRefreshInterval = time.Second

// peerSources tells linked peers from anonymous clients by their source addresses. It caches the list,
// because each refresh takes the relay's mutexes.
type peerSources struct {
	list func() map[netip.Prefix]bool // nil if there are no peers

	mutex       sync.Mutex
	sources     map[netip.Prefix]bool
	refreshedAt time.Time
}

// isPeer is also true for the invalid source of a connection inside a link.
func (p *peerSources) isPeer(source netip.Prefix) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.list != nil && time.Since(p.refreshedAt) > peerRefreshInterval {
		p.sources, p.refreshedAt = p.list(), time.Now()
	}
	return p.sources[source] || !source.IsValid()
}
