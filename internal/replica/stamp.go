package replica

import (
	"errors"
	"io/fs"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
)

// StampName is the file that identifies a directory. Every directory that has been in use has one.
const StampName = "replication.stamp"

// stampID has half of the stamp's disk.Info.CreationID, and below that half of its ChangeID.
// Zero matches no stamp.
type stampID uint64

func newStampID(info disk.Info) stampID { return stampID(info.CreationID<<32 | info.ChangeID<<32>>32) }

// stampMatch is how a directory relates to the one in which a stampID was saved.
type stampMatch uint8

const (
	stampUnchanged stampMatch = iota
	// stampTouched is the same file with another change time. That follows chown or chmod, and also a
	// restore in place. Like a reboot, it is no evidence of a rollback but does not exclude one.
	stampTouched
	stampReplaced // the directory is a copy, which may be out of date although its contents are valid
)

// stamp is an empty file that is never modified.
type stamp struct {
	directory disk.Directory
	id        stampID       // zero until the file exists
	changeID  uint64        // which earlier formats store instead of id
	createAt  clock.Instant // Never unless the file has yet to be created
}

func openStamp(directory disk.Directory) (stamp, error) {
	file, err := directory.Open(StampName)
	if errors.Is(err, fs.ErrNotExist) {
		return stamp{directory: directory}, nil
	} else if err != nil {
		return stamp{}, err
	}
	defer file.Close()
	return stamp{directory, newStampID(file.Info()), file.Info().ChangeID, clock.Never}, nil
}

// compareID compares the stamp with saved, which is a bare ChangeID if isLegacy. That cannot show a
// replacement, so only the identities of the directory's other files do.
func (s *stamp) compareID(saved stampID, isLegacy bool) stampMatch {
	switch {
	case saved == 0 || s.id == 0:
		return stampReplaced
	case saved == s.id, isLegacy && uint64(saved) == s.changeID:
		return stampUnchanged
	case saved>>32 == s.id>>32, isLegacy:
		return stampTouched
	}
	return stampReplaced
}

// create creates the file if that is due. A full disk postpones it, and does not call done.
func (s *stamp) create(now clock.Instant, done func(err error)) {
	if now < s.createAt {
		return
	}
	s.createAt = clock.Never
	s.directory.Create(StampName, 0, func(now clock.Instant, file disk.File, err error) {
		if errors.Is(err, disk.ErrFull) {
			s.createAt = now.Add(fullRetryInterval)
			return
		}
		if err == nil {
			s.id = newStampID(file.Info())
			file.Close()
		}
		done(err)
	})
}
