package client

import (
	"cmp"
	"io"
	"time"
)

// A large request on a slow uplink must not exceed its timeout on every attempt.

const (
	slowUploadDuration = connectTimeout / 2
	// maxShrinkFactor bounds the effect of timeouts that have another cause, such as a paused relay.
	maxShrinkFactor = 64
)

// batchSizer adapts the size of successive requests to the uplink. The zero value gives the full size.
type batchSizer struct{ limit int }

func (s *batchSizer) getLimit(fullSize int) int {
	return min(max(cmp.Or(s.limit, fullSize), fullSize/maxShrinkFactor), fullSize)
}

// recordRequest takes a request's size, its error, and the time until that error or its response.
func (s *batchSizer) recordRequest(duration time.Duration, size int, err error) {
	switch {
	case err == nil && s.limit != 0: // grows to the size that would take slowUploadDuration
		s.limit = max(s.limit, int(float64(size)*slowUploadDuration.Seconds()/max(duration, 10*time.Millisecond).Seconds()))
	case err != nil && duration > slowUploadDuration:
		s.limit = size/4 + 1
	}
}

// progressReader calls reportProgress before each read.
type progressReader struct {
	source         io.Reader
	reportProgress func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.reportProgress()
	return r.source.Read(buffer)
}
