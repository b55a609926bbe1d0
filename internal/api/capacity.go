package api

import (
	"math"
	"syscall"

	"mosaiccommons.example/hypermesh/internal/hostmemory"
)

const (
	// memoryPerConnection is twice what a TLS connection with server-sent events takes in the
	// process and the kernel, so clients get at most half of the memory.
	memoryPerConnection = 192 << 10
	// memoryPerExcessStream is 12 times what an HTTP/2 request with the largest header takes.
	memoryPerExcessStream = 1 << 20
	maxSpareConnections   = 64
	// minClientDescriptors applies even if the relay's reserve then exceeds the limit on open files.
	minClientDescriptors = 32
	descriptorLimitName  = "the limit on open files (LimitNOFILE, ulimit -n)"
)

// connectionCapacity is the size of a connectionTable.
type connectionCapacity struct {
	pinned, spare      int
	source             string // the limit that determines pinned
	excessStreams      int
	missingDescriptors int
}

// processLimits are the resources of the whole process.
type processLimits struct{ descriptorCount, memoryBytes uint64 }

func readProcessLimits() (processLimits, error) {
	var descriptors syscall.Rlimit // the Go runtime has raised the soft limit on open files to the hard one
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors)
	return processLimits{descriptors.Cur, hostmemory.ReadLimit()}, err
}

// computeCapacity returns as many connections as limits allow. maxConnections, unless it is 0,
// replaces the bound from memory, but never the one from descriptors.
func computeCapacity(limits processLimits, reservedCount, maxConnections int) connectionCapacity {
	unreservedCount := int(min(limits.descriptorCount, math.MaxInt32)) - reservedCount
	availableCount := max(unreservedCount, minClientDescriptors)
	spareCount := min(maxSpareConnections, availableCount/4)
	capacity := connectionCapacity{
		pinned: maxConnections, spare: spareCount, source: "api.max_connections",
		excessStreams: int(min(limits.memoryBytes/memoryPerExcessStream, math.MaxInt32)), missingDescriptors: availableCount - unreservedCount,
	}
	if maxConnections == 0 {
		capacity.pinned, capacity.source = int(min(limits.memoryBytes/memoryPerConnection, math.MaxInt32)), "the memory limit, or set api.max_connections"
	}
	if availableCount-spareCount < capacity.pinned {
		capacity.pinned, capacity.source = availableCount-spareCount, descriptorLimitName
	}
	return capacity
}
