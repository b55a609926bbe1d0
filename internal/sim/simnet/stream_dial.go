package simnet

import (
	"net/netip"
	"time"
)

// A TCP dial repeats its SYN every synInterval, and fails after maxSYNCount of them.
const synInterval, maxSYNCount = time.Second, 5

// queueForDial reports whether datagram has to wait until a TCP connection to target at endpoint is set up.
func (h *Host) queueForDial(target *Host, endpoint netip.AddrPort, datagram []byte) bool {
	queue, isDialling := h.dialQueues[endpoint]
	if !h.network.RetriesStreamDials || !isDialling && h.network.IsReachable(h, target) {
		return false
	}
	if h.dialQueues == nil {
		h.dialQueues = map[netip.AddrPort][][]byte{}
	}
	h.dialQueues[endpoint] = append(queue, datagram)
	if !isDialling {
		h.scheduleSYN(target, endpoint, 1)
	}
	return true
}

func (h *Host) scheduleSYN(target *Host, endpoint netip.AddrPort, sentCount int) {
	h.network.After(synInterval, func() {
		switch queue := h.dialQueues[endpoint]; {
		case sentCount == maxSYNCount:
			delete(h.dialQueues, endpoint)
		case h.network.IsReachable(h, target):
			delete(h.dialQueues, endpoint)
			for _, datagram := range queue {
				h.Streams().SendDatagram(endpoint, datagram, true)
			}
		default:
			h.scheduleSYN(target, endpoint, sentCount+1)
		}
	})
}
