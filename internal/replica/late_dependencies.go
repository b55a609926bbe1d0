package replica

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
)

// lateCopy spools the late tail of one copy of the log, together with the shared records before the tail that it refers
// to. The relay's own log may have trimmed those, but every copy has all that its own records refer to.
type lateCopy struct {
	spool        *spool
	isDefined    map[SharedKey]bool // for each key in the tail
	missingCount int                // of false values in isDefined
}

func (s *spool) newLateCopy() *lateCopy { return &lateCopy{spool: s, isDefined: map[SharedKey]bool{}} }

func (c *lateCopy) hasMissingRecords() bool { return c.missingCount > 0 }

// addTailEntry spools an entry of the tail.
func (c *lateCopy) addTailEntry(now clock.Instant, position store.Position, sealed []byte) {
	c.spool.appendEntry(now, uint64(position), sealed)
	for key, isDefinition := range c.listKeys(position, sealed) {
		if _, isKnown := c.isDefined[key]; !isKnown {
			c.isDefined[key] = false
			c.missingCount++
		}
		if isDefinition {
			c.markDefined(key)
		}
	}
}

// addEarlierEntry spools an entry that precedes the tail if it has a missing record. It follows all calls of addTailEntry.
func (c *lateCopy) addEarlierEntry(now clock.Instant, position store.Position, sealed []byte) {
	formerCount := c.missingCount
	for key, isDefinition := range c.listKeys(position, sealed) {
		if isDefinition {
			c.markDefined(key)
		}
	}
	if c.missingCount < formerCount {
		c.spool.appendEntry(now, uint64(position)|flagPrecedesTail, sealed)
	}
}

func (c *lateCopy) markDefined(key SharedKey) {
	if isDefined, isKnown := c.isDefined[key]; isKnown && !isDefined {
		c.isDefined[key] = true
		c.missingCount--
	}
}

// listKeys yields the results of LateTailHandler.ParseSharedKeys for the records of an entry.
func (c *lateCopy) listKeys(position store.Position, sealed []byte) func(yield func(key SharedKey, isDefinition bool) bool) {
	return func(yield func(SharedKey, bool) bool) {
		if sealedlog.ParseHeader(sealed).IsMarker() {
			return
		}
		o := c.spool.owner
		opened := commit.OpenBundle(o.keyring, nil, position, sealed)
		for _, record := range opened.ListRecords() {
			keys, isDefinition := o.config.LateTails.ParseSharedKeys(record)
			for _, key := range keys {
				if !yield(key, isDefinition) {
					return
				}
			}
		}
	}
}
