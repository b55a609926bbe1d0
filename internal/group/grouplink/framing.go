package grouplink

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"io"
	"math"
)

// Both directions of a connection carry frames, each after its size in two bytes. An empty one is a keepalive.
const (
	sizeFieldSize = 2
	maxFrameSize  = math.MaxUint16
)

func appendFrame(buffer, frame []byte) []byte {
	return append(binary.LittleEndian.AppendUint16(buffer, uint16(len(frame))), frame...)
}

// After the two machines have named themselves, a sender's frames start with a frameKind and the index of a shard. Unknown ones are skipped.
type frameKind uint8

const (
	kindMemberFrame  frameKind = iota
	kindDocumentPart           // further parts follow
	kindDocumentEnd
	// kindPing has the milliseconds until its sender's backoff ends, in 4 bytes. It is answered at once.
	kindPing
	// kindDeparture answers a ping in its place if the sender has left the group. An earlier release takes it for that answer.
	kindDeparture
)

// The body of a kindMemberFrame starts with the IDs of the sending and the receiving member, in 8 bytes each.
const frameHeaderSize, memberHeaderSize = 2, 16

// maxDocumentSize is the limit of Link.SendDocument, in bytes.
const maxDocumentSize = 16 << 20

func appendKindFrame(buffer []byte, kind frameKind, shardIndex int, prefix, body []byte) []byte {
	buffer = append(binary.LittleEndian.AppendUint16(buffer, uint16(frameHeaderSize+len(prefix)+len(body))), byte(kind), byte(shardIndex))
	return append(append(buffer, prefix...), body...)
}

// frameReader reads frames without copying them.
type frameReader struct{ input *bufio.Reader }

func newFrameReader(input io.Reader) frameReader {
	return frameReader{bufio.NewReaderSize(input, 2*(sizeFieldSize+maxFrameSize))}
}

// readFrame returns a slice that is valid until the next call.
func (r frameReader) readFrame() ([]byte, error) {
	field, err := r.input.Peek(sizeFieldSize)
	if err != nil {
		return nil, err
	}
	framed, err := r.input.Peek(sizeFieldSize + int(binary.LittleEndian.Uint16(field)))
	if err != nil {
		return nil, err
	}
	_, err = r.input.Discard(len(framed))
	return framed[sizeFieldSize:], err
}

// readJSON ignores unknown members, so that a later release can add some.
func (r frameReader) readJSON(value any) error {
	frame, err := r.readFrame()
	if err != nil {
		return err
	}
	return json.Unmarshal(frame, value)
}

func writeJSON(output io.Writer, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil && len(encoded) > maxFrameSize {
		err = io.ErrShortBuffer
	} else if err == nil {
		_, err = output.Write(appendFrame(nil, encoded))
	}
	return err
}
