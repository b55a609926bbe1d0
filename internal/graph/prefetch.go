package graph

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/prefetch"
)

// The methods of this file let the cache misses of a batch of lookups overlap. They load only from the
// base, because revisions are small. An index that is out of range is harmless.

// PrefetchHandles loads what FindHandle reads for each of handles.
func (s *Snapshot) PrefetchHandles(handles []string) {
	var buffer [64]Index
	base := s.Base()
	for chunk := range slices.Chunk(handles, len(buffer)) {
		for index, handle := range chunk {
			buffer[index] = base.bucketing.locateHandle(handle)
		}
		base.prefetchHandleBuckets(buffer[:len(chunk)])
	}
}

func (s *Snapshot) prefetchHandleBuckets(buckets []Index) {
	prefetch.Elements(s.handleBuckets.offsets, buckets)
	for _, bucket := range buckets {
		prefetch.Slice(s.handleBuckets.getRow(bucket))
	}
	for _, bucket := range buckets {
		prefetch.Elements(s.handleOffsets, s.handleBuckets.getRow(bucket))
	}
	for _, bucket := range buckets {
		for _, account := range s.handleBuckets.getRow(bucket) {
			prefetch.String(s.viewHandle(account))
		}
	}
}

// PrefetchIDs loads what ID reads for each of accounts.
func (s *Snapshot) PrefetchIDs(accounts []Index) { prefetch.Elements(s.Base().ids, accounts) }

// PrefetchAttributes loads what ID, PublicKey and Handle read for each of accounts.
func (s *Snapshot) PrefetchAttributes(accounts []Index) {
	base := s.Base()
	prefetch.Elements(base.handleOffsets, accounts)
	prefetch.Elements(base.ids, accounts)
	prefetch.Elements(base.keys, accounts)
	for _, account := range accounts {
		if account < Index(len(base.ids)) {
			prefetch.String(base.viewHandle(account))
		}
	}
}

// PrefetchFindID loads what FindID reads, apart from IDs.
func (s *Snapshot) PrefetchFindID(id identity.AccountID) {
	base := s.Base()
	prefetch.Object(&base.idBuckets[base.bucketing.locateID(id)])
}
