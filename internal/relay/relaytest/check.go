package relaytest

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
)

const (
	// DefaultTimeout is the virtual time for which WaitUntil and the WaitFor methods wait.
	DefaultTimeout = 2 * time.Minute
	// Polls start at minPollInterval, and are then a pollIntervalDivisor-th of the time waited apart.
	minPollInterval     = 5 * time.Millisecond
	maxPollInterval     = time.Second
	pollIntervalDivisor = 8
)

// failure is the panic with which this package ends a test. Run reports it, so that helpers need no testing.T.
type failure string

// Failf ends the test. Like the other checks, it must be called on a goroutine that Run or Go started.
func Failf(format string, arguments ...any) {
	var callers [32]uintptr
	location := ""
	for frames, hasMore := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])]), true; hasMore; {
		var frame runtime.Frame
		if frame, hasMore = frames.Next(); strings.HasSuffix(frame.File, "_test.go") {
			location += fmt.Sprintf("\n\tat %s:%d", frame.File, frame.Line)
		}
	}
	panic(failure(fmt.Sprintf(format, arguments...) + location))
}

// reportFailure must be deferred.
func reportFailure(t *testing.T) {
	switch recovered := recover().(type) {
	case nil:
	case failure:
		t.Error(recovered)
	default:
		panic(recovered)
	}
}

// Check ends the test unless err is nil.
func Check(err error) {
	if err != nil {
		Failf("unexpected error: %v", err)
	}
}

// Must returns value, or ends the test unless err is nil.
func Must[T any](value T, err error) T {
	Check(err)
	return value
}

// GetError returns err, for a call whose other result does not matter.
func GetError[T any](_ T, err error) error { return err }

// GetRefusal returns the API's refusal in err, or the zero value if there is none.
func GetRefusal(err error) client.Error {
	if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal {
		return *refusal
	}
	return client.Error{}
}

// ExpectRefusal ends the test unless err is a refusal with that code.
func ExpectRefusal(err error, expected client.Code) client.Error {
	refusal := GetRefusal(err)
	if refusal.Code != expected {
		Failf("the result is %v with code %q, expected a refusal with code %q", err, refusal.Code, expected)
	}
	return refusal
}

// Poll reports whether condition becomes true within timeout.
func Poll(timeout time.Duration, condition func() bool) bool {
	for start := time.Now(); !condition(); {
		elapsed := time.Since(start)
		if elapsed >= timeout {
			return false
		}
		time.Sleep(min(max(elapsed/pollIntervalDivisor, minPollInterval), maxPollInterval, timeout-elapsed))
	}
	return true
}

// WaitUntil ends the test unless condition becomes true within DefaultTimeout.
func WaitUntil(description string, condition func() bool) {
	WaitWithin(DefaultTimeout, description, condition)
}

// WaitWithin ends the test unless condition becomes true within timeout.
func WaitWithin(timeout time.Duration, description string, condition func() bool) {
	if !Poll(timeout, condition) {
		Failf("timeout after %v: expected that %s", timeout, description)
	}
}

// FinishWithin calls task, and ends the test if that took longer than limit. It tightens the timeouts of the waits in task.
func FinishWithin(limit time.Duration, task func()) {
	start := time.Now()
	if task(); time.Since(start) > limit {
		Failf("the step took %v, expected at most %v", time.Since(start), limit)
	}
}

// Retry repeats call until it succeeds, and ends the test with its last error after DefaultTimeout.
func Retry(call func() error) {
	var err error
	if !Poll(DefaultTimeout, func() bool { err = call(); return err == nil }) {
		Failf("timeout after %v: the last error is %v", DefaultTimeout, err)
	}
}

// RetryValue is Retry for a call that has a result.
func RetryValue[T any](call func() (T, error)) (value T) {
	Retry(func() (err error) { value, err = call(); return err })
	return value
}

// Go runs task in group. Unlike on other goroutines, it may call the functions that end a test; they end only task.
func Go(t *testing.T, group *sync.WaitGroup, task func()) {
	group.Go(func() {
		defer reportFailure(t)
		task()
	})
}
