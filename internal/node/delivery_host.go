package node

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/replica"
	"mosaiccommons.example/hypermesh/internal/store"
)

// deliveryHost is delivery.EpochStatus, delivery.Admission and replica.LateTailHandler. It reads the Node's parts at
// each call, because those are built after the parts that use it.
type deliveryHost struct{ node *Node }

func (h deliveryHost) MayBeOutdated() bool { return h.node.Epochs.MayBeOutdated() }

func (h deliveryHost) MayBeDropped(now clock.Instant, number uint64) bool {
	return h.node.Epochs.MayBeDropped(now, number)
}

func (h deliveryHost) GetNewestNumber() uint64 { return h.node.Epochs.GetNewestNumber() }

func (h deliveryHost) IsHandleCurrent(handle string) bool {
	return h.node.Epochs.IsHandleCurrent(h.node.advancedAt, handle)
}

func (h deliveryHost) CheckAccountName(now clock.Instant, name string) *message.Refusal {
	return h.node.CheckAccountName(now, name)
}

func (h deliveryHost) CheckAdmission(now clock.Instant) *message.Refusal {
	return h.node.checkAdmission(now)
}

func (h deliveryHost) GetCongestion(now clock.Instant) ratelimit.Congestion {
	return h.node.Links.GetCongestion(now)
}

func (h deliveryHost) ParseSharedKeys(data []byte) (keys []replica.SharedKey, isDefinition bool) {
	return delivery.ParseContentKeys(data)
}

func (h deliveryHost) PreviewLateRecord(generation uint64, position store.Position, data []byte) {
	h.node.Delivery.PreviewLateRecord(generation, position, data)
}

func (h deliveryHost) HandleLateRecord(now clock.Instant, generation uint64, position store.Position, data []byte) {
	h.node.Delivery.HandleLateRecord(now, generation, position, data)
	h.node.reportLateAccounts(now)
}
