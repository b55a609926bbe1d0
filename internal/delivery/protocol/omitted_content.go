package protocol

import (
	"errors"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// The first attempts of a message to the recipients of one home leave together, over one ordered link. So only the first
// of them carries the content, and the home keeps that for the others. Each is still sealed, ordered and answered by itself.

// ErrContentMissing is the result of ContentCache.CompleteMessage for an omitted content that it does not have.
var ErrContentMissing = errors.New("the attempt omits a content that this relay does not have")

// contentGenerationBytes is the size of each generation of a ContentCache, including contentEntryBytes for each content.
const (
	contentGenerationBytes = 512 << 10
	contentEntryBytes      = 64
)

// ContentCache holds the latest contents with several recipients. The zero value is ready for use.
type ContentCache struct{ current, previous contentGeneration }

type contentGeneration struct {
	contents map[contentName][]byte
	storage  []byte
}

// contentName includes the authenticated sender, so that no account can read or replace another's content.
type contentName struct {
	sender identity.AccountID
	id     message.ID
}

// CompleteMessage takes a decoded attempt of sender. It keeps the content if other attempts may omit it, and restores an
// omitted one, which is then valid until the next call.
func (c *ContentCache) CompleteMessage(sender identity.AccountID, m *Message) error {
	if !m.FanOut.IsShared() {
		return nil
	}
	name := contentName{sender, m.GetMessageID()}
	if !m.OmitsContent {
		c.addContent(name, m.Content)
		return nil
	}
	if m.Content = c.current.contents[name]; m.Content == nil {
		m.Content = c.previous.contents[name]
	}
	if m.Content == nil {
		return ErrContentMissing
	}
	m.OmitsContent = false
	return m.checkContent()
}

func (c *ContentCache) addContent(name contentName, content []byte) {
	added := &c.current
	if len(added.storage)+len(added.contents)*contentEntryBytes >= contentGenerationBytes {
		c.current, c.previous = c.previous, c.current
		clear(added.contents)
		added.storage = added.storage[:0]
	}
	if added.contents == nil {
		added.contents = map[contentName][]byte{}
	}
	added.storage = append(added.storage, content...)
	added.contents[name] = added.storage[len(added.storage)-len(content):]
}
