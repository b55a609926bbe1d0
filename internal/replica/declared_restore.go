package replica

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/replica/holder"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/store"
)

// DeclareRestore records that the directories of a stopped log were rolled back in a way that leaves no trace, as by
// a disk image. The next start treats both as old copies, for its own log and for those that it holds. It can be repeated.
func DeclareRestore(keysPath, dataPath string, openDirectory disk.Opener) error {
	if err := runOnDirectory(keysPath, openDirectory, invalidateKeys); err != nil {
		return err
	}
	if err := os.Remove(filepath.Join(dataPath, host.StampName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return atomicfile.SyncDirectory(dataPath)
}

// IsDataCopied reports whether the data directory of a stopped log is known to be a copy of the one that it last used.
func IsDataCopied(keysPath, dataPath string, openDirectory disk.Opener) (isCopied bool, err error) {
	var state savedState
	err = runOnDirectory(keysPath, openDirectory, func(keys disk.Directory, done disk.Completion) {
		register, encoded, err := store.OpenRegister(keys, stateName)
		if err == nil {
			if register.Close(); encoded != nil {
				state, err = decodeSavedState(encoded)
			}
		}
		done(0, err)
	})
	if err != nil || state.dataStamp == 0 {
		return false, err
	}
	err = runOnDirectory(dataPath, openDirectory, func(data disk.Directory, done disk.Completion) {
		stamp, err := host.OpenStamp(data)
		isCopied = stamp.CompareID(state.dataStamp, state.hasLegacyStamps) == host.StampReplaced
		done(0, err)
	})
	return isCopied, err
}

// invalidateKeys removes from the keys directory all that would vouch for it: its stamp, a clean shutdown and the version marks.
func invalidateKeys(keys disk.Directory, done disk.Completion) {
	register, encoded, err := store.OpenRegister(keys, stateName)
	if err != nil {
		done(0, err)
		return
	}
	finish := func(now clock.Instant, err error) {
		register.Close()
		if err = errors.Join(err, holder.DeleteVersionMarks(keys)); err != nil {
			done(now, err)
			return
		}
		keys.AwaitRemovals(now, done)
	}
	state, err := decodeSavedState(encoded)
	switch {
	case encoded == nil:
		finish(0, nil)
	case err != nil:
		finish(0, err)
	default:
		state.keysStamp, state.closedTerm = 0, 0
		register.Write(state.encode(), finish)
	}
}
