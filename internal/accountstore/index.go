package accountstore

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"io"

	"mosaiccommons.example/hypermesh/internal/identity"
)

const noFrame = -1

// index locates the frames of the file. It holds no pointer, and takes about 60 bytes an account.
type index struct {
	frames []location                   // in file order
	latest map[identity.AccountID]int32 // index in frames, for each account that exists
	end    int64                        // of the last frame
}

type location struct {
	offset     int64
	handleHash uint32 // 0 unless this is the latest frame of an account that exists
	previous   int32  // the same account's preceding frame, or noFrame
}

var handleSeed = maphash.MakeSeed()

func hashHandle(handle string) uint32 { return uint32(maphash.String(handleSeed, handle)) | 1 }

// addFrame indexes a frame of id. handleHash is 0 if the frame deletes the account.
func (x *index) addFrame(id identity.AccountID, offset int64, handleHash uint32) {
	previous, found := x.latest[id]
	if found {
		x.frames[previous].handleHash = 0
	} else {
		previous = noFrame
	}
	if handleHash == 0 {
		delete(x.latest, id)
	} else {
		x.latest[id] = int32(len(x.frames))
	}
	x.frames = append(x.frames, location{offset, handleHash, previous})
}

// getExtent returns where a frame starts and ends.
func (x *index) getExtent(number int32) (start, end int64) {
	if int(number)+1 == len(x.frames) {
		return x.frames[number].offset, x.end
	}
	return x.frames[number].offset, x.frames[number+1].offset
}

// contents is the result of reading a whole file.
type contents struct {
	index
	records []Record // of the accounts that exist, in the order of their latest changes
	// unerased lists the deletions whose accounts still have a payload, because a crash interrupted them.
	unerased []int32
}

// readContents reads a file of about size bytes.
func readContents(input io.Reader, size int64) (read contents, err error) {
	const typicalFrameSize, maxPreallocatedCount = 140, 1 << 21
	count := min(size/typicalFrameSize, maxPreallocatedCount)
	read.frames, read.latest = make([]location, 0, count), make(map[identity.AccountID]int32, count)
	var decoder recordDecoder
	read.end, err = scanFrames(input, func(scanned frame) error {
		var handleHash uint32
		switch scanned.state {
		case frameLive:
			handleHash = hashHandle(string(readHandle(scanned.payload)))
		case frameDamaged: // harmless if a later frame replaces it
			handleHash = hashHandle("")
		default:
			if _, exists := read.latest[scanned.id]; exists {
				read.unerased = append(read.unerased, int32(len(read.frames)))
			}
		}
		read.addFrame(scanned.id, scanned.offset, handleHash)
		decoder.addFrame(scanned)
		return nil
	})
	byFrame, decodeError := decoder.finishDecoding()
	if err = cmp.Or(decodeError, err); err != nil {
		return read, err
	}
	read.records = make([]Record, 0, len(read.latest))
	for number, record := range byFrame {
		switch located := read.frames[number]; {
		case located.handleHash == 0:
		case len(record.Keys) == 0:
			return read, fmt.Errorf("the record of account %s at offset %d is damaged; restore the keys directory from a backup", record.ID, located.offset)
		default:
			read.records = append(read.records, *record)
		}
	}
	return read, nil
}
