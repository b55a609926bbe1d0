package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	registerVersion = 1
	maxRegisterSize = 16 << 20
)

// ErrVersion reports a file that is intact, but in a format that this software does not know.
var ErrVersion = errors.New("unsupported format version")

// Register is a small durable value that is replaced atomically. It is kept in two files, which
// are overwritten in place one after the other. Unlike a rename, that works on a full disk, and
// damage to either file loses nothing.
type Register struct {
	directory disk.Directory
	names     [2]string
	files     [2]disk.File
	// firstIndex selects the copy to overwrite first, which is never the only valid one.
	firstIndex int
	// isDegraded is true if the copies differed when they were opened.
	isDegraded bool
}

// OpenRegister opens the register called name. The value is nil if neither copy is valid.
func OpenRegister(directory disk.Directory, name string) (register *Register, value []byte, err error) {
	r := &Register{directory: directory, names: [2]string{name + ".a", name + ".b"}}
	var values [2][]byte
	for index := range values {
		if values[index], err = r.readCopy(index); err != nil {
			r.Close()
			return nil, nil, fmt.Errorf("read %s: %w", r.names[index], err)
		}
	}
	r.isDegraded = !bytes.Equal(values[0], values[1])
	if values[0] == nil {
		return r, values[1], nil
	}
	r.firstIndex = 1
	return r, values[0], nil
}

func (r *Register) readCopy(index int) ([]byte, error) {
	file, err := r.directory.Open(r.names[index])
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	r.files[index] = file
	content := make([]byte, min(file.Info().Size, maxRegisterSize))
	size, _ := file.ReadAt(content, 0) // an unreadable copy fails its checksum
	return decodeRegister(content[:size])
}

// Write replaces the value, which must not be empty. At most one Write may be in progress.
// After a crash or an error the register holds either the old value or the new one.
func (r *Register) Write(value []byte, done disk.Completion) {
	content := encodeRegister(value)
	r.writeCopy(r.firstIndex, content, func(now clock.Instant, err error) {
		if err != nil {
			done(now, err)
			return
		}
		r.firstIndex = 1 - r.firstIndex
		r.writeCopy(r.firstIndex, content, done)
	})
}

func (r *Register) writeCopy(index int, content []byte, done disk.Completion) {
	if r.files[index] != nil {
		r.files[index].Write([][]byte{content}, 0, done)
		return
	}
	r.directory.Create(r.names[index], int64(len(content)), func(now clock.Instant, file disk.File, err error) {
		if err != nil {
			done(now, err)
			return
		}
		r.files[index] = file
		file.Write([][]byte{content}, 0, done)
	})
}

// CreationID combines the disk.Info.CreationID of both files. It is 0 until both exist.
func (r *Register) CreationID() uint64 {
	if r.files[0] == nil || r.files[1] == nil {
		return 0
	}
	return r.files[0].Info().CreationID ^ r.files[1].Info().CreationID
}

// Delete removes both files. The next Write creates them again.
func (r *Register) Delete() error {
	r.Close()
	r.files = [2]disk.File{}
	for _, name := range r.names {
		if err := r.directory.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Close closes the register's files.
func (r *Register) Close() {
	for _, file := range r.files {
		if file != nil {
			file.Close()
		}
	}
}

func encodeRegister(value []byte) []byte {
	encoded := wire.AppendBytes([]byte{registerVersion}, value)
	encoded = binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable))
	content := disk.NewBuffer(disk.AlignUp(len(encoded)))
	copy(content, encoded)
	return content
}

// decodeRegister returns nil for content that is torn or damaged.
func decodeRegister(content []byte) ([]byte, error) {
	reader := wire.NewReader(content)
	version, value := reader.Uint8(), reader.Bytes()
	checksum := crc32.Checksum(content[:len(content)-reader.Len()], checksumTable)
	if reader.Len() < crc32.Size || reader.Uint32() != checksum {
		return nil, nil
	}
	if version != registerVersion {
		return nil, fmt.Errorf("%w %d", ErrVersion, version)
	}
	return value, nil
}
