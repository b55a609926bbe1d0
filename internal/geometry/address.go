// Package geometry defines addresses in the hyperbolic disk and the distance between them.
// Distances use integers only, so all relays order neighbours identically.
package geometry

import "math"

// Angle is an angular coordinate; 2^32 is one turn, so arithmetic wraps around the circle.
type Angle uint32

// Radius is a hyperbolic distance from the centre of the disk, in units of 1/RadiusUnit.
type Radius uint32

const (
	// HalfTurn is the largest angular gap.
	HalfTurn Angle = 1 << 31
	// RadiusUnit is the radius 1.0.
	RadiusUnit Radius = 1 << 12
	// DiskRadius is the radius of an account without followers. Distances treat larger radii as DiskRadius.
	DiskRadius = 24 * RadiusUnit
)

// Address is a point of the hyperbolic plane in polar coordinates.
type Address struct {
	Radius Radius
	Angle  Angle
}

// AngularGap returns the shorter arc between a and b, at most HalfTurn.
func AngularGap(a, b Angle) Angle { return min(a-b, b-a) }

// Float64 returns the angle in radians, for display.
func (a Angle) Float64() float64 { return float64(a) * (math.Pi / float64(HalfTurn)) }

// Float64 returns the radius as a real number, for display.
func (r Radius) Float64() float64 { return float64(r) / float64(RadiusUnit) }
