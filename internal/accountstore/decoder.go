package accountstore

import (
	"fmt"
	"iter"
	"sync"
)

// framesPerChunk take about 3 ms to decode, most of it to expand their keys.
const framesPerChunk = 4096

// recordDecoder decodes the frames of a file on all processors, while the caller reads and indexes later ones.
// The zero value is ready for use.
type recordDecoder struct {
	chunks  []*frameChunk
	workers sync.WaitGroup
}

type frameChunk struct {
	frames   []frame
	payloads []byte // of frames
	records  []Record
	err      error
}

// addFrame copies the payload of scanned.
func (d *recordDecoder) addFrame(scanned frame) {
	if len(d.chunks) == 0 {
		d.chunks = append(d.chunks, new(frameChunk))
	}
	chunk := d.chunks[len(d.chunks)-1]
	chunk.payloads = append(chunk.payloads, scanned.payload...)
	scanned.payload = chunk.payloads[len(chunk.payloads)-len(scanned.payload):]
	if chunk.frames = append(chunk.frames, scanned); len(chunk.frames) == framesPerChunk {
		d.chunks = append(d.chunks, &frameChunk{frames: make([]frame, 0, framesPerChunk), payloads: make([]byte, 0, len(chunk.payloads)*9/8)})
		d.workers.Go(chunk.decodeRecords)
	}
}

func (c *frameChunk) decodeRecords() {
	c.records = make([]Record, len(c.frames))
	for index, scanned := range c.frames {
		c.records[index].ID = scanned.id
		if scanned.state != frameLive {
			continue
		}
		if c.records[index], c.err = decodePayload(scanned.id, scanned.payload); c.err != nil {
			c.err = fmt.Errorf("the record of account %s at offset %d: %w", scanned.id, scanned.offset, c.err)
			break
		}
	}
	c.frames, c.payloads = nil, nil
}

// finishDecoding returns each frame's number and record, which has no keys unless the frame is live, or the first error.
func (d *recordDecoder) finishDecoding() (iter.Seq2[int, *Record], error) {
	if len(d.chunks) > 0 {
		d.chunks[len(d.chunks)-1].decodeRecords()
	}
	d.workers.Wait()
	for _, chunk := range d.chunks {
		if chunk.err != nil {
			return nil, chunk.err
		}
	}
	return d.listRecords, nil
}

func (d *recordDecoder) listRecords(yield func(int, *Record) bool) {
	for chunkIndex, chunk := range d.chunks {
		for index := range chunk.records {
			if !yield(chunkIndex*framesPerChunk+index, &chunk.records[index]) {
				return
			}
		}
	}
}
