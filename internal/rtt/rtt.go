// Package rtt estimates a round-trip time from samples, as RFC 6298 specifies for TCP.
package rtt

import "time"

// Estimator holds the smoothed round-trip time and its mean deviation. The zero value has no sample.
type Estimator struct {
	smoothed, deviation, minimum time.Duration
}

// New returns an Estimator whose first sample is sample. RFC 6298 starts with a deviation of half of
// the sample, as AddSample does; a caller that knows its paths to be steadier passes a smaller one.
func New(sample, deviation time.Duration) Estimator {
	sample = max(sample, time.Microsecond) // 0 means that there is no sample
	return Estimator{smoothed: sample, deviation: deviation, minimum: sample}
}

// AddSample moves the smoothed time by 1/8 of its error, and the deviation by 1/4 of its own.
func (e *Estimator) AddSample(sample time.Duration) {
	sample = max(sample, time.Microsecond)
	if !e.HasSample() {
		*e = New(sample, sample/2)
		return
	}
	difference := sample - e.smoothed
	e.deviation += (difference.Abs() - e.deviation) / 4
	e.smoothed += difference / 8
	e.minimum = min(e.minimum, sample)
}

// HasSample reports whether the other methods return a measurement instead of 0.
func (e *Estimator) HasSample() bool { return e.smoothed != 0 }

// Smoothed returns the smoothed round-trip time.
func (e *Estimator) Smoothed() time.Duration { return e.smoothed }

// Minimum returns the smallest sample.
func (e *Estimator) Minimum() time.Duration { return e.minimum }

// ComputeTimeout returns the smoothed time plus four deviations, or plus minMargin if that is more.
func (e *Estimator) ComputeTimeout(minMargin time.Duration) time.Duration {
	return e.smoothed + max(4*e.deviation, minMargin)
}
