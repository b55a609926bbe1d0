package core

import (
	"bytes"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// The content of a message with several recipients has up to two shared parts, each a record of record.KindContent. A long
// list of recipients is stored once for all messages of its conversation, and the rest once for all events of the message.
// Only EventLog knows that: its callers append and read events with their Content, so exports and transfers are self-contained.

// listsPerGeneration bounds contentCache.lists to 2 MiB.
const listsPerGeneration = 256

// contentCache spares the events of one message, which come in a burst, the hashing and the reading of their content.
type contentCache struct {
	appended splitContent
	resolved splitContent // has only encoded and the references
	// lists has those of recent events. Their records may be days old, and no longer in memory.
	lists flatmap.Generations[record.ContentKey, *cachedList]

	// Scratch space.
	read          []byte
	record, event record.Record
}

// splitContent is a content and its parts. No slice is ever modified, so readers may keep them.
type splitContent struct {
	encoded       []byte
	list          *cachedList // nil unless it is long
	rest          []byte      // encoded without what listReference stands for
	listReference record.ListReference
	restReference record.ContentReference
}

type cachedList struct {
	recipients message.RecipientList
	// servesSeveral is the result of servesSeveralRecipients when the log had hostedCount accounts. A stale one only costs space.
	servesSeveral bool
	hostedCount   int
}

func (l *EventLog) getContentCache() *contentCache {
	if l.contents == nil {
		l.contents = &contentCache{}
	}
	return l.contents
}

// hasSharedContent reports whether other events of this log can have a part of the content of event.
func (l *EventLog) hasSharedContent(event *record.Event) bool {
	if !event.FanOut.IsShared() || !event.HasContent() {
		return false
	}
	if event.Type == record.TypeSent || event.FanOut.HasLongList() {
		return true
	}
	content, _ := protocol.DecodeContent(event.Content)
	return l.servesSeveralRecipients(content.Recipients)
}

// shareContent returns the record to store for event, which is valid until the next call. It first appends the parts
// that other events of this log can have too, unless this run already has.
func (l *EventLog) shareContent(now clock.Instant, account identity.AccountID, event *record.Event) *record.Record {
	cache := l.getContentCache()
	if !bytes.Equal(cache.appended.encoded, event.Content) {
		cache.appended = cache.splitContent(event)
	}
	split, stored := &cache.appended, &cache.event
	stored.Kind, stored.Account, stored.Event = record.KindEvent, account, *event
	stored.Event.Content, stored.Event.SharedList = split.rest, split.listReference
	if list := split.list; list != nil {
		l.appendPart(now, split.listReference.Key, list.recipients)
		if list.hostedCount != l.State.HostedCount() {
			list.servesSeveral, list.hostedCount = l.servesSeveralRecipients(list.recipients), l.State.HostedCount()
		}
	}
	if event.Type == record.TypeSent || split.list == nil || split.list.servesSeveral {
		if split.restReference.IsZero() {
			split.restReference = newContentReference(split.rest)
		}
		l.appendPart(now, split.restReference.Key, split.rest)
		stored.Event.SharedContent = split.restReference
	}
	return stored
}

func newContentReference(part []byte) record.ContentReference {
	return record.ContentReference{Key: record.ComputeContentKey(part), Size: uint16(len(part))}
}

func (c *contentCache) splitContent(event *record.Event) splitContent {
	encoded := bytes.Clone(event.Content)
	split := splitContent{encoded: encoded, rest: encoded}
	if !event.FanOut.HasLongList() {
		return split
	}
	recipients, offset := protocol.LocateRecipients(encoded)
	split.listReference = record.ListReference{ContentReference: newContentReference(recipients), Offset: uint16(offset)}
	split.list, split.rest = c.internList(split.listReference.Key, recipients), slices.Concat(encoded[:offset], encoded[offset+len(recipients):])
	return split
}

func (c *contentCache) internList(key record.ContentKey, recipients message.RecipientList) *cachedList {
	list, isCached := c.lists.Find(key)
	if !isCached {
		list = &cachedList{recipients: bytes.Clone(recipients)}
	}
	c.lists.Put(key, list, listsPerGeneration)
	return list
}

// appendPart ignores a record of an earlier run, which may have begun to trim it, on a replica if not here.
func (l *EventLog) appendPart(now clock.Instant, key record.ContentKey, encoded []byte) {
	if position, exists := l.State.Contents.FindPosition(key); !exists || position < l.RunStart {
		part := &l.contents.record
		part.Kind, part.Content = record.KindContent, record.SharedContent{Key: key, Encoded: encoded}
		l.appendAndApply(now, part, false) // the event follows
	}
}

func (l *EventLog) servesSeveralRecipients(recipients message.RecipientList) bool {
	servedCount := 0
	for _, recipient := range recipients.All() {
		if l.FindAccount(recipient).IsServed() {
			if servedCount++; servedCount > 1 {
				return true
			}
		}
	}
	return false
}

// ResolveContent replaces the shared parts of event by its whole Content, which is read-only. It looks for each in
// lateParts, which may be nil, before it reads the log.
func (l *EventLog) ResolveContent(event *record.Event, lateParts map[record.ContentKey][]byte) (err error) {
	if event.SharedContent.IsZero() && event.SharedList.IsZero() {
		return nil
	}
	cache := l.getContentCache()
	encoded := cache.findWhole(event)
	if encoded == nil {
		if encoded, err = l.joinParts(event, lateParts); err != nil {
			return err
		}
		cache.resolved = splitContent{encoded: encoded, listReference: event.SharedList, restReference: event.SharedContent}
	}
	event.Content, event.SharedContent, event.SharedList = encoded, record.ContentReference{}, record.ListReference{}
	return nil
}

// findWhole returns nil unless the whole content of event is cached.
func (c *contentCache) findWhole(event *record.Event) []byte {
	for _, cached := range [...]*splitContent{&c.resolved, &c.appended} {
		if !event.SharedContent.IsZero() && cached.restReference == event.SharedContent && cached.listReference == event.SharedList {
			return cached.encoded
		}
	}
	return nil
}

func (l *EventLog) joinParts(event *record.Event, lateParts map[record.ContentKey][]byte) (encoded []byte, err error) {
	var recipients []byte
	if key := event.SharedList.Key; !event.SharedList.IsZero() {
		if list, isCached := l.contents.lists.Find(key); isCached {
			recipients = list.recipients
		} else if recipients, err = l.readPart(key, lateParts); err != nil {
			return nil, err
		}
		recipients = l.contents.internList(key, recipients).recipients
	}
	rest, offset := event.Content, int(event.SharedList.Offset)
	if !event.SharedContent.IsZero() {
		if rest, err = l.readPart(event.SharedContent.Key, lateParts); err != nil {
			return nil, err
		}
	}
	if offset > len(rest) {
		return nil, fmt.Errorf("the list of recipients has offset %d in a content of %d bytes", offset, len(rest))
	}
	return slices.Concat(rest[:offset], recipients, rest[offset:]), nil
}

// readPart returns a slice that is valid until the next read or append.
func (l *EventLog) readPart(key record.ContentKey, lateParts map[record.ContentKey][]byte) ([]byte, error) {
	if part, isLate := lateParts[key]; isLate {
		return part, nil
	}
	position, exists := l.State.Contents.FindPosition(key)
	if !exists {
		return nil, fmt.Errorf("the log has no content with key %x", key)
	}
	stored, err := l.ReadContent(position)
	return stored.Content.Encoded, err
}

// ReadContent reads the record of record.KindContent at position. The result is valid until the next read or append.
func (l *EventLog) ReadContent(position store.Position) (*record.Record, error) {
	cache := l.getContentCache()
	return &cache.record, l.readRecord(position, record.KindContent, &cache.read, &cache.record)
}

// MaxEventLoads is how often FindEventLoad can have a result for one event: for its record, and then for its shared parts.
const MaxEventLoads = 2

// FindEventLoad is Log.FindLoad for ReadEvent. It invalidates the result of an earlier read.
func (l *EventLog) FindEventLoad(position store.Position) (load func()) {
	if load = l.Log.FindLoad(position); load != nil {
		return load
	}
	return l.findPartsLoad(l.peekEvent(position))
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
	if load = l.findPartsLoad(event); load != nil {
		return nil, load, nil
	}
	return event, nil, l.ResolveContent(event, nil)
}

// AwaitEventLoad is Log.AwaitLoad for ReadEvent. It invalidates the result of an earlier read.
func (l *EventLog) AwaitEventLoad(position store.Position) (isLoaded bool) {
	if !l.Log.AwaitLoad(position) {
		return false
	}
	for partPosition := range l.locateUncachedParts(l.peekEvent(position)) {
		if !l.Log.AwaitLoad(partPosition) {
			return false
		}
	}
	return true
}

// peekEvent returns the unresolved event at position, or nil if the log has no shared parts. It leaves errors to ReadEvent.
func (l *EventLog) peekEvent(position store.Position) *record.Event {
	if l.State.Contents.Len() == 0 || l.readRecord(position, record.KindEvent, &l.Buffers.Read, &l.Buffers.Record) != nil {
		return nil
	}
	return &l.Buffers.Record.Event
}

func (l *EventLog) findPartsLoad(event *record.Event) (load func()) {
	for position := range l.locateUncachedParts(event) {
		load = JoinLoads(load, l.Log.FindLoad(position))
	}
	return load
}

// locateUncachedParts yields the positions of the records that ResolveContent would read for event, which may be nil.
func (l *EventLog) locateUncachedParts(event *record.Event) func(yield func(store.Position) bool) {
	return func(yield func(store.Position) bool) {
		if event == nil || !event.FanOut.IsShared() || l.getContentCache().findWhole(event) != nil {
			return
		}
		for part := range event.SharedParts {
			if _, isCached := l.contents.lists.Find(part.Key); isCached {
				continue
			}
			if position, exists := l.State.Contents.FindPosition(part.Key); exists && !yield(position) {
				return
			}
		}
	}
}
