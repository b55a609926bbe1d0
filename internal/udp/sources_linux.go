package udp

import (
	"net/netip"
	"sync"
)

// sourceGenerationSize exceeds the number of relays in the largest network.
const sourceGenerationSize = 1 << 16

// sourceTable holds the local address that each remote endpoint last wrote to. A host with several
// addresses must reply from that one, or the peer's firewall drops the reply. The table forgets an
// endpoint once sourceGenerationSize others, or up to twice as many, have written since.
type sourceTable struct {
	mutex             sync.RWMutex
	current, previous map[netip.AddrPort]netip.Addr
}

func (t *sourceTable) recordSource(remote netip.AddrPort, local netip.Addr) {
	t.mutex.RLock()
	isKnown := t.current[remote] == local
	t.mutex.RUnlock()
	if isKnown {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil || len(t.current) == sourceGenerationSize {
		t.current, t.previous = map[netip.AddrPort]netip.Addr{}, t.current
	}
	t.current[remote] = local
}

// findSource returns the zero Addr if the kernel should choose.
func (t *sourceTable) findSource(remote netip.AddrPort) netip.Addr {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if local, exists := t.current[remote]; exists {
		return local
	}
	return t.previous[remote]
}

func (t *sourceTable) forgetSource(remote netip.AddrPort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.current, remote)
	delete(t.previous, remote)
}
