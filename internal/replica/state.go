package replica

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"strings"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/replica/holder"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	stateName    = "replication.state"
	stateVersion = 3
)

// savedState is the register in the keys directory.
type savedState struct {
	// keysStamp and DataStamp are the stamps of the directories that are known to be current.
	// Zero means that a recovery has yet to establish that.
	keysStamp, dataStamp host.StampID
	hasLegacyStamps      bool // see stamp.CompareID
	bootID               uint64
	// registerID is the register's own CreationID, or 0 if it is unknown. It reveals a restore by a
	// program that skips unchanged files, and therefore the stamp.
	registerID       uint64
	closedTerm       protocol.Term  // see recovery.Directories
	branchStart      store.Position // likewise
	synced           store.Position // a log that ends before it is out of date
	sealedMembership []byte         // empty before the first start
}

func (s savedState) encode() []byte {
	buffer := []byte{stateVersion}
	for _, field := range []uint64{uint64(s.keysStamp), uint64(s.dataStamp), s.bootID, s.registerID, uint64(s.closedTerm), uint64(s.branchStart)} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return append(protocol.AppendPosition(buffer, s.synced), s.sealedMembership...)
}

// decodeSavedState also accepts version 2, which has no BranchStart, and version 1, which has neither
// registerID nor ClosedTerm.
func decodeSavedState(encoded []byte) (savedState, error) {
	reader := wire.NewReader(encoded)
	version := reader.Uint8()
	if version < 1 || version > stateVersion {
		return savedState{}, fmt.Errorf("%w %d", store.ErrVersion, version)
	}
	state := savedState{keysStamp: host.StampID(reader.Uint64()), dataStamp: host.StampID(reader.Uint64()), bootID: reader.Uint64(), hasLegacyStamps: version < 3}
	if version > 1 {
		state.registerID, state.closedTerm = reader.Uint64(), protocol.Term(reader.Uint64())
	}
	if version > 2 {
		state.branchStart = store.Position(reader.Uint64())
	}
	state.synced, state.sealedMembership = protocol.ReadPosition(&reader), reader.Rest()
	return state, reader.Err()
}

// ImpliesPeer reports whether a file in the keys or data directory is one that only a relay that has had a peer creates.
func ImpliesPeer(fileName string) bool {
	return fileName == commit.MarkFileName || strings.HasPrefix(fileName, sealedlog.OwnLogName+".") || strings.HasPrefix(fileName, holder.LogNamePrefix)
}

// InitializeKeysDirectory records that the keys at path are new, so that the first start need not
// wait to learn whether replicas exist. It must not be called for a key that has been in use.
func InitializeKeysDirectory(path string, openDirectory disk.Opener) error {
	return runOnDirectory(path, openDirectory, InitializeKeys)
}

// runOnDirectory starts an operation on a directory that no relay is using, and waits for its result.
func runOnDirectory(path string, openDirectory disk.Opener, start func(disk.Directory, disk.Completion)) error {
	completions := make(chan func(clock.Instant))
	directory, release, err := openDirectory(path, func(completion func(clock.Instant)) { completions <- completion })
	if err != nil {
		return err
	}
	defer release()
	isDone := false
	start(directory, func(_ clock.Instant, result error) { isDone, err = true, result })
	for !isDone {
		(<-completions)(1)
	}
	return err
}

// InitializeKeys is InitializeKeysDirectory for any disk.Directory.
func InitializeKeys(directory disk.Directory, done disk.Completion) {
	directory.Create(host.StampName, 0, func(now clock.Instant, file disk.File, err error) {
		if err != nil {
			done(now, err)
			return
		}
		state := savedState{keysStamp: host.NewStampID(file.Info()), bootID: directory.BootID()}
		file.Close()
		register, existing, err := store.OpenRegister(directory, stateName)
		if existing != nil {
			register.Close()
			err = fmt.Errorf("initialize %s: %w", stateName, fs.ErrExist)
		}
		if err != nil {
			done(now, err)
			return
		}
		writeInitialState(register, state, done)
	})
}

// writeInitialState writes twice, because the first write determines registerID. It closes register.
func writeInitialState(register *store.Register, state savedState, done disk.Completion) {
	state.registerID = register.CreationID()
	register.Write(state.encode(), func(now clock.Instant, err error) {
		if err == nil && state.registerID != register.CreationID() {
			writeInitialState(register, state, done)
			return
		}
		register.Close()
		done(now, err)
	})
}
