package history

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"strings"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
)

// A body starts with a label, the hexadecimal index of its trace row, and continues with filler
// text that depends on that index. A body too short for the label has it in the content type.
const (
	labelSize         = 8
	contentTypePrefix = "text/plain; row="
	fillerSize        = 1 << 16
)

var filler = generateFiller()

func generateFiller() []byte {
	const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789 ."
	random := rand.NewPCG(1, 1)
	text := make([]byte, fillerSize)
	for index := range text {
		text[index] = alphabet[random.Uint64()%uint64(len(alphabet))]
	}
	return text
}

// BuildContent returns the content of trace row number row. Its body reuses buffer.
func BuildContent(buffer []byte, row uint32, bodySize int) message.Content {
	var encoded [labelSize / 2]byte
	binary.BigEndian.PutUint32(encoded[:], row)
	content := message.Content{Body: hex.AppendEncode(buffer[:0], encoded[:])}
	if bodySize < labelSize {
		content.ContentType = contentTypePrefix + string(content.Body)
		content.Body = content.Body[:0]
	}
	const multiplier = 2654435761 // odd, so consecutive rows get distinct offsets
	for offset := int(row * multiplier % fillerSize); len(content.Body) < bodySize; offset = 0 {
		content.Body = append(content.Body, filler[offset:min(fillerSize, offset+bodySize-len(content.Body))]...)
	}
	return content
}

// BuildMessageContent is BuildContent for the message that starts at index in the trace of load. A list has a thread.
func BuildMessageContent(buffer []byte, load *workload.Workload, index int) message.Content {
	content := BuildContent(buffer, load.GetRow(index), int(load.Trace[index].BodySize))
	if _, end := load.FindMessageRows(index); end > index+1 {
		content.Thread = "chat/" + load.Handles[load.Trace[index].Sender]
	}
	return content
}

// parseRow returns the trace row that content claims to belong to.
func parseRow(content *message.Content) (uint32, bool) {
	label := content.Body
	if suffix, found := strings.CutPrefix(content.ContentType, contentTypePrefix); found {
		label = []byte(suffix)
	}
	var encoded [labelSize / 2]byte
	if len(label) < labelSize {
		return 0, false
	}
	_, err := hex.Decode(encoded[:], label[:labelSize])
	return binary.BigEndian.Uint32(encoded[:]), err == nil
}

func isSameContent(a, b *message.Content) bool {
	return bytes.Equal(a.Body, b.Body) && a.ContentType == b.ContentType && a.ReplyTo == b.ReplyTo && a.Thread == b.Thread
}
