package relay

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/replica"
)

// originFile, in the directory of a member, holds its own disk.Info.CreationID, which differs in a copy, or one of the two words.
// It is written once the member's log is current.
const originFile, declaredOrigin, copiedOrigin = "origin", "restored", "copied"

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

// listMemberPaths returns the directories of all members in a data directory.
func listMemberPaths(dataDirectory string) []string {
	paths, _ := fs.Glob(os.DirFS(dataDirectory), groupDirectory+"/*/*/*[0-9]") // the pattern is valid
	for index, path := range paths {
		paths[index] = filepath.Join(dataDirectory, path)
	}
	return paths
}

func replaceOrigins(memberPaths []string, content string) (err error) {
	for _, path := range memberPaths {
		err = errors.Join(err, atomicfile.WriteBytes(filepath.Join(path, originFile), []byte(content), 0o600))
	}
	return err
}

// markCopiedLogs takes the evidence for logs without an origin, such as an earlier release's, from the host's own log.
// It must precede the start of that, which accepts the copy.
func (r *Relay) markCopiedLogs() error {
	paths := slices.DeleteFunc(listMemberPaths(r.getDataDirectory()), func(path string) bool {
		origin, _ := readLogOrigin(path) // openMember reports an error
		return origin != originUnknown
	})
	if len(paths) == 0 {
		return nil
	}
	isCopied, err := replica.IsDataCopied(string(r.directory), r.getDataDirectory(), r.platform.OpenDirectory)
	if err != nil || !isCopied {
		return err
	}
	return replaceOrigins(paths, copiedOrigin)
}
