package delivery

import (
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/store"
)

// restateContents does one item of phaseContents, in which index is the position of the walk.
func (p *pass) restateContents() error {
	if p.isCheckpoint {
		p.locateContents()
		return nil
	}
	next := record.ContentLocation{Position: p.mark}
	for next = range p.State.Contents.LocationsFrom(max(store.Position(p.index), p.Log.Start())) {
		break
	}
	if next.Position < p.mark && next.ReferencedAt >= p.mark {
		if p.startLoad(p.Log.FindLoad(next.Position), p.listUpcomingContents) {
			return nil
		}
		stored, err := p.events.ReadContent(next.Position)
		if err != nil {
			return err
		}
		p.budget -= readCost
		p.emit(stored)
	}
	p.index = uint64(min(next.Position+1, p.mark))
	p.State.Contents.DropBefore(store.Position(p.index))
	return nil
}

// locateContents appends at most one record.
func (p *pass) locateContents() {
	start, emitted := store.Position(p.index), &p.Buffers.Emitted
	p.index, emitted.Kind, emitted.Account, emitted.ContentLocations = uint64(p.mark), record.KindContentLocations, state.NoAccount, emitted.ContentLocations[:0]
	for location := range p.State.Contents.LocationsFrom(start) {
		if location.Position >= p.mark || len(emitted.ContentLocations) == record.MaxContentLocations {
			p.index = uint64(location.Position)
			break
		}
		emitted.ContentLocations = append(emitted.ContentLocations, location)
	}
	if p.budget -= len(emitted.ContentLocations) * examineCost; len(emitted.ContentLocations) > 0 {
		p.emit(emitted)
	}
}

func (p *pass) listUpcomingContents(yield func(store.Position) bool) {
	examinedCount := 0
	for location := range p.State.Contents.LocationsFrom(store.Position(p.index)) {
		if examinedCount++; examinedCount > maxExaminedCount || location.Position >= p.mark || location.ReferencedAt >= p.mark && !yield(location.Position) {
			return
		}
	}
}
