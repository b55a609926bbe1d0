// Package sweeptest runs the simulator's random scenarios. It is separate from package sim, so that each ends within the
// default timeout on two cores.
package sweeptest
