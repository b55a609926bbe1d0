package api

import (
	"container/list"
	"context"
	"sync"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/problem"
)

// freeStreamsPerConnection is the number of a connection's uncharged HTTP/2 requests that memoryPerConnection covers.
const freeStreamsPerConnection = 2

// connectionTable decides which connections stay open.
//
// A connection is pinned while it carries an authenticated request. Accounts can pin at most
// capacity.pinned connections, which leaves capacity.spare for health checks, the operator and
// refusals. When all are open, a new connection replaces the one that has been unpinned longest,
// so connections without a token cannot keep anyone out.
//
// A connection also counts for each socket that its requests have opened to another machine.
//
// An HTTP/2 connection can also carry requests that are charged to no account: they have no valid
// token, or are finished except for a response that the client does not accept. Those beyond
// freeStreamsPerConnection are excess. When all connections together have more than
// capacity.excessStreams, the one that has had an excess longest is closed.
type connectionTable struct {
	getCapacity func() connectionCapacity

	mutex                      sync.Mutex
	unpinned, overdrawn        list.List // of *clientConnection, oldest first
	pinnedCount, unpinnedCount int       // of sockets
	excessCount                int
	evictedCount, refusedCount uint64
}

// connectionState is guarded by the mutex of the connectionTable.
type connectionState struct {
	pinCount, streamCount             int
	outboundCount, operatorCount      int // of its sockets to other machines, and of its pins that are the operator's
	isOpen                            bool
	unpinnedElement, overdrawnElement *list.Element
}

func (s *connectionState) countSockets() int { return 1 + s.outboundCount }

func (s *connectionState) countExcess() int {
	return max(0, s.streamCount-s.pinCount-freeStreamsPerConnection)
}

// updateLocked applies change to the state of c, and the difference to the table.
func (t *connectionTable) updateLocked(c *clientConnection, change func(*connectionState)) {
	state := &c.state
	t.addToCountsLocked(state, -1)
	change(state)
	t.addToCountsLocked(state, 1)
	setMembership(&t.unpinned, &state.unpinnedElement, c, state.isOpen && state.pinCount == 0)
	setMembership(&t.overdrawn, &state.overdrawnElement, c, state.isOpen && state.countExcess() > 0)
}

func (t *connectionTable) addToCountsLocked(state *connectionState, sign int) {
	if state.isOpen {
		if state.pinCount > 0 {
			t.pinnedCount += sign * state.countSockets()
		} else {
			t.unpinnedCount += sign * state.countSockets()
		}
		t.excessCount += sign * state.countExcess()
	}
}

func setMembership(members *list.List, element **list.Element, c *clientConnection, isMember bool) {
	if isMember && *element == nil {
		*element = members.PushBack(c)
	} else if !isMember && *element != nil {
		members.Remove(*element)
		*element = nil
	}
}

// updateState applies change. It accepts a nil c.
func (c *clientConnection) updateState(change func(*connectionState)) {
	if c != nil {
		c.table.mutex.Lock()
		defer c.table.mutex.Unlock()
		c.table.updateLocked(c, change)
	}
}

// addConnection closes a connection if there are too many, which can be added.
func (t *connectionTable) addConnection(added *clientConnection) {
	added.updateState(markOpen)
	t.evictUnpinned()
}

func (t *connectionTable) evictUnpinned() {
	t.evictOldest(&t.unpinned, func(capacity connectionCapacity) bool {
		return t.pinnedCount+t.unpinnedCount > capacity.pinned+capacity.spare
	})
}

// reserveOutbound counts a socket to another machine for the connection of ctx, if it has one, until ctx ends.
// Only the operator gets one beyond the limit.
func reserveOutbound(ctx context.Context) error {
	c := findContextConnection(ctx)
	if c == nil {
		return nil
	}
	if err := c.updateWithinLimit(addOutbound); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { c.updateState(removeOutbound) })
	c.table.evictUnpinned()
	return nil
}

// updateWithinLimit applies change, unless c could then not be pinned with all of its sockets. It accepts a nil c.
func (c *clientConnection) updateWithinLimit(change func(*connectionState)) error {
	if c == nil {
		return nil
	}
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	changed := c.state
	change(&changed)
	addedCount := changed.countSockets()
	if c.state.pinCount > 0 {
		addedCount -= c.state.countSockets()
	}
	if limit := t.getCapacity().pinned; addedCount > 0 && t.pinnedCount+addedCount > limit && changed.operatorCount == 0 {
		return t.refuseLocked(limit)
	}
	t.updateLocked(c, change)
	return nil
}

func (t *connectionTable) refuseLocked(limit int) error {
	t.refusedCount++
	return message.Refuse(message.CodeOverloaded, "the relay has reached its limit of %d connections", limit)
}

// openStream closes a connection if there are too many excess streams, which can be c. It accepts a nil c.
func (c *clientConnection) openStream() {
	if c != nil {
		c.updateState(addStream)
		c.table.evictOldest(&c.table.overdrawn, func(capacity connectionCapacity) bool { return c.table.excessCount > capacity.excessStreams })
	}
}

// evictOldest calls isExceeded under the mutex.
func (t *connectionTable) evictOldest(members *list.List, isExceeded func(connectionCapacity) bool) {
	var evicted *clientConnection
	t.mutex.Lock()
	if members.Len() > 0 && isExceeded(t.getCapacity()) {
		evicted = members.Front().Value.(*clientConnection)
		t.evictedCount++
		t.updateLocked(evicted, markClosed)
	}
	t.mutex.Unlock()
	if evicted != nil {
		evicted.Conn.Close()
	}
}

func markOpen(s *connectionState)       { s.isOpen = true }
func markClosed(s *connectionState)     { s.isOpen = false }
func addPin(s *connectionState)         { s.pinCount++ }
func removePin(s *connectionState)      { s.pinCount-- }
func addOperator(s *connectionState)    { s.pinCount++; s.operatorCount++ }
func removeOperator(s *connectionState) { s.pinCount--; s.operatorCount-- }
func addOutbound(s *connectionState)    { s.outboundCount++ }
func removeOutbound(s *connectionState) { s.outboundCount-- }
func addStream(s *connectionState)      { s.streamCount++ }
func removeStream(s *connectionState)   { s.streamCount-- }

// pinForAccount refuses an account that already has more requests than there are free connections,
// so one account gets at most half of what the others leave.
func (c *clientConnection) pinForAccount(openRequestCount int) error {
	if c == nil {
		return nil
	}
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	limit := c.table.getCapacity().pinned
	switch freeCount := limit - c.table.pinnedCount; {
	case c.state.pinCount > 0:
	case freeCount <= 0:
		return c.table.refuseLocked(limit)
	case openRequestCount > freeCount:
		c.table.refusedCount++
		return message.Refuse(message.CodeOverloaded, "the account has %d open requests, and the relay only %d free connections", openRequestCount, freeCount)
	}
	c.table.updateLocked(c, addPin)
	return nil
}

// addStatus adds the table's usage to status, and what the operator should change.
func (t *connectionTable) addStatus(status *client.RelayStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	status.Counters["api_connections_evicted"], status.Counters["api_connections_refused"] = t.evictedCount, t.refusedCount
	capacity := t.getCapacity()
	status.Connections, status.ConnectionLimit = t.pinnedCount, capacity.pinned
	if capacity.missingDescriptors > 0 {
		AddProblems(status, problem.New(problem.DescriptorLimit, "The relay can run out of descriptors. Raise %s by %d or more.", descriptorLimitName, capacity.missingDescriptors))
	}
	if t.pinnedCount >= capacity.pinned-capacity.pinned/10 {
		AddProblems(status, problem.New(problem.ConnectionLimit, "Clients use %d of %d connections. To serve more, raise %s.", t.pinnedCount, capacity.pinned, capacity.source))
	}
}
