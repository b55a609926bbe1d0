package cache

import "os"

// writebackSize is the most data of a pacedFile that the device has queued at any time.
const writebackSize = 1 << 20

// pacedFile writes its data back to the device as it grows. One sync of a whole snapshot would fill
// the device's queue, and the syncs of the relay's log would wait behind it (journal/epoch-change-cost.md).
type pacedFile struct {
	file      *os.File
	dirtySize int
}

func (f *pacedFile) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		var written int
		written, err = f.file.Write(data[total:][:min(len(data)-total, writebackSize-f.dirtySize)])
		total, f.dirtySize = total+written, f.dirtySize+written
		if err == nil && f.dirtySize == writebackSize {
			f.dirtySize, err = 0, startWriteback(f.file)
		}
	}
	return total, err
}

func (f *pacedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.file.ReadAt(buffer, offset)
}
