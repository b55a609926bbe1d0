package embed

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

// buildTestAnchors returns the anchors of a node whose neighbours are all of states.
func buildTestAnchors(s *sampler, states []nodeState, model lengthModel) *anchors {
	neighbours := make([]uint32, len(states))
	for node := range neighbours {
		neighbours[node] = uint32(node)
	}
	return s.sampleAnchors(states, makeNeighbourList(neighbours), model)
}

func TestVectorCodeMatchesPortableCode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var s sampler // reused, so that stale anchors follow the current ones
	for range 20000 {
		angle, states := random.Uint32(), make([]nodeState, 1+random.IntN(40))
		for node := range states {
			gap := random.Uint32N(1024)<<random.UintN(32) - random.Uint32N(4) // at the steps of approximateLog2
			states[node] = nodeState{angle + gap, uint16(random.Uint32()), uint16(8 + random.IntN(120))}
		}
		a := buildTestAnchors(&s, states, lengthModel{scale: random.Uint64N(1<<24) >> random.UintN(48), floor: 1})
		if cost, expected := a.computeCost(angle), a.computePortableCost(angle); cost != expected {
			t.Fatalf("cost of angle %d for %v is %d, expected %d", angle, *a, cost, expected)
		}
		if shift, expected := a.computeMeanShift(angle), a.computePortableMeanShift(angle); shift != expected {
			t.Fatalf("mean shift of angle %d for %v is %d, expected %d", angle, *a, shift, expected)
		}
	}
}

func TestVectorSamplingMatchesPortableSampling(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	var s sampler
	for range 5000 {
		states, neighbours := make([]nodeState, 50), make([]uint32, random.IntN(300))
		for node := range states {
			states[node] = nodeState{random.Uint32(), max(1, uint16(random.Uint32())>>random.UintN(16)), uint16(8 + random.IntN(120))}
		}
		for index := range neighbours {
			neighbours[index] = random.Uint32N(uint32(len(states)))
		}
		model, placedCount := lengthModel{random.Uint64N(1<<36) >> random.UintN(36), 1 + random.Uint32N(fullTurn/16)}, random.IntN(len(states)+1)
		list := neighbourList{nodeSize: 3 + random.IntN(2), degree: len(neighbours)}
		list.data = slices.Grow(appendNodes(nil, neighbours, list.nodeSize), listPadding)
		s.collectSamples(states, placedCount, 1, func(int) neighbourList { return list })
		actual := *s.buildAnchors(0, model)

		sample := make([]uint32, maxAnchorCount)
		count := filterPlacedPortably(sample[:baseAnchorCount+len(neighbours)/degreePerAnchor], makeNeighbourList(neighbours), uint32(placedCount))
		expected := anchors{make([]uint32, count), make([]uint32, count), make([]uint32, count)}
		fillAnchorsPortably(&expected, states, sample, lengthModel{model.scale * uint64(len(neighbours)), model.floor})
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("anchors for %+v are %v, expected %v", model, actual, expected)
		}
	}
}

func TestDroppedNeighboursAreInNoSample(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	droppedCount := 0
	for range 2000 {
		coreSize, neighbours := 1+random.Uint32N(100), make([]uint32, random.IntN(1500))
		for index := range neighbours {
			neighbours[index] = random.Uint32N(1 << 16 >> random.UintN(12))
		}
		node := random.Uint32N(1 << 16 >> random.UintN(16))
		kept, layerEnd := dropUnsampled(slices.Clone(neighbours), node, coreSize), coreSize<<findLayer(node, coreSize)
		droppedCount += len(neighbours) - len(kept)
		checkSample := func(limit int, placedCount uint32) {
			actual, expected := make([]uint32, limit), make([]uint32, limit)
			actual = actual[:filterPlacedPortably(actual, makeNeighbourList(kept), placedCount)]
			if expected = expected[:filterPlacedPortably(expected, makeNeighbourList(neighbours), placedCount)]; !slices.Equal(actual, expected) {
				t.Fatalf("node %d with core size %d samples %v below %d, expected %v", node, coreSize, actual, placedCount, expected)
			}
		}
		if node < coreSize {
			checkSample(len(neighbours), coreSize)
		} else {
			checkSample(computeSampleLimit(len(neighbours)), layerEnd/2+random.Uint32N(node-layerEnd/2+1))
		}
		for ; layerEnd < 1<<17; layerEnd *= 2 {
			checkSample(computeSampleLimit(len(neighbours)), layerEnd)
		}
	}
	if droppedCount == 0 {
		t.Error("no neighbour was dropped")
	}
}

func TestSumsDoNotOverflowAtLimits(t *testing.T) {
	for _, offset := range []uint32{1 << 22, 1 << 23, quarterTurn, halfTurn, math.MaxUint32 - 1<<23 + 1} {
		states := slices.Repeat([]nodeState{{angle: offset, degree: maxDegree, weight: 127}}, degreePerAnchor*maxAnchorCount)
		for _, model := range []lengthModel{{floor: 1}, {scale: 1 << 20, floor: fullTurn / 16}} {
			a := buildTestAnchors(&sampler{}, states, model)
			expected := maxAnchorCount * 127 * uint64(approximateLog2(measureDistance(0, offset, a.lengths[0])>>1|1))
			if cost, shift := a.computeCost(0), a.computeMeanShift(0); uint64(cost) != expected || shift != offset {
				t.Errorf("offset %d, %+v: cost %d, expected %d; mean shift %d", offset, model, cost, expected, shift)
			}
		}
	}
}
