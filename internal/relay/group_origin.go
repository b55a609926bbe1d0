package relay

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
)

// originFile, in the directory of a member, holds its own disk.Info.CreationID, which differs in a copy, or declaredOrigin.
// It is written once the member's log is current.
const originFile, declaredOrigin = "origin", "restored"

// logOrigin is what that file shows.
type logOrigin uint8

const (
	originUnknown logOrigin = iota
	originOriginal
	originCopied
	originDeclared // by "declare-restore"
)

func formatCreationID(file *os.File) (string, error) {
	info, err := disk.ReadInfo(file)
	return fmt.Sprintf("%016x", info.CreationID), err
}

func readLogOrigin(memberPath string) (logOrigin, error) {
	file, err := os.Open(filepath.Join(memberPath, originFile))
	if errors.Is(err, fs.ErrNotExist) {
		return originUnknown, nil
	} else if err != nil {
		return originUnknown, err
	}
	defer file.Close()
	saved, readError := io.ReadAll(file)
	actual, err := formatCreationID(file)
	switch err = cmp.Or(readError, err); string(saved) {
	case "": // its first write was interrupted
		return originUnknown, err
	case actual:
		return originOriginal, err
	case declaredOrigin:
		return originDeclared, err
	}
	return originCopied, err
}

func writeLogOrigin(memberPath string) error {
	file, err := os.OpenFile(filepath.Join(memberPath, originFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	id, err := formatCreationID(file)
	if err == nil {
		_, err = file.WriteString(id)
	}
	return cmp.Or(err, file.Sync())
}

// saveOrigin returns once the log is current and recorded as the original, or the member has ended. It outlasts a full disk.
func (g *groupMember) saveOrigin() {
	for isSaved := false; !isSaved && clock.SleepUntilTick(g.lifetime, termCheckInterval); {
		isSaved = !g.GetStatus().IsRestored && writeLogOrigin(g.path) == nil
	}
}

// declareGroupRestore marks the logs of all members in a data directory as restored.
func declareGroupRestore(dataDirectory string) error {
	paths, err := fs.Glob(os.DirFS(dataDirectory), groupDirectory+"/*/*/*[0-9]")
	for _, path := range paths {
		err = errors.Join(err, atomicfile.WriteBytes(filepath.Join(dataDirectory, path, originFile), []byte(declaredOrigin), 0o600))
	}
	return err
}
