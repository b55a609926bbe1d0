package grouplink

// CountDescriptors bounds the sockets of n, except those that carry a request at present, which the API counts.
// A link has each lane in both directions, and briefly twice when it is replaced.
func (n *Network) CountDescriptors() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.peers) * (maxIdleConnections + 4*int(laneCount))
}
