// Package backup archives the keys directory of a relay, which may be running.
//
// It needs no lock, because every file there is written to survive a crash at any moment, and a relay treats a restored directory as
// one of unknown age. So any state that a reader can see of a single file is valid. What tar gets wrong is that it
// fails when a file changes or vanishes, and stops reading at the size that it saw first.
package backup

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/config"
)

// maxReadCount bounds the attempts to read a file twice with the same result.
const maxReadCount = 8

// Summary describes an archive.
type Summary struct {
	Path string `json:"path"`
	// Directory is the archive's one top-level entry, which has the name of the keys directory.
	Directory string `json:"directory"`
	FileCount int    `json:"files"`
}

// WriteFile durably replaces outputPath by a gzip-compressed tar archive of directory, which only its owner can read.
func WriteFile(directory config.Directory, outputPath string) (Summary, error) {
	a, err := newArchiver(directory)
	if err != nil {
		return Summary{}, err
	}
	if err := a.checkOutput(outputPath); err != nil {
		return Summary{}, err
	}
	err = atomicfile.Write(outputPath, 0o600, func(file *os.File) error { return a.writeArchive(file) })
	return Summary{outputPath, a.name, a.fileCount}, err
}

type archiver struct {
	root      string // without symbolic links
	name      string
	excluded  []fs.FileInfo // the data and cache directories, which a setting can put inside root
	output    *tar.Writer
	fileCount int
}

func newArchiver(directory config.Directory) (*archiver, error) {
	settings, err := directory.ReadSettings()
	if err != nil {
		return nil, err
	}
	if _, err := directory.ReadKey(); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s yet, so a backup would restore another relay; start the relay first", directory, config.KeyFile)
	} else if err != nil {
		return nil, err
	}
	absolute, err := filepath.Abs(string(directory))
	if err != nil {
		return nil, err
	}
	a := &archiver{name: filepath.Base(absolute)}
	for _, name := range []string{settings.DataDirectory, settings.CacheDirectory} {
		if info, err := os.Stat(directory.Resolve(name)); err == nil {
			a.excluded = append(a.excluded, info)
		}
	}
	a.root, err = filepath.EvalSymlinks(absolute)
	return a, err
}

func (a *archiver) checkOutput(outputPath string) error {
	if info, err := os.Lstat(outputPath); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s exists and is not a regular file", outputPath)
	}
	parent, err := filepath.Abs(filepath.Dir(outputPath))
	if err == nil {
		parent, err = filepath.EvalSymlinks(parent)
	}
	if relative, _ := filepath.Rel(a.root, parent); err == nil && filepath.IsLocal(relative) {
		return fmt.Errorf("%s is inside the keys directory, expected a path outside it", outputPath)
	}
	return err
}

func (a *archiver) writeArchive(output io.Writer) error {
	compressor := gzip.NewWriter(output)
	a.output = tar.NewWriter(compressor)
	if err := filepath.WalkDir(a.root, a.visitEntry); err != nil {
		return err
	}
	return errors.Join(a.output.Close(), compressor.Close())
}

func (a *archiver) visitEntry(source string, entry fs.DirEntry, err error) error {
	if err == nil && entry.Name() != config.LockFile && !strings.HasSuffix(source, atomicfile.TemporarySuffix) {
		err = a.addEntry(source)
	}
	if errors.Is(err, fs.ErrNotExist) && source != a.root { // the relay has deleted it since the directory was read
		return nil
	}
	return err
}

// addEntry stores a link to a file as that file, or the backup could lack a key. Other links stay links.
func (a *archiver) addEntry(source string) error {
	info, err := os.Lstat(source)
	if err != nil {
		return err
	}
	if target, err := os.Stat(source); err == nil && target.Mode().IsRegular() {
		info = target
	}
	var content []byte
	var linkTarget string
	switch {
	case info.IsDir():
		if source != a.root && slices.ContainsFunc(a.excluded, func(excluded fs.FileInfo) bool { return os.SameFile(excluded, info) }) {
			return fs.SkipDir
		}
	case info.Mode().IsRegular():
		content, err = readStableContent(source)
	case info.Mode().Type() == fs.ModeSymlink:
		linkTarget, err = os.Readlink(source)
	default:
		return nil // a socket or a pipe has no content
	}
	if err != nil {
		return err
	}
	header, err := tar.FileInfoHeader(info, linkTarget)
	if err != nil {
		return err
	}
	header.Name, header.Size = path.Join(a.name, strings.TrimPrefix(source, a.root)), int64(len(content))
	header.ModTime = info.ModTime().Truncate(time.Second) // the writer could round it into the future
	if info.IsDir() {
		header.Name += "/"
	} else {
		a.fileCount++
	}
	if err := a.output.WriteHeader(header); err != nil {
		return err
	}
	_, err = a.output.Write(content)
	return err
}

// readStableContent avoids a read that overlaps a write in place. If the file never rests, the last read is what a crash during
// that write would leave. Each read goes to the current end: the account store appends a deletion before it erases the earlier records.
func readStableContent(source string) (content []byte, err error) {
	for readCount := range maxReadCount {
		previous := content
		if content, err = os.ReadFile(source); err != nil || readCount > 0 && bytes.Equal(content, previous) {
			break
		}
	}
	return content, err
}
