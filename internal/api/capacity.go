package api

import (
	"math"
	"syscall"
)

const (
	// reservedDescriptorsPerShard covers a shard's log, the logs that it holds for others, and snapshot
	// transfers. Large logs have more files, so 1/reservedDescriptorDivisor of the limit is added.
	reservedDescriptorsPerShard = 384
	reservedDescriptorDivisor   = 16
	// memoryPerConnection is twice what a TLS connection with server-sent events takes in the
	// process and the kernel, so clients get at most half of the memory.
	memoryPerConnection = 192 << 10
	maxSpareConnections = 64
)

// connectionCapacity is the size of a connectionTable.
type connectionCapacity struct {
	pinned, spare int
	source        string // the limit that determines pinned
}

// processLimits are the resources of the whole process.
type processLimits struct{ descriptorCount, memoryBytes uint64 }

func readProcessLimits() (processLimits, error) {
	var descriptors syscall.Rlimit // the Go runtime has raised the soft limit to the hard one
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors)
	return processLimits{descriptors.Cur, readMemoryLimit()}, err
}

// computeCapacity returns as many connections as limits allow. maxConnections, unless it is 0,
// replaces the bound from memory, but never the one from descriptors.
func computeCapacity(limits processLimits, shardCount, maxConnections int) connectionCapacity {
	descriptorCount := int(min(limits.descriptorCount, math.MaxInt32))
	reservedCount := reservedDescriptorsPerShard*shardCount + descriptorCount/reservedDescriptorDivisor
	availableCount := max(descriptorCount-reservedCount, descriptorCount/8)
	spareCount := min(maxSpareConnections, availableCount/4)
	capacity := connectionCapacity{maxConnections, spareCount, "api.max_connections"}
	if maxConnections == 0 {
		capacity.pinned, capacity.source = int(min(limits.memoryBytes/memoryPerConnection, math.MaxInt32)), "the memory limit, or set api.max_connections"
	}
	if availableCount-spareCount < capacity.pinned {
		capacity.pinned, capacity.source = availableCount-spareCount, "the limit on open files (LimitNOFILE, ulimit -n)"
	}
	return capacity
}
