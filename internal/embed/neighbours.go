package embed

import (
	"encoding/binary"
	"math/bits"

	"mosaiccommons.example/hypermesh/internal/mmap"
)

// listPadding is the number of bytes beyond a neighbourList that its readers may load.
const listPadding = 4

// neighbourList is the neighbours of one node that a sweep can sample, in account order. The lists are most of
// an embedding's memory, so a node number takes 3 bytes if all fit in them, and otherwise 4.
type neighbourList struct {
	data     []byte // little-endian; readable for listPadding more bytes
	nodeSize int
	degree   int // counts the omitted neighbours too
}

func computeNodeSize(nodeCount int) int {
	if nodeCount <= 1<<24 {
		return 3
	}
	return 4
}

// makeNeighbourList returns a list that aliases nodes.
func makeNeighbourList(nodes []uint32) neighbourList {
	return neighbourList{mmap.CastSlice[byte](nodes), 4, len(nodes)}
}

// readNode returns the node at the byte offset.
func (l neighbourList) readNode(offset int) uint32 {
	if l.nodeSize == 4 {
		return binary.LittleEndian.Uint32(l.data[offset:])
	}
	return binary.LittleEndian.Uint32(l.data[offset:offset+4]) & (1<<24 - 1)
}

// appendNodes appends nodes in the encoding of a neighbourList.
func appendNodes(data []byte, nodes []uint32, nodeSize int) []byte {
	for _, node := range nodes {
		data = binary.LittleEndian.AppendUint32(data, node)[:len(data)+nodeSize]
	}
	return data
}

// computeSampleLimit returns the most anchors of a node with degree neighbours.
func computeSampleLimit(degree int) int {
	return min(degree, baseAnchorCount+degree/degreePerAnchor, maxAnchorCount)
}

// findLayer returns the number of calls of addLayer after which node is placed.
func findLayer(node, coreSize uint32) int { return bits.Len32(node / coreSize) }

// dropUnsampled removes from all neighbours of node those that no sweep samples, in place.
//
// A sample is the first neighbours below a bound. That bound is the end of the node's own layer or of a later one,
// or within its own layer while that is added. The spectral order needs all edges within the core, which is layer 0.
func dropUnsampled(neighbours []uint32, node, coreSize uint32) []uint32 {
	limit, ownLayer := computeSampleLimit(len(neighbours)), findLayer(node, coreSize)
	if limit == len(neighbours) {
		return neighbours
	}
	var counts [32]int // of the kept neighbours, by layer
	// The sample that ends with openLayer is the last incomplete one. It has sampleSize neighbours.
	kept, openLayer, sampleSize := neighbours[:0], len(counts)-1, 0
	for _, neighbour := range neighbours {
		layer := findLayer(neighbour, coreSize)
		if layer > max(openLayer, ownLayer) {
			continue
		}
		kept = append(kept, neighbour)
		counts[layer]++
		if layer <= openLayer {
			sampleSize++
		}
		for ; sampleSize == limit; openLayer-- {
			sampleSize -= counts[openLayer]
		}
		if openLayer < ownLayer-1 {
			break
		}
	}
	return kept
}
