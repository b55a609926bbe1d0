package graphgen

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

// inverseTemperature is the S1 model's β: how sharply the probability of a follow falls with distance.
const inverseTemperature = 1.8

type point struct {
	position   float64 // on a circle whose circumference is the account count
	popularity float64
	account    uint32
}

// geometricModel connects two points at distance d with probability
// 1 / (1 + (d / (μ popularity1 popularity2))^β). The less popular one is usually the follower.
type geometricModel struct {
	points []point   // by position
	bands  [][]point // bands[k] holds the popularities in [2^k, 2^(k+1)), by position
}

func newGeometricModel(count int, random *rand.Rand) *geometricModel {
	positions := make([]float64, count)
	for account := range positions {
		positions[account] = random.Float64() * float64(count)
	}
	slices.Sort(positions)
	popularities := samplePopularities(count, random)
	m := &geometricModel{points: make([]point, count), bands: make([][]point, math.Ilogb(slices.Max(popularities))+1)}
	for account, popularity := range popularities {
		m.points[account] = point{positions[account], popularity, uint32(account)}
		band := math.Ilogb(popularity)
		m.bands[band] = append(m.bands[band], m.points[account])
	}
	return m
}

// sample covers each pair once: from the lower band, or within a band from the counterclockwise end.
func (m *geometricModel) sample(follows []follow, account uint32, density float64, random *rand.Rand) []follow {
	const densityPerMu = 32 // approximate; calibration corrects it
	origin, mu := m.points[account], density/densityPerMu
	ownBand := math.Ilogb(origin.popularity)
	for band := ownBand; band < len(m.bands); band++ {
		follows = m.sampleHalfCircle(follows, origin, band, 1, mu, random)
		if band != ownBand {
			follows = m.sampleHalfCircle(follows, origin, band, -1, mu, random)
		}
	}
	return follows
}

// sampleHalfCircle walks away from origin in direction 1 or -1. An upper bound on the probability
// falls along the walk, so it skips a geometrically distributed number of points and then corrects
// by rejection: the cost is proportional to the number of follows.
func (m *geometricModel) sampleHalfCircle(follows []follow, origin point, band, direction int, mu float64, random *rand.Rand) []follow {
	points, circumference := m.bands[band], float64(len(m.points))
	computeProbability := func(distance, popularity float64) float64 {
		return 1 / (1 + math.Exp(inverseTemperature*math.Log(distance/(mu*origin.popularity*popularity))))
	}
	first := sort.Search(len(points), func(index int) bool { return points[index].account > origin.account }) + min(direction, 0)
	for step, bound := 0, 1.0; step < len(points); {
		other := points[(first+direction*step+len(points))%len(points)]
		distance := float64(direction) * (other.position - origin.position)
		if distance < 0 {
			distance += circumference
		}
		if distance > circumference/2 || other.account == origin.account {
			break
		}
		if random.Float64()*bound < computeProbability(distance, other.popularity) {
			edge := follow{origin.account, other.account}
			if random.Float64()*(origin.popularity+other.popularity) < origin.popularity {
				edge = follow{other.account, origin.account}
			}
			follows = append(follows, edge)
		}
		bound = computeProbability(distance, math.Ldexp(2, band))
		step += 1 + int(min(circumference, random.ExpFloat64()/-math.Log1p(-bound)))
	}
	return follows
}
