package rtt

import (
	"testing"
	"time"
)

func TestEstimatorFollowsRFC6298(t *testing.T) {
	const ms = time.Millisecond
	var estimator Estimator
	if estimator.HasSample() {
		t.Fatal("the zero Estimator has a sample")
	}
	for _, step := range []struct{ sample, smoothed, minimum, timeout time.Duration }{
		{80 * ms, 80 * ms, 80 * ms, 240 * ms},
		{160 * ms, 90 * ms, 80 * ms, 290 * ms},
		{10 * ms, 80 * ms, 10 * ms, 310 * ms},
	} {
		estimator.AddSample(step.sample)
		actual := [...]time.Duration{estimator.Smoothed(), estimator.Minimum(), estimator.ComputeTimeout(ms)}
		if expected := [...]time.Duration{step.smoothed, step.minimum, step.timeout}; actual != expected {
			t.Errorf("after a sample of %v, smoothed, minimum and timeout are %v, expected %v", step.sample, actual, expected)
		}
	}
}

func TestTimeoutKeepsItsMarginOnASteadyPath(t *testing.T) {
	estimator := New(0, 0)
	for range 200 {
		estimator.AddSample(time.Second)
	}
	if timeout := estimator.ComputeTimeout(time.Second); (timeout - 2*time.Second).Abs() > time.Millisecond {
		t.Errorf("timeout is %v, expected 2s", timeout)
	}
}
