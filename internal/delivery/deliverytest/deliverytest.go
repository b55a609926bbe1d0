// Package deliverytest has dependencies of a delivery.Engine for tests that do not vary them.
package deliverytest

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

// QuietRelay is the delivery.EpochStatus of a relay whose active epoch is the newest, and the delivery.Admission of one without load.
type QuietRelay struct{}

// MayBeOutdated returns false.
func (QuietRelay) MayBeOutdated() bool { return false }

// MayBeDropped returns false.
func (QuietRelay) MayBeDropped(clock.Instant, uint64) bool { return false }

// GetNewestNumber returns 0.
func (QuietRelay) GetNewestNumber() uint64 { return 0 }

// IsHandleCurrent returns true.
func (QuietRelay) IsHandleCurrent(string) bool { return true }

// CheckAccountName refuses no name.
func (QuietRelay) CheckAccountName(clock.Instant, string) *message.Refusal { return nil }

// CheckAdmission refuses no message.
func (QuietRelay) CheckAdmission(clock.Instant) *message.Refusal { return nil }

// GetCongestion returns 0.
func (QuietRelay) GetCongestion(clock.Instant) ratelimit.Congestion { return 0 }
