package node

import "mosaiccommons.example/hypermesh/internal/clock"

// CheckReplay is delivery.Engine.CheckReplay.
func (s *Standby) CheckReplay(now clock.Instant) error { return s.node.Delivery.CheckReplay(now) }
