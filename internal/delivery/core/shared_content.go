package core

import (
	"bytes"
	"fmt"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/store"
)

// The events of a message with several recipients refer to one record of its content. Only EventLog knows that: its
// callers append and read events with their Content, so exports and transfers are self-contained.

// contentCache is the shared content that was last appended or read. The events of one message come in a burst.
type contentCache struct {
	latest record.SharedContent
	read   []byte
	record record.Record
}

func (l *EventLog) getContentCache() *contentCache {
	if l.contents == nil {
		l.contents = &contentCache{}
	}
	return l.contents
}

// shareContent sets event.SharedContent if other events of this log can have its content, and appends that unless this
// run already has. An earlier run may have begun to trim its own record, on a replica if not here.
func (l *EventLog) shareContent(now clock.Instant, event *record.Event) {
	if !event.FanOut.IsShared() || !event.HasContent() {
		return
	}
	cache := l.getContentCache()
	if !bytes.Equal(cache.latest.Encoded, event.Content) {
		cache.latest = record.SharedContent{Key: record.ComputeContentKey(event.Content), Encoded: bytes.Clone(event.Content)}
	}
	if position, exists := l.State.Contents.FindPosition(cache.latest.Key); !exists || position < l.RunStart {
		if event.Type == record.TypeMessage && !l.servesSeveralRecipients(event.Content) {
			return
		}
		cache.record.Kind, cache.record.Content = record.KindContent, cache.latest
		l.appendAndApply(now, &cache.record, false) // the event follows
	}
	event.SharedContent = record.ContentReference{Key: cache.latest.Key, Size: uint16(len(event.Content))}
}

func (l *EventLog) servesSeveralRecipients(encoded []byte) bool {
	content, _ := protocol.DecodeContent(encoded)
	servedCount := 0
	for _, recipient := range content.Recipients.All() {
		if l.FindAccount(recipient).IsServed() {
			if servedCount++; servedCount > 1 {
				return true
			}
		}
	}
	return false
}

// ResolveContent replaces the SharedContent of event by its Content, which is read-only.
func (l *EventLog) ResolveContent(event *record.Event) error {
	if event.SharedContent.IsZero() {
		return nil
	}
	cache := l.getContentCache()
	if key := event.SharedContent.Key; cache.latest.Key != key {
		position, exists := l.State.Contents.FindPosition(key)
		if !exists {
			return fmt.Errorf("the log has no content with key %x", key)
		}
		stored, err := l.ReadContent(position)
		if err != nil {
			return err
		}
		cache.latest = record.SharedContent{Key: key, Encoded: bytes.Clone(stored.Content.Encoded)}
	}
	event.Content, event.SharedContent = cache.latest.Encoded, record.ContentReference{}
	return nil
}

// ReadContent reads the record of record.KindContent at position. The result is valid until the next read or append.
func (l *EventLog) ReadContent(position store.Position) (*record.Record, error) {
	cache := l.getContentCache()
	return &cache.record, l.readRecord(position, record.KindContent, &cache.read, &cache.record)
}

// MaxEventLoads is how often FindEventLoad can have a result for one event: for its record, and then for its content.
const MaxEventLoads = 2

// FindEventLoad is Log.FindLoad for ReadEvent. It invalidates the result of an earlier read.
func (l *EventLog) FindEventLoad(position store.Position) (load func()) {
	if load = l.Log.FindLoad(position); load != nil {
		return load
	}
	if contentPosition, needsRead := l.locateContent(position); needsRead {
		return l.Log.FindLoad(contentPosition)
	}
	return nil
}

// ReadLoadedEvent is ReadEvent, but returns the result of FindEventLoad instead if there is one. It decodes the record only once.
func (l *EventLog) ReadLoadedEvent(position store.Position) (event *record.Event, load func(), err error) {
	if load = l.Log.FindLoad(position); load != nil {
		return nil, load, nil
	}
	if err := l.readRecord(position, record.KindEvent, &l.Buffers.Read, &l.Buffers.Record); err != nil {
		return nil, nil, err
	}
	event = &l.Buffers.Record.Event
	if contentPosition, needsRead := l.locateUncached(event); needsRead {
		if load = l.Log.FindLoad(contentPosition); load != nil {
			return nil, load, nil
		}
	}
	return event, nil, l.ResolveContent(event)
}

// AwaitEventLoad is Log.AwaitLoad for ReadEvent. It invalidates the result of an earlier read.
func (l *EventLog) AwaitEventLoad(position store.Position) (isLoaded bool) {
	if !l.Log.AwaitLoad(position) {
		return false
	}
	contentPosition, needsRead := l.locateContent(position)
	return !needsRead || l.Log.AwaitLoad(contentPosition)
}

// locateContent returns the position of the second record that ReadEvent would read for the event at eventPosition.
// It leaves errors to that call.
func (l *EventLog) locateContent(eventPosition store.Position) (position store.Position, needsRead bool) {
	stored := &l.Buffers.Record
	if l.State.Contents.Len() == 0 || l.readRecord(eventPosition, record.KindEvent, &l.Buffers.Read, stored) != nil {
		return 0, false
	}
	return l.locateUncached(&stored.Event)
}

func (l *EventLog) locateUncached(event *record.Event) (position store.Position, needsRead bool) {
	if reference := &event.SharedContent; !reference.IsZero() && reference.Key != l.getContentCache().latest.Key {
		return l.State.Contents.FindPosition(reference.Key)
	}
	return 0, false
}
