package grouplink

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

type testDocument []byte

func (d testDocument) MarshalBinary() ([]byte, error) { return d, nil }

// The lane carries 2 MB/s. The log takes half of that, and the documents of four shards alone would take all of it.
func TestLogDataDoesNotWaitBehindBackgroundDocuments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const laneBytesPerSecond, documentSize, shardCount, appendInterval = 2 << 20, 4 << 20, 4, 10 * time.Millisecond
		link, start := newLink(t.Context(), nil), time.Now()
		input, output := io.Pipe()
		defer input.Close()
		go func() { _ = link.queues[LaneBulk].writeFrames(t.Context(), output) }()
		go link.writeBackgroundDocuments()
		go func() {
			for index := 0; time.Since(start) < time.Minute; index++ {
				if index%800 == 0 {
					for shardIndex := range shardCount {
						link.SendInBackground(shardIndex, testDocument(bytes.Repeat([]byte{byte(index / 800)}, documentSize)))
					}
				}
				link.queueFrames(LaneBulk, kindMemberFrame, 0, nil, make([]byte, laneBytesPerSecond/200))
				time.Sleep(appendInterval)
			}
		}()
		var document []byte
		var versions [shardCount]byte
		var longestWait time.Duration
		reader, appendCount := newFrameReader(input), 0
		for versions != [shardCount]byte{7, 7, 7, 7} || appendCount < int(time.Minute/appendInterval) {
			frame, err := reader.readFrame()
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second * time.Duration(len(frame)) / laneBytesPerSecond)
			switch kind, body := frameKind(frame[0]), frame[frameHeaderSize:]; kind {
			case kindMemberFrame:
				longestWait = max(longestWait, time.Since(start)-time.Duration(appendCount)*appendInterval)
				appendCount++
			case kindDocumentPart:
				document = append(document, body...)
			case kindDocumentEnd:
				if document = append(document, body...); bytes.Count(document, document[:1]) != documentSize {
					t.Fatalf("a document of %d bytes is incomplete or mixed with another", len(document))
				}
				versions[frame[1]], document = document[0], nil
			}
		}
		if longestWait > 500*time.Millisecond || time.Since(start) > 80*time.Second {
			t.Errorf("an append waited %v and the last document came after %v, expected at most 500ms and 80s", longestWait, time.Since(start))
		}
		if time.Sleep(time.Second); link.IsSendingInBackground(0) {
			t.Error("IsSendingInBackground is true after the last document")
		}
	})
}
