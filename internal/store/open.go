package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
)

// Health is the state in which Open found a log.
type Health uint8

const (
	// Intact means that the log has every record that was synced to these files.
	Intact Health = iota
	// Missing means that there is no valid manifest. The log is empty.
	Missing
	// Copied means that the records are valid, but in a copy of a file, which may be an old one.
	Copied
	// Damaged means that synced data is unreadable. The log ends at the first damaged record.
	Damaged
)

// Open opens the log called name, and verifies and visits each record in order, except those that options.Summarizer replaces.
// It writes nothing until the first mutation, which also discards a torn or damaged tail.
func Open(name string, options Options, visit func(position Position, record []byte)) (*Log, error) {
	register, encoded, err := OpenRegister(options.Directory, name+manifestSuffix)
	if err != nil {
		return nil, err
	}
	l := &Log{options: options, name: name, health: Missing, retryAt: clock.Never, scrubber: scrubber{dueAt: clock.Never}}
	l.manifest = manifestState{register: register, truncation: noTruncation, savedTruncation: noTruncation, isDirty: register.isDegraded}
	l.writer = writer{lastBlock: disk.NewBuffer(disk.BlockSize), complete: l.completeWrite, syncAt: clock.Never, shrinkAt: clock.Never}
	l.allocator.segmentSize = options.MinSegmentBytes
	var encodedSummary []byte
	if options.Summarizer != nil {
		l.summary.register, encodedSummary, err = OpenRegister(options.Directory, name+summarySuffix)
	}
	if err == nil && encoded != nil {
		err = l.load(encoded, encodedSummary, visit)
	}
	if err == nil {
		err = l.removeUnlistedSegments()
	}
	if err != nil {
		l.Close()
		return nil, fmt.Errorf("open %s: %w", name, err)
	}
	l.isActive, l.hasWork, l.allocator.freeBytes = false, false, l.measureFreeBytes()
	return l, nil
}

// ListLogs returns the names of the logs that have a manifest file in directory.
func ListLogs(directory disk.Directory) ([]string, error) {
	fileNames, err := directory.List()
	var names []string
	for _, fileName := range fileNames {
		if name, _, isManifest := strings.Cut(fileName, manifestSuffix+"."); isManifest {
			names = append(names, name)
		}
	}
	return slices.Compact(names), err
}

// IsIdle reports whether no disk operation is in progress.
func (l *Log) IsIdle() bool { return !l.writer.isBusy && !l.manifest.isBusy && !l.summary.isSaving }

// Delete closes a log that IsIdle and removes its files.
func (l *Log) Delete() error {
	defer l.Close()
	return l.removeFiles(func(string) bool { return true })
}

func (l *Log) removeUnlistedSegments() error {
	isListed := make(map[string]bool, len(l.segments))
	for _, segment := range slices.Concat(l.segments, l.manifest.discarded) {
		isListed[l.formatSegmentName(segment.number)] = true
	}
	return l.removeFiles(func(name string) bool { return strings.HasSuffix(name, segmentSuffix) && !isListed[name] })
}

func (l *Log) removeFiles(shouldRemove func(name string) bool) error {
	names, err := l.options.Directory.List()
	for _, name := range names {
		if strings.HasPrefix(name, l.name+".") && shouldRemove(name) {
			err = errors.Join(err, l.options.Directory.Remove(name))
		}
	}
	return err
}

func (l *Log) load(encoded, encodedSummary []byte, visit func(Position, []byte)) error {
	saved, err := decodeManifest(encoded)
	if err != nil {
		return err
	}
	l.health, l.start, l.segments, l.allocator.nextNumber = Intact, saved.start, saved.segments, saved.nextNumber
	l.manifest.metadata, l.manifest.truncation, l.manifest.savedTruncation = saved.metadata, saved.truncation, saved.truncation
	l.manifest.savedStart = saved.start
	if err := l.openSegments(); err != nil {
		return err
	}

	// While the log is scanned, it extends over all of its segments and has no tail in memory.
	l.end = max(l.start, min(saved.truncation, l.getAllocatedEnd()))
	l.tail.start = noTruncation
	end := l.restoreSummary(encodedSummary)
	if end > l.start {
		l.scrubber = scrubber{next: l.start, end: end}
	}
	for record, isValid := l.readEntry(end); isValid; record, isValid = l.readEntry(end) {
		visit(end, record)
		end = end.Next(record)
	}
	remainder := l.scanRemainder(end)
	isDiscarded := end == saved.truncation || saved.truncation == noTruncation && remainder.dirtyEnd == end
	if remainder.isUnreadable || !isDiscarded && (remainder.hasLaterWrite || !l.isTornEntry(end)) {
		l.health = Damaged
	}
	if remainder.isUnreadable && end == l.start {
		l.Reset(end)
		return nil
	}
	l.synced = end
	l.writer.resetPositions(end)
	l.writer.dirtyEnd = remainder.dirtyEnd
	return l.Truncate(end)
}

func (l *Log) openSegments() error {
	for _, segment := range l.segments {
		file, err := l.options.Directory.Open(l.formatSegmentName(segment.number))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		segment.file = file
		if creationID := file.Info().CreationID; creationID != segment.creationID {
			segment.creationID, l.health, l.manifest.isDirty = creationID, Copied, true
		}
	}
	return nil
}

// remainder describes the allocated bytes after the last valid entry.
type remainder struct {
	dirtyEnd      Position // after the last byte that is not known to be zero
	isUnreadable  bool
	hasLaterWrite bool // an entry proves that the first invalid one had been synced
}

func (l *Log) scanRemainder(from Position) remainder {
	result, end := remainder{dirtyEnd: from}, l.getAllocatedEnd()
	buffer := make([]byte, windowSize)
	for position := from; position < end; position += windowSize {
		chunk := buffer[:min(windowSize, end-position)]
		if l.readSegments(chunk, position) < len(chunk) {
			return remainder{dirtyEnd: end, isUnreadable: true}
		}
		chunk = disk.TrimZeros(chunk)
		if len(chunk) > 0 {
			result.dirtyEnd = position + Position(len(chunk))
			result.hasLaterWrite = result.hasLaterWrite || l.containsEntryAfterSync(chunk, position)
		}
	}
	return result
}

func (l *Log) containsEntryAfterSync(chunk []byte, start Position) bool {
	for offset := 0; ; offset++ {
		distance := bytes.IndexByte(chunk[offset:], kindAfterSync)
		if distance < 0 {
			return false
		}
		offset += distance
		if _, isValid := l.readEntry(start + Position(offset)); isValid {
			return true
		}
	}
}

// isTornEntry reports whether an interrupted write explains the invalid entry at position:
// its part of some sector is still all zeros.
func (l *Log) isTornEntry(position Position) bool {
	size := max(headerSize, getEntrySize(l.loadBytes(position, headerSize), position))
	entry := make([]byte, size)
	l.readSegments(entry, position) // bytes beyond the last segment were never written, and stay zero
	for len(entry) > 0 {
		partSize := min(len(entry), int(disk.SectorSize-position%disk.SectorSize))
		if len(disk.TrimZeros(entry[:partSize])) == 0 {
			return true
		}
		entry, position = entry[partSize:], position+Position(partSize)
	}
	return false
}
