package host

import (
	"errors"
	"io/fs"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

// StampName is the file that identifies a directory. Every directory that has been in use has one.
const StampName = "replication.stamp"

// StampID has half of the stamp's disk.Info.CreationID, and below that half of its ChangeID.
// Zero matches no stamp.
type StampID uint64

// NewStampID returns the identity of the stamp file that info describes.
func NewStampID(info disk.Info) StampID { return StampID(info.CreationID<<32 | info.ChangeID<<32>>32) }

// StampMatch is how a directory relates to the one in which a StampID was saved.
type StampMatch uint8

// The results of Stamp.CompareID.
const (
	StampUnchanged StampMatch = iota
	// StampTouched is the same file with another change time. That follows chown or chmod, and also a
	// restore in place. Like a reboot, it is no evidence of a rollback but does not exclude one.
	StampTouched
	StampReplaced // the directory is a copy, which may be out of date although its contents are valid
)

// Stamp is an empty file that is never modified.
type Stamp struct {
	directory disk.Directory
	ID        StampID       // zero until the file exists
	changeID  uint64        // which earlier formats store instead of id
	CreateAt  clock.Instant // Never unless the file has yet to be created
}

// OpenStamp returns a stamp that has yet to be created if directory has none.
func OpenStamp(directory disk.Directory) (Stamp, error) {
	file, err := directory.Open(StampName)
	if errors.Is(err, fs.ErrNotExist) {
		return Stamp{directory: directory}, nil
	} else if err != nil {
		return Stamp{}, err
	}
	defer file.Close()
	return Stamp{directory, NewStampID(file.Info()), file.Info().ChangeID, clock.Never}, nil
}

// CompareID compares the stamp with saved, which is a bare ChangeID if isLegacy. That cannot show a
// replacement, so only the identities of the directory's other files do.
func (s *Stamp) CompareID(saved StampID, isLegacy bool) StampMatch {
	switch {
	case saved == 0 || s.ID == 0:
		return StampReplaced
	case saved == s.ID, isLegacy && uint64(saved) == s.changeID:
		return StampUnchanged
	case saved>>32 == s.ID>>32, isLegacy:
		return StampTouched
	}
	return StampReplaced
}

// Create creates the file if that is due. A full disk postpones it, and does not call done.
func (s *Stamp) Create(now clock.Instant, done func(err error)) {
	if now < s.CreateAt {
		return
	}
	s.CreateAt = clock.Never
	s.directory.Create(StampName, 0, func(now clock.Instant, file disk.File, err error) {
		if errors.Is(err, disk.ErrFull) {
			s.CreateAt = now.Add(protocol.RetryInterval)
			return
		}
		if err == nil {
			s.ID = NewStampID(file.Info())
			file.Close()
		}
		done(err)
	})
}
