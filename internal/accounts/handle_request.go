package accounts

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/enrolment"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// A relay accepts one request for each free handle. A command first marks the handle in its own Pool, then asks the pools of a group's
// other shards, and keeps the mark until its request is in the log. So of two commands, at least one sees the other's mark or request.

// maxHandleBackoff bounds the random wait of a command that has met another's mark.
const maxHandleBackoff = 200 * time.Millisecond

// HandleUse is what a Pool knows about a handle. Of several, the highest counts.
type HandleUse uint8

// The uses of a handle.
const (
	HandleFree   HandleUse = iota
	HandleMarked           // a command may be about to request it
	HandleTaken            // the epoch lists it, or an account has requested it
)

// FindHandleUse answers the Config.QueryOtherPools of another shard.
func (p *Pool) FindHandleUse(t *Task, handle string) (HandleUse, error) {
	switch err := p.prepareIndex(t); {
	case err != nil:
		return HandleFree, err
	case p.isHandleTaken(identity.AccountID{}, handle):
		return HandleTaken, nil
	case p.markedHandles[handle]:
		return HandleMarked, nil
	}
	return HandleFree, nil
}

func (p *Pool) isHandleTaken(id identity.AccountID, handle string) bool {
	_, isListed := p.coordinator.shards.findListedID(handle, (*graph.Snapshot).FindHandle)
	rival, isRequested := p.requested[handle]
	return isListed || isRequested && rival != id && p.inspectAccount(rival).describeHandle().RequestedHandle == handle
}

func refuseTakenHandle(handle string) error {
	return message.Refuse(message.CodeConflict, "the handle %q is taken; choose another", handle)
}

// checkHandle refuses a handle that the account id cannot get, as far as this Pool knows.
func (p *Pool) checkHandle(id identity.AccountID, handle string) error {
	if err := enrolment.CheckClaimedHandle(handle); err != nil {
		return message.Refuse(message.CodeInvalid, "%v", err)
	} else if p.isHandleTaken(id, handle) {
		return refuseTakenHandle(handle)
	}
	return nil
}

// markHandle returns nil once the account id may request handle. The caller then deletes it from markedHandles.
func (p *Pool) markHandle(t *Task, id identity.AccountID, handle string) error {
	c := p.coordinator
	for deadline := t.getDeadline(readinessTimeout); c.now < deadline && t.waitUntil(readinessTimeout, func() bool { return !p.markedHandles[handle] }); {
		if err := p.checkHandle(id, handle); err != nil {
			return err
		}
		use := HandleFree
		if p.markedHandles[handle] = true; c.config.QueryOtherPools != nil {
			_ = t.offload(func() error { use = c.config.QueryOtherPools(handle); return nil })
		}
		if use == HandleFree {
			return nil
		}
		if delete(p.markedHandles, handle); use == HandleTaken {
			return refuseTakenHandle(handle)
		}
		var random [1]byte
		_, _ = c.config.Random.Read(random[:]) // it does not fail
		t.sleep(maxHandleBackoff * time.Duration(random[0]) / 255)
	}
	return message.RefuseTemporarily(message.CodeNotReady, "another request for the handle %q is in progress", handle)
}
