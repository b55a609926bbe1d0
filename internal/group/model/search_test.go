package model

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
)

type searchResult struct {
	stateCount int
	violation  violation
	trace      string // a shortest path to the violation
}

// searchStates visits every reachable state breadth-first, until one violates an invariant. It identifies
// states by 64-bit hashes: among 100 million, the probability of any collision is 0.03%.
func (c *scenario) searchStates() searchResult {
	type edge struct {
		parent int32
		step   step
	}
	var (
		seed       = maphash.MakeSeed()
		visited    = map[uint64]struct{}{}
		rolledBack = map[uint64]bool{}
		edges      = []edge{{}} // in the order of the visits
		queue      = []state{c.getInitialState()}
		current    state
		parent     int32
		found      violation
	)
	emit := func(next state, format string, first, second int) {
		if c.normalizeState(&next); next == current {
			return
		}
		hash := maphash.Comparable(seed, next)
		if _, isVisited := visited[hash]; !isVisited && found == noViolation {
			visited[hash], found = struct{}{}, next.violation
			queue, edges = append(queue, next), append(edges, edge{parent, step{format, int8(first), int8(second)}})
		}
	}
	for ; len(queue) > 0 && found == noViolation; parent++ {
		current, queue = queue[0], queue[1:]
		c.emitSuccessors(&current, emit)
		if hash := maphash.Comparable(seed, c.reduceForRollback(current)); !rolledBack[hash] && !c.keepsDisks {
			rolledBack[hash] = true
			c.emitRollbacks(&current, emit)
		}
	}
	var lines []string
	for index := int32(len(edges) - 1); found != noViolation && index > 0; index = edges[index].parent {
		lines = append(lines, fmt.Sprintf(edges[index].step.format, edges[index].step.first, edges[index].step.second))
	}
	slices.Reverse(lines)
	return searchResult{len(edges), found, strings.Join(lines, "\n")}
}
